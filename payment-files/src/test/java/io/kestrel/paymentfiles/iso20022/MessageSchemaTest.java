package io.kestrel.paymentfiles.iso20022;

import static javax.xml.XMLConstants.W3C_XML_SCHEMA_NS_URI;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;

class MessageSchemaTest {
  static List<MessageType> listTypes() {
    return MessageType.listTypes();
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  void compilesTheSchemaOfEveryVersion(MessageType type) {
    assertThat(type.getSchema()).isNotNull();
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "KESTREL_ISO20022_VECTORS", matches = ".+")
  void generatesThePublishedSchemas() throws Exception {
    Path directory = Path.of(System.getenv("KESTREL_ISO20022_VECTORS"));
    List<MessageType> types =
        listTypes().stream()
            .filter(type -> Files.exists(directory.resolve(type.getName() + ".xsd")))
            .toList();
    assertThat(types).extracting(MessageType::kind).contains(MessageKind.values());
    for (MessageType type : types) {
      List<String> expected =
          listRules(Files.readString(directory.resolve(type.getName() + ".xsd")));
      List<String> actual = listRules(type.generateSchemaText());
      assertThat(expected).hasSizeGreaterThan(1_000);
      for (int index = 0; index < expected.size(); index++) {
        assertThat(actual.get(index)).as(type.getName()).isEqualTo(expected.get(index));
      }
      assertThat(actual).hasSameSizeAs(expected);
    }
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
