package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;

import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV08;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import javax.xml.validation.Schema;
import javax.xml.validation.ValidatorHandler;
import org.apache.commons.lang3.StringUtils;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.Locator2;
import org.xml.sax.helpers.DefaultHandler;
import org.xml.sax.helpers.LocatorImpl;

/**
 * Finds the one pacs.008 message of a file, inside any envelope, and validates it against its
 * schema. It holds only one record in memory: a header or a transaction.
 */
final class Pacs008Parser extends DefaultHandler {
  interface Listener {
    /**
     * Takes a field of the business application header, or a schema-valid {@code GrpHdr} or {@code
     * CdtTrfTxInf}.
     */
    void acceptRecord(MessageElement record);

    /** Takes the first violation of the schema in a record, or one between records. */
    void reportViolation(int line, String message);
  }

  static final String MESSAGE_NAME = "pacs.008.001.08";
  static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:";
  private static final String NAMESPACE = NAMESPACE_PREFIX + MESSAGE_NAME;
  private static final String MESSAGE_ELEMENT = "FIToFICstmrCdtTrf";
  private static final Set<String> ROOT_NAMES = Set.of("Document", MESSAGE_ELEMENT);
  private static final Set<String> RECORD_NAMES = Set.of("GrpHdr", "CdtTrfTxInf");
  private static final Schema SCHEMA = MessageSchema.compileText(generateSchemaText());
  private static final String LOCALE_PROPERTY = "http://apache.org/xml/properties/locale";
  private static final int MAX_VIOLATION_LENGTH = 400;

  /** The business areas head and nvlp are ISO's own headers and envelopes. */
  private static final Pattern OTHER_MESSAGE_NAMESPACE =
      Pattern.compile(NAMESPACE_PREFIX + "(?!head|nvlp|" + Pattern.quote(MESSAGE_NAME) + "$).*");

  /**
   * Envelopes give the business application header various names and namespaces, so its fields
   * count anywhere outside the message. {@code Rltd} encloses the fields of another message's
   * header.
   */
  private static final Set<String> HEADER_FIELD_NAMES =
      Set.of("MsgDefIdr", "BizPrcgDt", "CpyDplct", "Rltd");

  private final RecordLimitInputStream input;
  private final Listener listener;
  private final ValidatorHandler validator = SCHEMA.newValidatorHandler();

  /** The open elements of the current record, outermost first. */
  private final Deque<MessageElement> openElements = new ArrayDeque<>();

  private Locator locator = new LocatorImpl();
  private int line = 1;

  /** The number of open elements of the message; 0 in the envelope. */
  private int messageDepth;

  /** The {@link #messageDepth} of a record; 0 before the message. */
  private int recordDepth;

  private boolean isRecordValid;

  Pacs008Parser(RecordLimitInputStream input, Listener listener) {
    this.input = input;
    this.listener = listener;
  }

  static String generateSchemaText() {
    return MessageSchema.generateText(
        NAMESPACE, MESSAGE_ELEMENT, FIToFICustomerCreditTransferV08.class);
  }

  /** Reads the whole file. After an exception, {@link #getLine} says where it stopped. */
  void parseFile() throws IOException, SAXException {
    validator.setProperty(LOCALE_PROPERTY, Locale.ROOT);
    validator.setErrorHandler(this);
    XMLReader reader = createReader();
    reader.setContentHandler(this);
    reader.setErrorHandler(this);
    validator.startDocument();
    reader.parse(new InputSource(input));
    if (recordDepth == 0) {
      throw createRootError("the end of the file");
    }
  }

  int getLine() {
    return line;
  }

  private static XMLReader createReader() throws SAXException {
    try {
      XMLReader reader = SAXParserFactory.newDefaultNSInstance().newSAXParser().getXMLReader();
      reader.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      // Without a DOCTYPE no entity can be declared, so these limits would count only escapes.
      reader.setProperty("jdk.xml.maxGeneralEntitySizeLimit", "0");
      reader.setProperty("jdk.xml.totalEntitySizeLimit", "0");
      reader.setProperty(LOCALE_PROPERTY, Locale.ROOT);
      return reader;
    } catch (ParserConfigurationException exception) {
      throw new IllegalStateException("cannot create the JDK's XML parser", exception);
    }
  }

  @Override
  public void setDocumentLocator(Locator documentLocator) {
    locator = documentLocator;
  }

  @Override
  public void startPrefixMapping(String prefix, String namespace) throws SAXException {
    validator.startPrefixMapping(prefix, namespace);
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
            : messageDepth == recordDepth && RECORD_NAMES.contains(name);
    if (openElements.isEmpty()) {
      input.startRecord();
      isRecordValid = true;
    }
    if (isRecordStart || !openElements.isEmpty()) {
      MessageElement element =
          new MessageElement(name, line, requireNonNullElse(attributes.getValue("", "Ccy"), ""));
      if (!openElements.isEmpty()) {
        openElements.getLast().addChild(element);
      }
      openElements.addLast(element);
    }
    if (messageDepth > 0) {
      validator.startElement(namespace, name, tag, attributes);
    }
  }

  /** Returns whether an element outside the message is its root, and rejects other payments. */
  private boolean startMessage(String namespace, String name) throws SAXException {
    if (locator instanceof Locator2 source && !"1.0".equals(source.getXMLVersion())) {
      // XML 1.1 admits control characters, which the status report could not repeat.
      throw new SAXException("XML version=%s, expected 1.0".formatted(source.getXMLVersion()));
    }
    boolean isRoot = namespace.equals(NAMESPACE) && ROOT_NAMES.contains(name);
    if (!isRoot
        && !name.equals(MESSAGE_ELEMENT)
        && !name.equals("CdtTrfTxInf")
        && !OTHER_MESSAGE_NAMESPACE.matcher(namespace).matches()) {
      return false;
    }
    if (recordDepth > 0) {
      throw new SAXException(
          "%s follows the message, expected one message in a file".formatted(name));
    }
    if (!isRoot || !openElements.isEmpty()) {
      throw createRootError(
          "{%s}%s%s".formatted(namespace, name, isRoot ? " inside a header" : ""));
    }
    recordDepth = name.equals(MESSAGE_ELEMENT) ? 2 : 3;
    return true;
  }

  private static SAXException createRootError(String actual) {
    return new SAXException(
        "found %s, expected the element Document in the namespace %s".formatted(actual, NAMESPACE));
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
      listener.acceptRecord(element);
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
              .replace('"' + NAMESPACE + "\":", "");
      listener.reportViolation(
          line,
          "%s violates the schema of %s: %s"
              .formatted(
                  path.isEmpty() ? "the message" : path,
                  MESSAGE_NAME,
                  StringUtils.abbreviateMiddle(reason, "...", MAX_VIOLATION_LENGTH)));
    }
  }

  @Override
  public void fatalError(SAXParseException exception) throws SAXException {
    line = Math.max(line, exception.getLineNumber());
    throw new SAXException("invalid XML: " + exception.getMessage());
  }
}
