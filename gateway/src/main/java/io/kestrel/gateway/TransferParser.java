package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.command.TransferIdConverter;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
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
  static final int MAX_BATCH_COUNT = 4096;

  /** A transfer has at most 14 tokens. */
  private static final int MAX_TOKEN_COUNT = 16 * MAX_BATCH_COUNT;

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
  private static final List<String> KEYS =
      List.of("transfer_id", "payer_account", "payee_account", "amount", "currency", "reference");
  private static final int MAX_QUOTED_LENGTH = 80;

  private TransferParser() {}

  /** Returns a bound on the memory of parsing {@code body}, each of whose bytes can be a token. */
  static int estimateTreeBytes(byte[] body) {
    return Math.min(body.length, MAX_TOKEN_COUNT) * MAX_TREE_BYTES_PER_TOKEN;
  }

  static Transfer parseTransfer(byte[] body) {
    return parseObject(parseJson(body), "");
  }

  static List<Transfer> parseBatch(byte[] body) {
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
    List<Transfer> transfers = new ArrayList<>();
    Set<UUID> ids = new HashSet<>();
    for (JsonNode element : elements) {
      String prefix = "transfers[" + transfers.size() + "]: ";
      Transfer transfer = parseObject(element, prefix);
      if (!ids.add(transfer.id())) {
        throw HttpError.createMalformed(
            "%stransfer_id=%s is in the batch twice, expected once"
                .formatted(prefix, transfer.id()));
      }
      transfers.add(transfer);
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

  private static Transfer parseObject(JsonNode object, String errorPrefix) {
    try {
      for (String key : object.propertyNames()) {
        if (!KEYS.contains(key)) {
          throw new IllegalArgumentException(
              "unknown key \"%s\", expected one of %s".formatted(key, KEYS));
        }
      }
      JsonNode id = object.path("transfer_id");
      requireValue(
          id.isString() && TransferIdConverter.isUuid(id.stringValue()),
          object,
          "transfer_id",
          "a UUID, which you store and reuse in retries");
      String currency = getString(object, "currency", "a string such as \"EUR\"");
      return new Transfer(
          UUID.fromString(id.stringValue()),
          getAccount(object, "payer_account"),
          getAccount(object, "payee_account"),
          Amounts.parse(
              getString(
                  object,
                  "amount",
                  "a string such as \"12.50\", since JSON libraries round numbers"),
              currency),
          currency,
          object.hasNonNull("reference") ? getReference(object) : new byte[0]);
    } catch (IllegalArgumentException exception) {
      throw HttpError.createMalformed(errorPrefix + exception.getMessage());
    }
  }

  private static byte[] getReference(JsonNode object) {
    String reference = getString(object, "reference", "a string");
    requireValue(
        UTF_8.newEncoder().canEncode(reference),
        object,
        "reference",
        "text without an unpaired surrogate");
    return reference.getBytes(UTF_8);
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
