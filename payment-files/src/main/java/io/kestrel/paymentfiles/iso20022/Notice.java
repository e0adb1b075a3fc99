package io.kestrel.paymentfiles.iso20022;

import io.kestrel.support.InputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * A message between two banks that moves no money: a camt.056, a camt.029 or a pain.013. The ledger
 * acts on none of its fields, so only its agents and its ID are validated.
 *
 * @param name such as camt.056.001.08
 * @param xml the {@code Document}, without an envelope
 */
public record Notice(
    String name, String messageId, Route.Side sender, Route.Side recipient, String xml) {
  static final String TYPE_NAMES = "camt.056, camt.029, pain.013";

  private static final int MAX_ID_LENGTH = 35;
  private static final Pattern NAMESPACE =
      Pattern.compile(
          MessageType.NAMESPACE_PREFIX + "((camt\\.056|camt\\.029|pain\\.013)\\.001\\.[0-9]{2})");
  private static final Map<String, String> ROOT_NAMES_BY_TYPE =
      Map.of(
          "camt.056",
          "FIToFIPmtCxlReq",
          "camt.029",
          "RsltnOfInvstgtn",
          "pain.013",
          "CdtrPmtActvtnReq");

  /**
   * Returns null if {@code input} is no notice, and throws {@link InputException} for an invalid
   * one.
   */
  public static @Nullable Notice findInDocument(byte[] input) {
    DocumentReader reader = new DocumentReader();
    try {
      PooledReader.acquireReader().parseAndRelease(new ByteArrayInputStream(input), reader);
      return reader.document == null ? null : createNotice(reader.document);
    } catch (IOException | SAXException | IllegalArgumentException exception) {
      if (reader.document == null) {
        return null;
      }
      throw new InputException(String.valueOf(exception.getMessage()), exception);
    }
  }

  private static Notice createNotice(MessageElement document) {
    Matcher namespace = NAMESPACE.matcher(document.getNamespace());
    String rootName =
        namespace.matches() ? ROOT_NAMES_BY_TYPE.getOrDefault(namespace.group(2), "") : "";
    MessageElement root = document.findElement(rootName);
    if (root == null || document.getChildren().size() != 1) {
      throw new IllegalArgumentException(
          "the Document has other content, expected only " + rootName);
    }
    boolean isRequestToPay = namespace.group(2).equals("pain.013");
    String messageId =
        isRequestToPay ? root.requireText("GrpHdr", "MsgId") : root.requireText("Assgnmt", "Id");
    if (messageId.codePointCount(0, messageId.length()) > MAX_ID_LENGTH) {
      throw new IllegalArgumentException(
          "the message's ID is too long, expected at most %d characters".formatted(MAX_ID_LENGTH));
    }
    StringBuilder xml = new StringBuilder();
    document.appendXml(xml, "");
    return new Notice(
        namespace.group(1),
        messageId,
        isRequestToPay
            ? parseOnlyAgent(root, "PmtInf", "CdtTrfTx", "CdtrAgt")
            : parseOnlyAgent(root, "Assgnmt", "Assgnr", "Agt"),
        isRequestToPay
            ? parseOnlyAgent(root, "PmtInf", "DbtrAgt")
            : parseOnlyAgent(root, "Assgnmt", "Assgne", "Agt"),
        xml.toString());
  }

  /** One bank gets the whole message, so every occurrence of {@code path} must name it. */
  private static Route.Side parseOnlyAgent(MessageElement root, String... path) {
    Stream<MessageElement> elements = Stream.of(root);
    for (String name : path) {
      elements =
          elements
              .flatMap(parent -> parent.getChildren().stream())
              .filter(child -> child.getName().equals(name));
    }
    List<Route.Side> sides =
        elements.map(new RouteParser(root, root, "")::createSide).distinct().toList();
    if (sides.size() != 1) {
      throw new IllegalArgumentException(
          "%s names %d agents, expected one; send one message per bank"
              .formatted(String.join("/", path), sides.size()));
    }
    return sides.getFirst();
  }

  /** Builds the tree of a notice's {@code Document}, inside any envelope. */
  private static final class DocumentReader extends DefaultHandler {
    private final Deque<MessageElement> openElements = new ArrayDeque<>();
    private @Nullable MessageElement document;
    private @Nullable Locator locator;

    @Override
    public void setDocumentLocator(Locator documentLocator) {
      locator = documentLocator;
    }

    @Override
    public void startElement(String namespace, String name, String tag, Attributes attributes)
        throws SAXException {
      MessageElement element = new MessageElement(namespace, name, 0, attributes);
      if (!openElements.isEmpty()) {
        openElements.getLast().addChild(element);
        openElements.addLast(element);
      } else if (document == null
          && name.equals("Document")
          && NAMESPACE.matcher(namespace).matches()) {
        document = element;
        openElements.addLast(element);
        MessageParser.requireXmlVersion(locator);
      } else if (MessageParser.OTHER_MESSAGE_NAMESPACE.matcher(namespace).matches()) {
        throw new SAXException(name + " follows the message, expected one message");
      }
    }

    @Override
    public void characters(char[] characters, int start, int length) {
      if (!openElements.isEmpty()) {
        openElements.getLast().appendText(characters, start, length);
      }
    }

    @Override
    public void endElement(String namespace, String name, String tag) {
      openElements.pollLast();
    }
  }
}
