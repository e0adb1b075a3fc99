package io.kestrel.support;

import io.kestrel.protocol.membership.HostPort;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** A value of a TOML document with its key path. Every accessor checks the type and the range. */
public final class TomlValue {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final Pattern NOT_ASCII = Pattern.compile("[^ -~\\t]");
  private static final TomlMapper MAPPER = new TomlMapper();

  private final String path;
  private final JsonNode node;

  private TomlValue(String path, JsonNode node) {
    this.path = path;
    this.node = node;
  }

  /** Parses {@code file} and passes its root table to {@code reader}. Errors name the file. */
  public static <T> T readFile(Path file, Function<TomlValue, T> reader) {
    String text = readText(file);
    if (text.isBlank()) {
      // Where every key has a default, a failed copy would otherwise pass for a valid file.
      throw new InputException(file + ": the file is empty, expected a TOML document");
    }
    try {
      return reader.apply(parse(text));
    } catch (InputException exception) {
      throw new InputException(file + ": " + exception.getMessage(), exception);
    }
  }

  /** Returns the root table of the document {@code text}. */
  public static TomlValue parse(String text) {
    try {
      return new TomlValue("", MAPPER.readTree(text));
    } catch (JacksonException exception) {
      String line =
          exception.getLocation() == null
              ? ""
              : describeLine(text, exception.getLocation().getLineNr());
      throw new InputException(
          "invalid TOML" + line + ": " + exception.getOriginalMessage(), exception);
    }
  }

  /** Quotes a line with the code points of no-break spaces, curly quotes and other lookalikes. */
  private static String describeLine(String text, int lineNumber) {
    String line =
        Stream.of(text.split("\r?\n", -1)).skip(Math.max(0, lineNumber - 1)).findFirst().orElse("");
    return " near line %d, '%s'"
        .formatted(
            lineNumber,
            NOT_ASCII
                .matcher(abbreviateText(line))
                .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0))));
  }

  private static String abbreviateText(String text) {
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }

  /** Returns {@code text} as a TOML basic string, whose escapes include those of JSON. */
  public static String quote(String text) {
    return StringNode.valueOf(text).toString();
  }

  private static String readText(Path file) {
    try {
      if (!Files.isRegularFile(file)) {
        throw new InputException(file + ": no such file, expected a TOML file");
      }
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new InputException(
            "%s: sizeBytes=%d, expected at most %d"
                .formatted(file, Files.size(file), MAX_FILE_BYTES));
      }
      String text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException exception) {
      throw new InputException(file + ": invalid text encoding, expected UTF-8", exception);
    } catch (IOException exception) {
      throw new InputException(file + ": cannot read the file: " + exception, exception);
    }
  }

  /** Returns a table's keys and values as the lines of a document; none if it is missing. */
  public String formatTable() {
    return getKeys().isEmpty() ? "" : MAPPER.writeValueAsString(node);
  }

  public boolean isMissing() {
    return node.isMissingNode();
  }

  public boolean isArray() {
    return node.isArray();
  }

  public TomlValue getChild(String key) {
    return new TomlValue(path.isEmpty() ? key : path + "." + key, node.path(key));
  }

  /** Returns the keys of this table in file order. A missing table is empty. */
  public List<String> getKeys() {
    require(isMissing() || node.isObject(), "a table");
    return List.copyOf(node.propertyNames());
  }

  public void requireKeysAmong(Collection<String> knownKeys) {
    for (String key : getKeys()) {
      if (!knownKeys.contains(key)) {
        throw new InputException(
            "unknown key %s, expected one of: %s"
                .formatted(getChild(key).path, String.join(", ", knownKeys)));
      }
    }
  }

  public <T> T readOrDefault(T defaultValue, Function<TomlValue, T> reader) {
    return isMissing() ? defaultValue : reader.apply(this);
  }

  public double getNumber(double min, double max) {
    double value = node.isNumber() ? node.numberValue().doubleValue() : Double.NaN;
    require(
        value >= min && value <= max,
        "a number from " + formatNumber(min) + " to " + formatNumber(max));
    return value;
  }

  public double getNumber(double min, double max, double defaultValue) {
    return isMissing() ? defaultValue : getNumber(min, max);
  }

  public long getLong(long min, long max) {
    boolean isLong = node.isIntegralNumber() && node.canConvertToLong();
    require(
        isLong && node.longValue() >= min && node.longValue() <= max,
        "an integer from " + min + " to " + max);
    return node.longValue();
  }

  public int getInt(int min, int max) {
    return (int) getLong(min, max);
  }

  public int getInt(int min, int max, int defaultValue) {
    return isMissing() ? defaultValue : getInt(min, max);
  }

  public boolean getBoolean() {
    require(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  public String getString() {
    require(node.isString(), "a string");
    require(!node.stringValue().isBlank(), "a string that is not empty");
    return node.stringValue();
  }

  /** Converts this string with {@code parser}, which rejects it with a runtime exception. */
  public <T> T parseString(Function<String, T> parser, String expected) {
    require(node.isString(), expected);
    try {
      return parser.apply(node.stringValue());
    } catch (RuntimeException exception) {
      throw new InputException(describeMismatch(expected), exception);
    }
  }

  /** Returns this path, resolved against the directory of the file that contains it. */
  public Path getPath(Path baseDirectory) {
    return parseString(baseDirectory::resolve, "a path").normalize();
  }

  /** Returns this string if it has the form {@code host:port}. */
  public String getAddress() {
    return parseString(HostPort::parse, HostPort.EXPECTED_FORM).toString();
  }

  public String getChoice(Collection<String> choices) {
    require(
        node.isString() && choices.contains(node.stringValue()),
        "one of: " + String.join(", ", choices));
    return node.stringValue();
  }

  public <E extends Enum<E>> E getEnum(Class<E> type) {
    E[] constants = type.getEnumConstants();
    List<String> names =
        Arrays.stream(constants).map(value -> value.name().toLowerCase(Locale.ROOT)).toList();
    return constants[names.indexOf(getChoice(names))];
  }

  public List<TomlValue> getElements(int minCount, int maxCount) {
    require(
        node.isArray() && node.size() >= minCount && node.size() <= maxCount,
        "an array of %s elements"
            .formatted(minCount == maxCount ? minCount : minCount + " to " + maxCount));
    List<TomlValue> elements = new ArrayList<>();
    for (int i = 0; i < node.size(); i++) {
      elements.add(new TomlValue(path + "[" + i + "]", node.get(i)));
    }
    return elements;
  }

  /** Rejects this value unless {@code condition} holds. */
  public void require(boolean condition, String expected) {
    if (!condition) {
      throw new InputException(describeMismatch(expected));
    }
  }

  private String describeMismatch(String expected) {
    String actual = isMissing() ? " is missing" : "=" + node;
    return path + abbreviateText(actual) + ", expected " + expected;
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
