package io.kestrel.ledger;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Member;
import java.util.Locale;

/** Ends the execution of a command. It never leaves this package. */
final class CommandRejection extends RuntimeException {
  private final ResultCode code;

  @SuppressWarnings("AnnotateFormatMethod")
  CommandRejection(ResultCode code, String format, Object... arguments) {
    super(String.format(Locale.ROOT, format, arguments), null, false, false);
    this.code = code;
  }

  /** Rejects {@code key} unless it is a point of full order, which alone resists forgery. */
  static void requireValidKey(SignatureScheme scheme, PublicKey key) {
    if (!scheme.isValidPublicKey(key)) {
      throw new CommandRejection(
          ResultCode.INVALID_KEY, "key=%s is not a valid Ed25519 public key", key);
    }
  }

  static void requireValidAddresses(Member member) {
    try {
      Names.validateNewAddresses(member);
    } catch (IllegalArgumentException exception) {
      throw new CommandRejection(
          ResultCode.INVALID_ADDRESS, "%s", String.valueOf(exception.getMessage()));
    }
  }

  /** Rejects an operation that would raise the count of {@code name} to {@code newCount}. */
  static void requireCapacity(String name, long newCount, long maxCount) {
    if (newCount > maxCount) {
      throw new CommandRejection(
          ResultCode.CAPACITY_EXCEEDED,
          "%s would be %d, expected at most %d",
          name,
          newCount,
          maxCount);
    }
  }

  CommandError toError(int operationIndex) {
    return new CommandError(code, operationIndex, String.valueOf(getMessage()));
  }
}
