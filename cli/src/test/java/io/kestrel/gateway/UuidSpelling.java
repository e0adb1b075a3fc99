package io.kestrel.gateway;

import io.kestrel.client.PaymentKeys;
import io.kestrel.gateway.ModelMachine.Interface;
import io.kestrel.gateway.ModelPayment.Answer;
import io.kestrel.gateway.ModelPayment.Form;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** One way to submit a UUID, as an ID or as the digits of a {@code TxId}, through one interface. */
enum UuidSpelling {
  FILE_TX_ID,
  FILE_UPPER_CASE_TX_ID_WITH_OTHER_UETR,
  FILE_TX_ID_WITH_EQUAL_UETR,
  MESSAGE_MIXED_CASE_TX_ID,
  MESSAGE_TX_ID_WITH_OTHER_UETR,
  MESSAGE_UETR,
  CSV_ID,
  JSON_ID,
  JSON_UPPER_CASE_TX_ID,
  JSON_TX_ID_WITH_OTHER_UETR,
  COMMAND_ID_WITHOUT_HYPHENS,
  SDK_ID_WITH_SPELLINGS,
  SDK_WITH_SPELLINGS_AND_OTHER_UETR,
  /** {@code BankClient.submit} reads nothing first, like the TypeScript client. */
  SDK_ID,
  SDK_TX_ID,
  /** The keys that releases up to 0.5.0 recorded. */
  RELEASED_TX_ID,
  RELEASED_UPPER_CASE_TX_ID_WITH_OTHER_UETR;

  boolean isReleased() {
    return this == RELEASED_TX_ID || this == RELEASED_UPPER_CASE_TX_ID_WITH_OTHER_UETR;
  }

  boolean looksUpSpellings() {
    return !isReleased() && this != SDK_ID && this != SDK_TX_ID;
  }

  /** Returns whether both state a UETR beside the {@code TxId}, and those differ. */
  boolean hasOtherUetrThan(UuidSpelling other) {
    return (this == FILE_TX_ID_WITH_EQUAL_UETR && other.hasOtherUetr())
        || (other == FILE_TX_ID_WITH_EQUAL_UETR && hasOtherUetr());
  }

  private boolean hasOtherUetr() {
    return name().endsWith("OTHER_UETR");
  }

  /** Submits {@code uuid}. The other UETR is that of {@code payment}, whose amount it has. */
  Answer submitUuid(ModelMachine machine, ModelPayment payment, UUID uuid, long payeeAccount)
      throws IOException {
    String digits = uuid.toString().replace("-", "");
    String upperCaseDigits = digits.toUpperCase(Locale.ROOT);
    String otherUetr = payment.uuid.toString();
    Caller caller = new Caller(machine, payment, payeeAccount);
    return switch (this) {
      case FILE_TX_ID -> caller.sendMessage(null, digits, /* isFile= */ true);
      case FILE_UPPER_CASE_TX_ID_WITH_OTHER_UETR ->
          caller.sendMessage(otherUetr, upperCaseDigits, /* isFile= */ true);
      case FILE_TX_ID_WITH_EQUAL_UETR ->
          caller.sendMessage(uuid.toString(), digits, /* isFile= */ true);
      case MESSAGE_MIXED_CASE_TX_ID ->
          caller.sendMessage(
              null, digits.substring(0, 16) + upperCaseDigits.substring(16), /* isFile= */ false);
      case MESSAGE_TX_ID_WITH_OTHER_UETR ->
          caller.sendMessage(otherUetr, digits, /* isFile= */ false);
      case MESSAGE_UETR -> caller.sendMessage(uuid.toString(), null, /* isFile= */ false);
      case CSV_ID ->
          machine.submitCsv(List.of(caller.createForm(uuid.toString(), null))).getFirst();
      case JSON_ID -> caller.sendForm(Interface.GATEWAY, uuid.toString(), null);
      case JSON_UPPER_CASE_TX_ID -> caller.sendForm(Interface.GATEWAY, null, upperCaseDigits);
      case JSON_TX_ID_WITH_OTHER_UETR -> caller.sendForm(Interface.GATEWAY, otherUetr, digits);
      case COMMAND_ID_WITHOUT_HYPHENS -> caller.sendForm(Interface.CLI, digits, null);
      case SDK_ID_WITH_SPELLINGS ->
          machine.submitWithSpellings(
              new PaymentKeys(uuid, null), caller.createForm(uuid.toString(), null));
      case SDK_WITH_SPELLINGS_AND_OTHER_UETR ->
          machine.submitWithSpellings(
              PaymentKeys.createForTransaction(payment.uuid, digits),
              caller.createForm(otherUetr, digits));
      case SDK_ID -> caller.sendForm(Interface.SDK, uuid.toString(), null);
      case SDK_TX_ID -> caller.sendForm(Interface.SDK, null, digits);
      case RELEASED_TX_ID ->
          machine.submitKeys(
              new PaymentKeys(PaymentKeys.deriveFromTransactionId(digits), null, true),
              caller.createForm(null, digits));
      case RELEASED_UPPER_CASE_TX_ID_WITH_OTHER_UETR ->
          caller.sendForm(Interface.SDK, otherUetr, upperCaseDigits);
    };
  }

  private record Caller(ModelMachine machine, ModelPayment payment, long payeeAccount) {
    Form createForm(String id, String transactionId) {
      return new Form(payment, id, transactionId, payeeAccount, payment.invoiceNumber, "");
    }

    Answer sendForm(Interface target, String id, String transactionId) throws IOException {
      return machine.sendForm(target, createForm(id, transactionId), /* isCancellation= */ false);
    }

    Answer sendMessage(String uetr, String transactionId, boolean isFile) throws IOException {
      return machine.submitTransaction(createForm(uetr, transactionId), isFile);
    }
  }
}
