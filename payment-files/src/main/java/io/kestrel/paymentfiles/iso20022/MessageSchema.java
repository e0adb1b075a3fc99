package io.kestrel.paymentfiles.iso20022;

import static java.util.Objects.requireNonNull;

import jakarta.xml.bind.annotation.XmlAnyElement;
import jakarta.xml.bind.annotation.XmlElement;
import jakarta.xml.bind.annotation.XmlSchemaType;
import jakarta.xml.bind.annotation.XmlType;
import jakarta.xml.bind.annotation.XmlValue;
import java.io.StringReader;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.xml.sax.SAXException;

/**
 * Generates the XML Schema of an ISO 20022 message from Prowide's model classes, which have the
 * elements, their order and the codes, and from {@link MessageFacets}. JAXB's own generator drops
 * the codes and the choices.
 */
final class MessageSchema {
  private final Set<String> typeNames = new HashSet<>();
  private final StringBuilder definitions = new StringBuilder();

  private MessageSchema() {}

  /**
   * Returns a schema whose root is {@code messageElement}, or the {@code Document} that contains
   * it.
   */
  static String generateText(String namespace, String messageElement, Class<?> messageClass) {
    MessageSchema schema = new MessageSchema();
    String type = schema.defineComplexType(messageClass);
    return """
    <xs:schema xmlns:xs="http://www.w3.org/2001/XMLSchema" xmlns="%1$s" targetNamespace="%1$s"
        elementFormDefault="qualified">
      <xs:element name="Document" type="Document"/>
      <xs:element name="%2$s" type="%3$s"/>
      <xs:complexType name="Document">
        <xs:sequence><xs:element name="%2$s" type="%3$s"/></xs:sequence>
      </xs:complexType>
      %4$s
    </xs:schema>
    """
        .formatted(namespace, messageElement, type, schema.definitions);
  }

  static Schema compileText(String text) {
    try {
      return SchemaFactory.newDefaultInstance().newSchema(new StreamSource(new StringReader(text)));
    } catch (SAXException exception) {
      throw new IllegalStateException("the generated schema is invalid", exception);
    }
  }

  /** Adds the type and those that it uses, and returns its name. */
  private String defineComplexType(Class<?> type) {
    XmlType annotation = requireNonNull(type.getAnnotation(XmlType.class));
    String name = annotation.name();
    if (typeNames.add(name)) {
      List<Field> fields =
          Arrays.stream(annotation.propOrder())
              .map(field -> FieldUtils.getDeclaredField(type, field, true))
              .toList();
      String content = formatContent(name, fields);
      definitions.append("<xs:complexType name='" + name + "'>" + content + "</xs:complexType>");
    }
    return name;
  }

  private String formatContent(String typeName, List<Field> fields) {
    if (fields.getFirst().isAnnotationPresent(XmlValue.class)) {
      // Only amounts have both text and an attribute.
      return """
      <xs:simpleContent><xs:extension base="%s">
        <xs:attribute name="Ccy" type="%s" use="required"/>
      </xs:extension></xs:simpleContent>
      """
          .formatted(
              defineSimpleType(MessageFacets.AMOUNT),
              defineSimpleType(MessageFacets.getType(typeName, "Ccy")));
    }
    if (fields.getFirst().isAnnotationPresent(XmlAnyElement.class)) {
      return "<xs:sequence><xs:any namespace='##any' processContents='lax'/></xs:sequence>";
    }
    boolean isChoice = typeName.endsWith("Choice");
    String tag = isChoice ? "xs:choice" : "xs:sequence";
    return fields.stream()
        .map(field -> formatElement(typeName, field, isChoice))
        .collect(Collectors.joining("", "<" + tag + ">", "</" + tag + ">"));
  }

  private String formatElement(String typeName, Field field, boolean isAlternative) {
    XmlElement element = requireNonNull(field.getAnnotation(XmlElement.class));
    String occurrences =
        element.required()
                || (isAlternative && !MessageFacets.isOptionalAlternative(element.name()))
            ? ""
            : " minOccurs='0'";
    Class<?> valueClass = field.getType();
    if (field.getGenericType() instanceof ParameterizedType list) {
      valueClass = (Class<?>) list.getActualTypeArguments()[0];
      occurrences += " maxOccurs='" + MessageFacets.getMaxOccurs(element.name()) + "'";
    }
    XmlSchemaType builtInType = field.getAnnotation(XmlSchemaType.class);
    String type;
    if (valueClass.isEnum()) {
      type = defineSimpleType(MessageFacets.createEnumeration(valueClass));
    } else if (valueClass == String.class
        || valueClass == BigDecimal.class
        || valueClass == byte[].class) {
      type = defineSimpleType(MessageFacets.getType(typeName, element.name()));
    } else if (valueClass == Boolean.class) {
      type = "xs:boolean";

    } else if (builtInType != null) {
      type = "xs:" + builtInType.name();
    } else {
      type = defineComplexType(valueClass);
    }
    return "<xs:element name='" + element.name() + "' type='" + type + "'" + occurrences + "/>";
  }

  private String defineSimpleType(MessageFacets.SimpleType type) {
    if (typeNames.add(type.name())) {
      definitions.append(
          "<xs:simpleType name='%s'><xs:restriction base='%s'>%s</xs:restriction></xs:simpleType>"
              .formatted(type.name(), type.base(), type.facets()));
    }
    return type.name();
  }
}
