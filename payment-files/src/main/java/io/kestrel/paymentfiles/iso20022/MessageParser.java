package io.kestrel.paymentfiles.iso20022;

import static io.kestrel.paymentfiles.iso20022.MessageType.NAMESPACE_PREFIX;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.validation.ValidatorHandler;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.ContentHandler;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.ext.Locator2;
import org.xml.sax.helpers.DefaultHandler;
import org.xml.sax.helpers.LocatorImpl;

/**
 * Finds the one ISO 20022 message of its input, inside any envelope, and validates it against its
 * schema. It holds only one record in memory: a header or a transaction.
 */
public final class MessageParser extends DefaultHandler {
  /** Receives the parts of a message in document order. */
  public interface Listener {
    void startMessage(MessageType type);

    /** Takes a field of the business application header, before or after the message. */
    void acceptHeaderField(MessageElement field);

    /** Takes a schema-valid child of the message that is no transaction, such as {@code GrpHdr}. */
    void acceptGroupRecord(MessageElement record);

    /** Takes a schema-valid transaction. */
    void acceptTransaction(MessageElement transaction);

    /** Takes the first violation of the schema in a record, or one between records. */
    void reportViolation(int line, String message);
  }

  private static final Set<String> GROUP_RECORD_NAMES =
      Set.of("GrpHdr", "OrgnlGrpInf", "OrgnlGrpInfAndSts");

  /** In an envelope, these would be instructions that get no answer. */
  private static final Set<String> RESERVED_NAMES =
      Stream.of(MessageKind.values())
          .flatMap(kind -> Stream.of(kind.messageElement, kind.transactionElement))
          .collect(Collectors.toSet());

  private static final int MAX_VIOLATION_LENGTH = 400;
  private static final int MAX_PREFIX_COUNT = 256;

  /** The business areas head and nvlp are ISO's own headers and envelopes. */
  static final Pattern OTHER_MESSAGE_NAMESPACE =
      Pattern.compile(NAMESPACE_PREFIX + "(?!head|nvlp).*");

  /**
   * Envelopes give the business application header various names and namespaces, so its fields
   * count anywhere outside the message. {@code Rltd} encloses the fields of another message's
   * header.
   */
  private static final Set<String> HEADER_FIELD_NAMES =
      Set.of("MsgDefIdr", "BizPrcgDt", "CpyDplct", "Rltd");

  private final Runnable onRecordStart;
  private final Listener listener;

  /** Those declared before the message, which the value of an {@code xsi:type} can use. */
  private final Map<String, String> namespacesByPrefix = new HashMap<>();

  private ContentHandler validator = new DefaultHandler();
  private @Nullable PooledReader reader;
  private @Nullable MessageType type;

  /** The open elements of the current record, outermost first. */
  private final Deque<MessageElement> openElements = new ArrayDeque<>();

  private Locator locator = new LocatorImpl();
  private int line = 1;

  /** The number of open elements of the message; 0 in the envelope. */
  private int messageDepth;

  /** The {@link #messageDepth} of a record; 0 before the message. */
  private int recordDepth;

  private boolean isRecordValid;

  /** {@code onRecordStart} lets the caller bound the bytes of each record. */
  public MessageParser(Runnable onRecordStart, Listener listener) {
    this.onRecordStart = onRecordStart;
    this.listener = listener;
  }

  /** Reads the whole input. After an exception, {@link #getLine} says where it stopped. */
  public void parseInput(InputStream input) throws IOException, SAXException {
    reader = PooledReader.acquireReader();
    reader.parseAndRelease(input, this);
    if (type == null) {
      throw createRootError("the end of the input");
    }
  }

  public int getLine() {
    return line;
  }

  @Override
  public void setDocumentLocator(Locator documentLocator) {
    locator = documentLocator;
  }

  @Override
  public void startPrefixMapping(String prefix, String namespace) throws SAXException {
    if (type == null && namespacesByPrefix.size() < MAX_PREFIX_COUNT) {
      namespacesByPrefix.put(prefix, namespace);
    }
    if (messageDepth > 0) {
      validator.startPrefixMapping(prefix, namespace);
    }
  }

  @Override
  public void startElement(String namespace, String name, String tag, Attributes attributes)
      throws SAXException {
    line = locator.getLineNumber();
    if (messageDepth > 0 || startMessage(namespace, name)) {
      messageDepth++;
    }
    boolean isRecordStart =
        messageDepth == 0
            ? HEADER_FIELD_NAMES.contains(name)
            : messageDepth == recordDepth
                && (GROUP_RECORD_NAMES.contains(name)
                    || name.equals(requireNonNull(type).kind().transactionElement));
    if (openElements.isEmpty()) {
      onRecordStart.run();
      isRecordValid = true;
    }
    if (isRecordStart || !openElements.isEmpty()) {
      MessageElement element = new MessageElement(namespace, name, line, attributes);
      if (!openElements.isEmpty()) {
        openElements.getLast().addChild(element);
      }
      openElements.addLast(element);
    }
    if (messageDepth > 0) {
      validator.startElement(namespace, name, tag, attributes);
    }
  }

