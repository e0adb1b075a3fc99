package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

/** Parses transfers from JSON strictly: what another parser might read differently is an error. */
final class TransferParser {
  /** {@code transfer} has the keys of {@code identifier}, before the bank's key policy applies. */
  record Payment(PaymentIdentifier identifier, Transfer transfer) {}

  static final int MAX_BATCH_COUNT = 4096;

  /** A transfer has at most 20 tokens. */
  private static final int MAX_TOKEN_COUNT = 21 * MAX_BATCH_COUNT;

  private static final int MAX_TREE_BYTES_PER_TOKEN = 96;
  static final int MAX_TREE_BYTES = MAX_TOKEN_COUNT * MAX_TREE_BYTES_PER_TOKEN;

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
  private static final List<String> ID_KEYS = List.of("transfer_id", "alternate_id", "tx_id");
  private static final List<String> KEYS =
      List.of(
          "transfer_id",
          "alternate_id",
          "tx_id",
          "details_hash",
          "payer_account",
          "payee_account",
          "amount",
          "currency",
          "reference");
  private static final int MAX_QUOTED_LENGTH = 80;

  private TransferParser() {}

  /** Returns a bound on the memory of parsing {@code body}, each of whose bytes can be a token. */
  static int estimateTreeBytes(byte[] body) {
    return Math.min(body.length, MAX_TOKEN_COUNT) * MAX_TREE_BYTES_PER_TOKEN;
  }

  static Payment parseTransfer(byte[] body) {
    return parseObject(parseJson(body), "");
  }

  static PaymentIdentifier parseCancellation(byte[] body) {
    try {
      return getIdentifier(parseJson(body), ID_KEYS);
    } catch (IllegalArgumentException exception) {
      throw HttpError.createMalformed(String.valueOf(exception.getMessage()));
    }
  }

  static List<Payment> parseBatch(byte[] body) {
    JsonNode root = parseJson(body);
    JsonNode elements = root.path("transfers");
    if (root.size() != 1
        || !elements.isArray()
        || elements.isEmpty()
        || elements.size() > MAX_BATCH_COUNT) {
      throw HttpError.createMalformed(
          "the body has %d transfers, expected {\"transfers\": [...]} with 1 to %d and no other key"
              .formatted(elements.size(), MAX_BATCH_COUNT));
    }
    List<Payment> transfers = new ArrayList<>();
    Set<UUID> ids = new HashSet<>();
    for (JsonNode element : elements) {
      String prefix = "transfers[" + transfers.size() + "]: ";
      Payment payment = parseObject(element, prefix);
      if (!ids.add(payment.transfer().id())) {
        throw HttpError.createMalformed(
            "%stransfer_id=%s is in the batch twice, expected once"
                .formatted(prefix, payment.transfer().id()));
      }
      transfers.add(payment);
    }
    return transfers;
  }

  private static JsonNode parseJson(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (StreamConstraintsException exception) {
      throw HttpError.createMalformed(
          "invalid JSON: %s; expected at most %d transfers"
              .formatted(exception.getOriginalMessage(), MAX_BATCH_COUNT));
    } catch (JacksonException exception) {
      throw HttpError.createMalformed("invalid JSON: " + exception.getOriginalMessage());
    }
  }

  /** Also rejects any key of {@code object} that is not in {@code knownKeys}. */
  private static PaymentIdentifier getIdentifier(JsonNode object, List<String> knownKeys) {
    for (String key : object.propertyNames()) {
      if (!knownKeys.contains(key)) {
        throw new IllegalArgumentException(
            "unknown key \"%s\", expected one of %s".formatted(key, knownKeys));
      }
    }
    String transactionId = findText(object, "tx_id");
    String id =
        transactionId == null
            ? getString(object, "transfer_id", "a UUID, which you store and reuse in retries")
            : findText(object, "transfer_id");
    return PaymentIdentifier.parseFields(id, findText(object, "alternate_id"), transactionId);
  }

  private static Payment parseObject(JsonNode object, String errorPrefix) {
    try {
      PaymentIdentifier identifier = getIdentifier(object, KEYS);
      String currency = getString(object, "currency", "a string such as \"EUR\"");
      String detailsHash = findText(object, "details_hash");
      Transfer transfer =
          identifier.createTransfer(
              getAccount(object, "payer_account"),
              getAccount(object, "payee_account"),
              Amounts.parse(
                  getString(
                      object,
                      "amount",
                      "a string such as \"12.50\", since JSON libraries round numbers"),
                  currency),
              currency,
              getReference(object));
      return new Payment(
          identifier,
          detailsHash == null
              ? transfer
              : transfer.withDetailsHash(FieldParser.parseHash("details_hash", detailsHash)));
    } catch (IllegalArgumentException exception) {
      throw HttpError.createMalformed(errorPrefix + exception.getMessage());
    }
  }

  private static byte[] getReference(JsonNode object) {
    return requireNonNullElse(findText(object, "reference"), "").getBytes(UTF_8);
  }

  /** Returns an optional string, or null. */
  private static @Nullable String findText(JsonNode object, String key) {
    if (!object.hasNonNull(key)) {
      return null;
    }
    String text = getString(object, key, "a string");
    requireValue(
        UTF_8.newEncoder().canEncode(text), object, key, "text without an unpaired surrogate");
    return text;
  }

  private static long getAccount(JsonNode object, String key) {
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

  private static String getString(JsonNode object, String key, String expected) {
    requireValue(object.path(key).isString(), object, key, expected);
    return object.path(key).stringValue();
  }

  private static void requireValue(
      boolean condition, JsonNode object, String key, String expected) {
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
