package io.kestrel.paymentfiles.iso20022;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Formats the parts of a message with only one transaction of another. It omits the totals and the
 * original groups that concern the other transactions, which may go to other banks.
 */
public final class TransactionDocument {
  private static final int MAX_GROUP_COUNT = 1024;
  private static final Set<String> TOTAL_NAMES =
      Set.of(
          "CtrlSum",
          "TtlIntrBkSttlmAmt",
          "TtlRtrdIntrBkSttlmAmt",
          "OrgnlNbOfTxs",
          "OrgnlCtrlSum",
          "NbOfTxsPerSts");

  private final MessageType type;
  private final Map<String, String> prefixesByOriginalId = new HashMap<>();
  private String header = "";

  /** For a transaction that names no original group. */
  private String defaultPrefix = "";

  /** For a transaction whose original group has no record: the header and the groups' status. */
  private String statusPrefix = "";

  private int groupCount;

  public TransactionDocument(MessageType type) {
    this.type = type;
  }

  /** Takes the {@code GrpHdr}, and then each original group. */
  public void addGroupRecord(MessageElement record) {
    StringBuilder xml = new StringBuilder("<" + record.getName() + ">");
    for (MessageElement child : record.getChildren()) {
      if (child.getName().equals("NbOfTxs")) {
        xml.append("<NbOfTxs>1</NbOfTxs>");
      } else if (!TOTAL_NAMES.contains(child.getName())) {
        child.appendXml(xml, type.getNamespace());
      }
    }
    xml.append("</").append(record.getName()).append('>');
    if (record.getName().equals("GrpHdr")) {
      header =
          "<Document xmlns=\""
              + type.getNamespace()
              + "\"><"
              + type.kind().messageElement
              + ">"
              + xml;
      defaultPrefix = header;
      statusPrefix = header;
      return;
    }
    if (++groupCount <= MAX_GROUP_COUNT) {
      prefixesByOriginalId.put(record.getText("OrgnlMsgId"), header + xml);
    }
    // Only a pacs.002 has several groups, and they have one status.
    String status = record.getText("GrpSts");
    statusPrefix =
        header
            + (status.matches("[A-Z]+")
                ? "<OrgnlGrpInfAndSts><OrgnlMsgId>NOTPROVIDED</OrgnlMsgId><OrgnlMsgNmId>NOTPROVIDED</OrgnlMsgNmId><GrpSts>%s</GrpSts></OrgnlGrpInfAndSts>"
                    .formatted(status)
                : "");
    defaultPrefix = groupCount == 1 ? header + xml : statusPrefix;
  }

  /** Returns what precedes {@code transaction}, as the same instance for the same group. */
  public String getPrefix(MessageElement transaction) {
    String originalId = transaction.getText("OrgnlGrpInf", "OrgnlMsgId");
    return originalId.isEmpty()
        ? defaultPrefix
        : prefixesByOriginalId.getOrDefault(originalId, statusPrefix);
  }

  /** Returns {@code transaction} with the end of the document. */
  public String formatRemainder(MessageElement transaction) {
    StringBuilder xml = new StringBuilder();
    transaction.appendXml(xml, type.getNamespace());
    return xml.append("</").append(type.kind().messageElement).append("></Document>").toString();
  }
}
