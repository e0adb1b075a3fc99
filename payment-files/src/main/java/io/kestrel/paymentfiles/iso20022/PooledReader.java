package io.kestrel.paymentfiles.iso20022;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import javax.xml.validation.ValidatorHandler;
import org.apache.commons.io.input.BoundedInputStream;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.XMLReader;
import org.xml.sax.helpers.DefaultHandler;

/**
 * An XML parser with its validators. Creating them costs a third of a short message's time, so they
 * are reused. One thread uses an instance at a time.
 */
final class PooledReader {
  private static final String LOCALE_PROPERTY = "http://apache.org/xml/properties/locale";

  /**
   * The JDK's symbol tables keep every name that they have read, so an instance is discarded after
   * this much input.
   */
  private static final long MAX_INPUT_BYTES = 1 << 20;

  private static final Queue<PooledReader> IDLE_READERS =
      new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors());

  private final XMLReader reader = createReader();
  private final Map<MessageType, ValidatorHandler> validators = new HashMap<>();
  private long inputBytes;

  private PooledReader() throws SAXException {}

  static PooledReader acquireReader() throws SAXException {
    PooledReader idleReader = IDLE_READERS.poll();
    return idleReader == null ? new PooledReader() : idleReader;
  }

  /**
   * Parses one document, after which the caller may not use this instance. A failed instance is not
   * reused.
   */
  void parseAndRelease(InputStream input, DefaultHandler handler) throws IOException, SAXException {
    BoundedInputStream countedInput = BoundedInputStream.builder().setInputStream(input).get();
    reader.setContentHandler(handler);
    reader.setErrorHandler(handler);
    reader.parse(new InputSource(countedInput));
    inputBytes += countedInput.getCount();
    if (inputBytes < MAX_INPUT_BYTES) {
      IDLE_READERS.offer(this);
    }
  }

  ValidatorHandler getValidator(MessageType type) throws SAXException {
    ValidatorHandler validator = validators.get(type);
    if (validator == null) {
      validator = type.getSchema().newValidatorHandler();
      validator.setProperty(LOCALE_PROPERTY, Locale.ROOT);
      validators.put(type, validator);
    }
    return validator;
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
}
