package io.kestrel.paymentfiles.iso20022;

import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An element of an ISO 20022 message, with its descendants. */
public final class MessageElement {
  /** The decimals that are not amounts. */
  private static final Set<String> DECIMAL_NAMES = Set.of("CtrlSum", "Rate", "SeqNb", "XchgRate");

  private final String name;
  private final int line;
  private final String currency;
  private final StringBuilder text = new StringBuilder();
  private final List<MessageElement> children = new ArrayList<>();

  /** {@code currency} is the attribute {@code Ccy}, or empty. */
  MessageElement(String name, int line, String currency) {
    this.name = name;
    this.line = line;
    this.currency = currency;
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
