package io.kestrel.paymentfiles.iso20022;

import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBElement;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.Marshaller;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import javax.xml.namespace.QName;

/** Streams one message: the enclosing tags directly, and each record from Prowide's model. */
final class DocumentWriter {
  private final Writer output;
  private final Marshaller marshaller;
  private final Deque<String> openNames = new ArrayDeque<>();
  private final String separator;

  /** Without {@code isIndented}, the document is one line. */
  DocumentWriter(Writer output, JAXBContext context, String messageName, boolean isIndented)
      throws IOException {
    this.output = output;
    separator = isIndented ? "\n" : "";
    try {
      marshaller = context.createMarshaller();
      marshaller.setProperty(Marshaller.JAXB_FRAGMENT, true);
      marshaller.setProperty(Marshaller.JAXB_FORMATTED_OUTPUT, isIndented);
    } catch (JAXBException exception) {
      throw new IllegalStateException("cannot create a marshaller of " + messageName, exception);
    }
    output.write("<?xml version=\"1.0\" encoding=\"UTF-8\"?>" + separator);
    output.write(
        "<Document xmlns=\"" + MessageType.NAMESPACE_PREFIX + messageName + "\">" + separator);
  }

  static JAXBContext createContext(Class<?>... recordClasses) {
    try {
      return JAXBContext.newInstance(recordClasses);
    } catch (JAXBException exception) {
      throw new IllegalStateException("cannot load Prowide's model", exception);
    }
  }

  /** Identifiers have at most 35 characters, one fewer than a UUID with its hyphens. */
  static String formatIdentifier(UUID id) {
    return id.toString().replace("-", "");
  }

  /** A MsgId needs no secrecy, and the shared SecureRandom has a lock. */
  static String createMessageId() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return formatIdentifier(new UUID(random.nextLong(), random.nextLong()));
  }

  static OffsetDateTime convertTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).atOffset(ZoneOffset.UTC);
  }

  void startElement(String name) throws IOException {
    output.write("<" + name + ">" + separator);
    openNames.push(name);
  }

  <T> void writeElement(String name, Class<T> type, T value) throws IOException {
    try {
      marshaller.marshal(new JAXBElement<>(new QName(name), type, value), output);
    } catch (JAXBException exception) {
      throw new IOException(
          "cannot write the element %s: %s".formatted(name, exception), exception);
    }
    output.write(separator);
  }

  void endElement() throws IOException {
    output.write("</" + openNames.pop() + ">" + separator);
  }

  void endDocument() throws IOException {
    while (!openNames.isEmpty()) {
      endElement();
    }
    output.write("</Document>\n");
  }
}
