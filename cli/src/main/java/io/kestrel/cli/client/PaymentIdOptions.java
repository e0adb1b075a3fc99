package io.kestrel.cli.client;

import io.kestrel.command.PaymentIdentifier;
import io.kestrel.support.InputException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that identify one payment. */
final class PaymentIdOptions {
  /** What the JVM makes of an argument's bytes above 127 in the POSIX locale, as under cron. */
  private static final String REPLACEMENT_CHARACTER = "\uFFFD";

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "The transfer ID, which is recorded at most once: a UUID, or a name or number as in a"
              + " CSV file.")
  private @Nullable String id;

  @Option(
      names = "--tx-id",
      paramLabel = "TEXT",
      description = "The payment's ISO 20022 TxId. --id is then its UETR, if it has one.")
  private @Nullable String transactionId;

  @Option(
      names = "--alternate-id",
      paramLabel = "UUID",
      description = "A second ID of the same payment, instead of --tx-id.")
  private @Nullable String alternateId;

  @Option(
      names = "--confirm-new",
      description =
          "State that this UETR and TxId resend no payment from before the bank's migration.")
  private boolean isConfirmedNew;

  static void requireDecodedText(String optionName, @Nullable String text) {
    if (text != null && text.contains(REPLACEMENT_CHARACTER)) {
      throw new InputException(
          optionName
              + " has bytes that the locale cannot decode, expected UTF-8; set LC_ALL=C.UTF-8");
    }
  }

  static byte[] encodeText(String optionName, String text) {
    requireDecodedText(optionName, text);
    return text.getBytes(StandardCharsets.UTF_8);
  }

  boolean isEmpty() {
    return id == null && transactionId == null && alternateId == null;
  }

  PaymentIdentifier parseIdentifier() {
    requireDecodedText("--tx-id", transactionId);
    try {
      return PaymentIdentifier.parseFields(id, alternateId, transactionId)
          .withConfirmation(isConfirmedNew);
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  /** Returns a random identifier if no option is set. */
  PaymentIdentifier parseOrCreateIdentifier() {
    return isEmpty() ? PaymentIdentifier.createRandom() : parseIdentifier();
  }
}
