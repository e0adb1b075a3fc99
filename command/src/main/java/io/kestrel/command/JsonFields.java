package io.kestrel.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Parses the JSON of a bank's instructions strictly: what another parser might read differently is
 * an error. Errors are IllegalArgumentExceptions.
 */
public final class JsonFields {
  public static final int MAX_BATCH_COUNT = 4096;

  /** A transfer has at most 20 tokens. */
  public static final int MAX_TOKEN_COUNT = 21 * MAX_BATCH_COUNT;

  /** The parser caches thousands of names across calls. */
  private static final int MAX_NAME_LENGTH = 256;

  private static final StreamReadConstraints CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxTokenCount(MAX_TOKEN_COUNT)
          .maxNameLength(MAX_NAME_LENGTH)
          .build();
  private static final JsonMapper MAPPER =
      JsonMapper.builder(JsonFactory.builder().streamReadConstraints(CONSTRAINTS).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();
  private static final int MAX_QUOTED_LENGTH = 80;

  private JsonFields() {}

  public static JsonNode parseJson(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (StreamConstraintsException exception) {
      throw new IllegalArgumentException(
          "invalid JSON: %s; expected at most %d transfers"
              .formatted(exception.getOriginalMessage(), MAX_BATCH_COUNT));
    } catch (JacksonException exception) {
      throw new IllegalArgumentException("invalid JSON: " + exception.getOriginalMessage());
    }
  }

  public static void requireKeysAmong(JsonNode object, List<String> knownKeys) {
    for (String key : object.propertyNames()) {
      if (!knownKeys.contains(key)) {
        throw new IllegalArgumentException(
            "unknown key \"%s\", expected one of %s".formatted(key, knownKeys));
      }
    }
  }

  /** Returns the key of an ID in any spelling. */
  public static UUID getId(JsonNode object, String key) {
    String text = findText(object, key);
    requireValue(text != null, object, key, "a UUID, which you store and reuse in retries");
    return PaymentIdentifier.parseFields(text, null, null).keys().id();
  }

  public static String getCurrency(JsonNode object) {
    return getString(object, "currency", "a string such as \"EUR\"");
  }

  public static long getAmount(JsonNode object, String currency) {
    return Amounts.parse(getAmountText(object), currency);
  }

  public static String getAmountText(JsonNode object) {
    return getString(
        object, "amount", "a string such as \"12.50\", since JSON libraries round numbers");
  }

  public static byte[] getReference(JsonNode object) {
    return requireNonNullElse(findText(object, "reference"), "").getBytes(UTF_8);
  }

  /** Returns an optional boolean, or false. */
  public static boolean getFlag(JsonNode object, String key) {
    if (!object.hasNonNull(key)) {
      return false;
    }
    requireValue(object.path(key).isBoolean(), object, key, "true or false");
    return object.path(key).booleanValue();
  }

  /** Returns an optional string, or null. */
  public static @Nullable String findText(JsonNode object, String key) {
    if (!object.hasNonNull(key)) {
      return null;
    }
    String text = getString(object, key, "a string");
    requireValue(
        UTF_8.newEncoder().canEncode(text), object, key, "text without an unpaired surrogate");
    return text;
  }

  public static long getAccount(JsonNode object, String key) {
    JsonNode value = object.path(key);
    if (value.isString()) {
      return FieldParser.parseAccount(key, value.stringValue());
    }
    requireValue(
        value.isIntegralNumber()
            && value.canConvertToLong()
            && value.longValue() >= 0
            && value.longValue() <= AccountNumberSerializer.MAX_EXACT_INTEGER,
        object,
        key,
        "an account number as a string, or as an integer below 2^53, since JSON libraries round"
            + " larger numbers");
    return value.longValue();
  }

  public static String getString(JsonNode object, String key, String expected) {
    requireValue(object.path(key).isString(), object, key, expected);
    return object.path(key).stringValue();
  }

  public static void requireValue(boolean condition, JsonNode object, String key, String expected) {
    if (!condition) {
      String actual = object.has(key) ? "=" + object.path(key) : " is missing";
      throw new IllegalArgumentException(
          key
              + actual.substring(0, Math.min(actual.length(), MAX_QUOTED_LENGTH))
              + ", expected "
              + expected);
    }
  }
}
