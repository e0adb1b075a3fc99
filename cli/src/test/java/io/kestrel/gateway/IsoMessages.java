package io.kestrel.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/** Builds messages from the examples, and reads the product's. */
public final class IsoMessages {
  static final @Nullable String VECTOR_DIRECTORY = System.getenv("KESTREL_ISO20022_VECTORS");
  private static final Map<String, Schema> SCHEMAS = new ConcurrentHashMap<>();

  private IsoMessages() {}

  /** Returns an example whose UETR and TxId come from {@code id}. */
  public static String createMessage(String exampleName, UUID id) throws IOException {
    return Files.readString(
            KestrelProcess.CHECKOUT.resolve("examples/iso20022/" + exampleName + ".xml"))
        .replace("7a1c5e0d-2b4f-4c8a-9d36-51e8f0b7c924", id.toString())
        .replace("TX-0017", "TX-" + id.getMostSignificantBits());
  }

  public static List<String> listValues(String document, String elementName) {
    return Pattern.compile("<" + elementName + "(?: [^>]*)?>([^<]*)")
        .matcher(document)
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  /**
   * Validates {@code document} against ISO's schema, if the vectors are available, and returns it.
   */
  static String validateDocument(String document) {
    assertThat(document).startsWith("<?xml");
    if (VECTOR_DIRECTORY != null) {
      Schema schema =
          SCHEMAS.computeIfAbsent(
              StringUtils.substringBetween(document, "tech:xsd:", "\""), IsoMessages::readSchema);
      assertThatCode(
              () -> schema.newValidator().validate(new StreamSource(new StringReader(document))))
          .as(document)
          .doesNotThrowAnyException();
    }
    return document;
  }

  private static Schema readSchema(String name) {
    try {
      return SchemaFactory.newDefaultInstance()
          .newSchema(Path.of(requireNonNull(VECTOR_DIRECTORY), name + ".xsd").toFile());
    } catch (SAXException exception) {
      throw new IllegalStateException("cannot read the schema of " + name, exception);
    }
  }
}
