package io.kestrel.paymentfiles;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.util.StreamReaderDelegate;

/**
 * The XML events of an ISO 20022 message. It reads no DTD, so no entity is expanded or fetched, and
 * it hides the message's namespace, because the model classes are shared by messages and have none.
 */
final class MessageStreamReader extends StreamReaderDelegate {
  /** JAXB keeps the last of repeated elements, where another system may have checked the first. */
  private static final Set<String> UNREPEATABLE_SUBTREES =
      Set.of(
          "PmtId",
          "IntrBkSttlmAmt",
          "IntrBkSttlmDt",
          "DbtrAgtAcct",
          "CdtrAgtAcct",
          "SttlmInf",
          "NbOfTxs",
          "CtrlSum",
          "TtlIntrBkSttlmAmt");

  /** What tells two payments apart, and stays the same in a resend. */
  private static final Set<String> DETAIL_SUBTREES =
      Set.of(
          "UltmtDbtr",
          "InitgPty",
          "Dbtr",
          "DbtrAcct",
          "DbtrAgt",
          "CdtrAgt",
          "Cdtr",
          "CdtrAcct",
          "UltmtCdtr",
          "InstdAmt",
          "Purp",
          "RltdRmtInf",
          "RmtInf");

  private final String namespace;
  private final List<String> path = new ArrayList<>();
  private final Set<List<String>> seenPaths = new HashSet<>();
  private final StringBuilder elementText = new StringBuilder();
  private final List<FileTag.Detail> details = new ArrayList<>();

  MessageStreamReader(InputStream input, String namespace) throws XMLStreamException {
    super(createFactory().createXMLStreamReader(input));
    this.namespace = namespace;
  }

  private static XMLInputFactory createFactory() {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    return factory;
  }

  /** Checks the descendants of the current element for repeats, until it ends. */
  void startRecord() {
    path.clear();
    seenPaths.clear();
    details.clear();
    path.add(getLocalName());
  }

  /** Returns the last record's parties and remittance data. */
  List<FileTag.Detail> getDetails() {
    return details;
  }

  /** Moves to the next start tag from the current event on, and returns false if there is none. */
  boolean findStartElement() throws XMLStreamException {
    while (!isStartElement() && hasNext()) {
      next();
    }
    return isStartElement();
  }

  boolean isInMessageNamespace() {
    return namespace.equals(super.getNamespaceURI());
  }

  @Override
  public int next() throws XMLStreamException {
    int event = super.next();
    if (event == DTD) {
      throw new XMLStreamException("the file has a DOCTYPE, which ISO 20022 forbids; remove it");
    }
    if (event == START_ELEMENT && !path.isEmpty()) {
      elementText.setLength(0);
      path.add(getLocalName());
      if (UNREPEATABLE_SUBTREES.contains(path.get(1)) && !seenPaths.add(List.copyOf(path))) {
        throw new XMLStreamException(String.join("/", path) + " occurs twice, expected once");
      }
    } else if (event == END_ELEMENT && !path.isEmpty()) {
      if (path.size() > 1
          && DETAIL_SUBTREES.contains(path.get(1))
          && !elementText.toString().isBlank()) {
        details.add(new FileTag.Detail(path.get(1), elementText.toString().strip()));
      }
      elementText.setLength(0);
      path.removeLast();
    } else if ((event == CHARACTERS || event == CDATA) && !path.isEmpty()) {
      elementText.append(getText());
    }
    return event;
  }

  @Override
  public String getNamespaceURI() {
    return isInMessageNamespace() ? "" : super.getNamespaceURI();
  }
}