  static void requireXmlVersion(@Nullable Locator locator) throws SAXException {
    if (locator instanceof Locator2 source && !"1.0".equals(source.getXMLVersion())) {
      // XML 1.1 admits control characters, which the status report could not repeat.
      throw new SAXException("XML version=%s, expected 1.0".formatted(source.getXMLVersion()));
    }
  }

  /** Returns whether an element outside the message is its root, and rejects other payments. */
  private boolean startMessage(String namespace, String name) throws SAXException {
    requireXmlVersion(locator);
    MessageType found = MessageType.findByNamespace(namespace);
    boolean isRoot =
        found != null && (name.equals("Document") || name.equals(found.kind().messageElement));
    if (!isRoot
        && !RESERVED_NAMES.contains(name)
        && (found != null || !OTHER_MESSAGE_NAMESPACE.matcher(namespace).matches())) {
      return false;
    }
    if (recordDepth > 0) {
      throw new SAXException("%s follows the message, expected one message".formatted(name));
    }
    if (!isRoot || !openElements.isEmpty()) {
      throw createRootError(
          "{%s}%s%s".formatted(namespace, name, isRoot ? " inside a header" : ""));
    }
    recordDepth = name.equals("Document") ? 3 : 2;
    startValidation(requireNonNull(found));
    return true;
  }

  private void startValidation(MessageType messageType) throws SAXException {
    type = messageType;
    ValidatorHandler handler = requireNonNull(reader).getValidator(messageType);
    handler.setErrorHandler(this);
    handler.startDocument();
    for (Map.Entry<String, String> mapping : namespacesByPrefix.entrySet()) {
      handler.startPrefixMapping(mapping.getKey(), mapping.getValue());
    }
    validator = handler;
    listener.startMessage(messageType);
  }

  private static SAXException createRootError(String actual) {
    return new SAXException(
        "found %s, expected the element Document in the namespace %sNAME, where NAME is one of %s"
            .formatted(
                actual, NAMESPACE_PREFIX, MessageType.describeTypes() + ", " + Notice.TYPE_NAMES));
  }

  @Override
  public void characters(char[] characters, int start, int length) throws SAXException {
    if (messageDepth > 0) {
      validateText(characters, start, start + length);
    }
    if (!openElements.isEmpty()) {
      openElements.getLast().appendText(characters, start, length);
    }
  }

  /**
   * The JDK's validator counts UTF-16 units, and XML Schema code points, so it gets one unit of
   * each code point.
   */
  private void validateText(char[] characters, int start, int end) throws SAXException {
    int rangeStart = start;
    for (int index = start; index <= end; index++) {
      if (index == end || Character.isLowSurrogate(characters[index])) {
        validator.characters(characters, rangeStart, index - rangeStart);
        rangeStart = index + 1;
      }
    }
  }

  @Override
  public void endElement(String namespace, String name, String tag) throws SAXException {
    line = locator.getLineNumber();
    if (messageDepth > 0) {
      validator.endElement(namespace, name, tag);
      messageDepth--;
    }
    MessageElement element = openElements.pollLast();
    if (element != null && openElements.isEmpty() && isRecordValid) {
      if (messageDepth == 0) {
        listener.acceptHeaderField(element);
      } else if (GROUP_RECORD_NAMES.contains(name)) {
        listener.acceptGroupRecord(element);
      } else {
        listener.acceptTransaction(element);
      }
    }
  }

  @Override
  public void error(SAXParseException exception) {
    if (isRecordValid) {
      isRecordValid = false;
      String path =
          openElements.stream().map(MessageElement::getName).collect(Collectors.joining("/"));
      String reason =
          String.valueOf(exception.getMessage())
              .replaceFirst("^cvc-\\S+ ", "")
              .replace('"' + requireNonNull(type).getNamespace() + "\":", "");
      listener.reportViolation(
          line,
          "%s violates the schema of %s: %s"
              .formatted(
                  path.isEmpty() ? "the message" : path,
                  type.getName(),
                  StringUtils.abbreviateMiddle(reason, "...", MAX_VIOLATION_LENGTH)));
    }
  }

  @Override
  public void fatalError(SAXParseException exception) throws SAXException {
    line = Math.max(line, exception.getLineNumber());
    throw new SAXException("invalid XML: " + exception.getMessage());
  }
}
