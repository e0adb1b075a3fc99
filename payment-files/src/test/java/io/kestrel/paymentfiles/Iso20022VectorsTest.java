package io.kestrel.paymentfiles;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kestrel.client.Outcome;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the reader and the writer against ISO's published schemas and public sample messages. */
@EnabledIfEnvironmentVariable(named = "KESTREL_ISO20022_VECTORS", matches = ".+")
class Iso20022VectorsTest {
  private final Path directory = Path.of(System.getenv("KESTREL_ISO20022_VECTORS"));

  @Test
  void findsNoSchemaViolationInPublicSamples() throws Exception {
    List<Path> samples;
    try (Stream<Path> files = Files.list(directory)) {
      samples = files.filter(file -> file.toString().endsWith(".xml")).toList();
    }

    assertThat(samples).isNotEmpty();
    for (Path sample : samples) {
      try (InstructionSpool spool = new InstructionSpool()) {
        new MessageReader(
                new RecordLimitInputStream(new ByteArrayInputStream(Files.readAllBytes(sample))),
                spool,
                Clock.systemUTC())
            .readMessage();
        spool.startReading();
        assertThat(spool.getInstructionCount()).isEqualTo(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "&amp;", "&lt;", "&#13;", "&#10;", "&#x85;"})
  void writesValidStatusReportForLongestIdentifiers(String character) throws Exception {
    // This test's validator counts a supplementary character twice.
    String identifier = "A&#x20BB7;" + character.repeat(31) + "Z";
    String message =
        Files.readString(Path.of("../examples/payments.xml"))
            .replaceAll("MSG-0001|INVOICE-4711|TX-20250107-0002", identifier);
    StringWriter report = new StringWriter();
    try (InstructionSpool spool = new InstructionSpool()) {
      ResultWriter writer = Pacs008ReaderTest.readMessage(message, spool).createWriter(report);
      spool.startReading();
      while (spool.hasUnreadInstructions()) {
        Outcome outcome = new Outcome.Unknown("\0<]]> " + "x".repeat(300));
        writer.writeResult(InstructionResult.createPending(spool.readInstruction(), outcome));
      }
      writer.finish();
    }

    Schema schema =
        SchemaFactory.newDefaultInstance()
            .newSchema(directory.resolve("pacs.002.001.10.xsd").toFile());
    StreamSource source = new StreamSource(new StringReader(report.toString()));
    assertThatCode(() -> schema.newValidator().validate(source)).doesNotThrowAnyException();
  }
}
