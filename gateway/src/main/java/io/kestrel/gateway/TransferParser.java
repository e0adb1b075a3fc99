package io.kestrel.gateway;

import io.kestrel.command.FieldParser;
import io.kestrel.command.JsonFields;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** Parses transfers from JSON strictly: what another parser might read differently is an error. */
final class TransferParser {
  /** {@code transfer} has the keys of {@code identifier}, before the bank's key policy applies. */
  record Payment(PaymentIdentifier identifier, Transfer transfer) {}

  static final int MAX_BATCH_COUNT = JsonFields.MAX_BATCH_COUNT;

  private static final int MAX_TREE_BYTES_PER_TOKEN = 96;
  static final int MAX_TREE_BYTES = JsonFields.MAX_TOKEN_COUNT * MAX_TREE_BYTES_PER_TOKEN;

  private static final List<String> ID_KEYS =
      List.of("transfer_id", "alternate_id", "tx_id", "confirm_new");
  private static final List<String> KEYS =
      List.of(
          "transfer_id",
          "alternate_id",
          "tx_id",
          "confirm_new",
          "details_hash",
          "payer_account",
          "payee_account",
          "amount",
          "currency",
          "reference");

  private TransferParser() {}

  /** Returns a bound on the memory of parsing {@code body}, each of whose bytes can be a token. */
  static int estimateTreeBytes(byte[] body) {
    return Math.min(body.length, JsonFields.MAX_TOKEN_COUNT) * MAX_TREE_BYTES_PER_TOKEN;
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

  /** Also rejects any key of {@code object} that is not in {@code knownKeys}. */
  private static PaymentIdentifier getIdentifier(JsonNode object, List<String> knownKeys) {
    JsonFields.requireKeysAmong(object, knownKeys);
    String transactionId = JsonFields.findText(object, "tx_id");
    String id =
        transactionId == null
            ? JsonFields.getString(
                object, "transfer_id", "a UUID, which you store and reuse in retries")
            : JsonFields.findText(object, "transfer_id");
    return PaymentIdentifier.parseFields(
            id, JsonFields.findText(object, "alternate_id"), transactionId)
        .withConfirmation(JsonFields.getFlag(object, "confirm_new"));
  }

  static Payment parseObject(JsonNode object, String errorPrefix) {
    try {
      PaymentIdentifier identifier = getIdentifier(object, KEYS);
      String currency = JsonFields.getCurrency(object);
      String detailsHash = JsonFields.findText(object, "details_hash");
      Transfer transfer =
          identifier.createTransfer(
              JsonFields.getAccount(object, "payer_account"),
              JsonFields.getAccount(object, "payee_account"),
              JsonFields.getAmount(object, currency),
              currency,
              JsonFields.getReference(object));
      return new Payment(
          identifier,
          detailsHash == null
              ? transfer
              : transfer.withDetailsHash(FieldParser.parseHash("details_hash", detailsHash)));
    } catch (IllegalArgumentException exception) {
      throw HttpError.createMalformed(errorPrefix + exception.getMessage());
    }
  }

  private static JsonNode parseJson(byte[] body) {
    try {
      return JsonFields.parseJson(body);
    } catch (IllegalArgumentException exception) {
      throw HttpError.createMalformed(String.valueOf(exception.getMessage()));
    }
  }
}
