package io.kestrel.paymentfiles.iso20022;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.XMLConstants;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.helpers.AttributesImpl;

/** An element of an ISO 20022 message, with its descendants. */
public final class MessageElement {
  /** The decimals that are not amounts. */
  private static final Set<String> DECIMAL_NAMES = Set.of("CtrlSum", "Rate", "SeqNb", "XchgRate");

  private final String namespace;
  private final String name;
  private final int line;
  private final String currency;

  /** Null unless the element has an attribute other than {@code Ccy}, as supplementary data may. */
  private final @Nullable Attributes otherAttributes;

  private final StringBuilder text = new StringBuilder();
  private final List<MessageElement> children = new ArrayList<>();

  MessageElement(String namespace, String name, int line, Attributes attributes) {
    this.namespace = namespace;
    this.name = name;
    this.line = line;
    this.currency = requireNonNullElse(attributes.getValue("", "Ccy"), "");
    this.otherAttributes =
        attributes.getLength() > (currency.isEmpty() ? 0 : 1)
            ? new AttributesImpl(attributes)
            : null;
  }

  void appendText(char[] characters, int start, int length) {
    // After a child, valid text is only indentation.
    if (children.isEmpty()) {
      text.append(characters, start, length);
    }
  }

  void addChild(MessageElement child) {
    children.add(child);
  }

  /** Appends this subtree without its indentation, inside an element of {@code parentNamespace}. */
  void appendXml(StringBuilder xml, String parentNamespace) {
    xml.append('<').append(name);
    if (!namespace.equals(parentNamespace)) {
      appendAttribute(xml, "xmlns", namespace);
    }
    if (otherAttributes != null) {
      appendOtherAttributes(xml, otherAttributes);
    } else if (!currency.isEmpty()) {
      appendAttribute(xml, "Ccy", currency);
    }
    xml.append('>');
    if (children.isEmpty()) {
      appendEscaped(xml, text);
    }
    children.forEach(child -> child.appendXml(xml, namespace));
    xml.append("</").append(name).append('>');
  }

  /** Omits those of XML Schema, whose values may use prefixes that the copy does not declare. */
  private static void appendOtherAttributes(StringBuilder xml, Attributes attributes) {
    for (int index = 0; index < attributes.getLength(); index++) {
      String attributeNamespace = attributes.getURI(index);
      if (attributeNamespace.isEmpty() || attributeNamespace.equals(XMLConstants.XML_NS_URI)) {
        appendAttribute(xml, attributes.getQName(index), attributes.getValue(index));
      } else if (!attributeNamespace.equals(XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI)) {
        appendAttribute(xml, "xmlns:a" + index, attributeNamespace);
        appendAttribute(
            xml, "a" + index + ":" + attributes.getLocalName(index), attributes.getValue(index));
      }
    }
  }

  private static void appendAttribute(StringBuilder xml, String attributeName, String value) {
    appendEscaped(xml.append(' ').append(attributeName).append("=\""), value);
    xml.append('"');
  }

  /**
   * The JDK's writer leaves line ends unescaped, so a parser would change them and the details
   * hash.
   */
  private static void appendEscaped(StringBuilder xml, CharSequence value) {
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      switch (character) {
        case '&' -> xml.append("&amp;");
        case '<' -> xml.append("&lt;");
        case '>' -> xml.append("&gt;");
        case '"', '\t', '\n', '\r' -> xml.append("&#").append((int) character).append(';');
        default -> xml.append(character);
      }
    }
  }

  String getNamespace() {
    return namespace;
  }

  public String getName() {
    return name;
  }

  public int getLine() {
    return line;
  }

  public String getCurrency() {
    return currency;
  }

  public List<MessageElement> getChildren() {
    return children;
  }

  /** Returns the descendant at {@code path}, taking the first of repeated elements, or null. */
  public @Nullable MessageElement findElement(String... path) {
    MessageElement element = this;
    for (int index = 0; index < path.length && element != null; index++) {
      element = element.findChild(path[index]);
    }
    return element;
  }

  private @Nullable MessageElement findChild(String childName) {
    for (MessageElement child : children) {
      if (child.name.equals(childName)) {
        return child;
      }
    }
    return null;
  }

  /** Returns the stripped text at {@code path}, or "" if that element is absent. */
  public String getText(String... path) {
    MessageElement element = findElement(path);
    return element == null ? "" : element.text.toString().strip();
  }

  /** Returns the text, with one spelling for all equal decimals. The element is schema-valid. */
  public String getCanonicalText() {
    return currency.isEmpty() && !DECIMAL_NAMES.contains(name)
        ? getText()
        : new BigDecimal(getText()).stripTrailingZeros().toPlainString();
  }

  /** Visits each element of this subtree that has text, in document order. */
  public void visitValues(Consumer<MessageElement> visitor) {
    if (children.isEmpty() && !getText().isEmpty()) {
      visitor.accept(this);
    }
    children.forEach(child -> child.visitValues(visitor));
  }

  /** Returns this amount in minor units, or throws IllegalArgumentException. */
  public long parseAmount() {
    return Amounts.parse(getCanonicalText(), currency);
  }

  /**
   * Throws IllegalArgumentException for an identifier of only white space, which the schema admits.
   */
  public String requireText(String... path) {
    String value = getText(path);
    if (value.isEmpty()) {
      throw FieldParser.createError(String.join("/", path), value, "text other than white space");
    }
    return value;
  }
}
