package io.kestrel.paymentfiles;

import static javax.xml.XMLConstants.W3C_XML_SCHEMA_NS_URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Outcome;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;

/** Checks the reader and the writer against ISO's published schemas and public sample messages. */
@EnabledIfEnvironmentVariable(named = "KESTREL_ISO20022_VECTORS", matches = ".+")
class Iso20022VectorsTest {
  private final Path directory = Path.of(System.getenv("KESTREL_ISO20022_VECTORS"));

  @Test
  void generatesThePublishedSchema() throws Exception {
    List<String> expected = listRules(Files.readString(directory.resolve("pacs.008.001.08.xsd")));
    List<String> actual = listRules(Pacs008Parser.generateSchemaText());

    assertThat(expected).hasSizeGreaterThan(1_000);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index)).isEqualTo(expected.get(index));
    }
    assertThat(actual).hasSameSizeAs(expected);
  }

  @Test
  void findsNoSchemaViolationInPublicSamples() throws Exception {
    List<Path> samples;
    try (Stream<Path> files = Files.list(directory)) {
      samples = files.filter(file -> file.toString().endsWith("pacs.008.xml")).toList();
    }

    assertThat(samples).isNotEmpty();
    for (Path sample : samples) {
      try (InstructionSpool spool = new InstructionSpool()) {
        assertThatThrownBy(() -> Pacs008ReaderTest.readMessage(Files.readString(sample), spool))
            .hasMessageMatching("line \\d+: DbtrAgtAcct/Id/Othr/Id is missing.*");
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
        MessageSchema.compileText(Files.readString(directory.resolve("pacs.002.001.10.xsd")));
    StreamSource source = new StreamSource(new StringReader(report.toString()));
    assertThatCode(() -> schema.newValidator().validate(source)).doesNotThrowAnyException();
  }

  /** Returns each path's occurrences and facets in document order, without the types' names. */
  private static List<String> listRules(String schemaText) throws Exception {
    Element schema =
        DocumentBuilderFactory.newDefaultNSInstance()
            .newDocumentBuilder()
            .parse(new InputSource(new StringReader(schemaText)))
            .getDocumentElement();
    Map<String, Element> types = new HashMap<>();
    listDescendants(schema).stream()
        .filter(node -> node.getLocalName().endsWith("Type"))
        .forEach(type -> types.put(type.getAttribute("name"), type));
    List<String> rules = new ArrayList<>();
    addRules(types, "Document", "", rules);
    return rules;
  }

  private static void addRules(
      Map<String, Element> types, String typeName, String path, List<String> rules) {
    if (!types.containsKey(typeName)) {
      rules.add(path + " " + typeName);
      return;
    }
    for (Element node : listDescendants(types.get(typeName))) {
      List<String> attributes =
          Stream.of(
                  "name", "minOccurs", "maxOccurs", "use", "value", "namespace", "processContents")
              .map(name -> node.getAttribute(name).replaceAll("\\{(\\d+),\\1}", "{$1}"))
              .map(value -> node.hasAttribute("name") && value.equals("1") ? "" : value)
              .toList();
      if (!node.hasAttribute("base")) {
        rules.add(path + " " + node.getLocalName() + attributes);
      }
      String childType = node.getAttribute("type") + node.getAttribute("base");
      addRules(
          types,
          childType,
          node.hasAttribute("name") ? path + "/" + node.getAttribute("name") : path,
          rules);
    }
  }

  private static List<Element> listDescendants(Element parent) {
    NodeList nodes = parent.getElementsByTagNameNS(W3C_XML_SCHEMA_NS_URI, "*");
    return IntStream.range(0, nodes.getLength())
        .mapToObj(index -> (Element) nodes.item(index))
        .toList();
  }
}
