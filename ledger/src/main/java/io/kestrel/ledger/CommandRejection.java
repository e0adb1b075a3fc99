package io.kestrel.ledger;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.VoterStatement;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.Locale;
import java.util.function.ToIntFunction;

/** Ends the execution of a command. It never leaves this package. */
final class CommandRejection extends RuntimeException {
  private final ResultCode code;

  @SuppressWarnings("AnnotateFormatMethod")
  CommandRejection(ResultCode code, String format, Object... arguments) {
    super(String.format(Locale.ROOT, format, arguments), null, false, false);
    this.code = code;
  }

  /** Requires the signatures of f + 1 voters of the active {@code cluster}'s current epoch. */
  static void requireWeakQuorum(
      SigningContext signing,
      ClusterState cluster,
      VoterStatement statement,
      SignatureSet signatures) {
    requireSigners(signing, cluster, statement, signatures, Configuration::getWeakQuorumSize);
  }

  /** Does the same for the number of voters that {@code threshold} gives. */
  static void requireSigners(
      SigningContext signing,
      ClusterState cluster,
      VoterStatement statement,
      SignatureSet signatures,
      ToIntFunction<Configuration> threshold) {
    if (cluster.getStatus() != ClusterStatus.ACTIVE
        || !statement.matchesConfiguration(cluster.getConfiguration())) {
      throw new CommandRejection(
          ResultCode.WRONG_MEMBER_STATE,
          "the statement is signed in clusterId=%d epoch=%d, expected the current epoch of the"
              + " member's active cluster",
          statement.clusterId(),
          statement.epoch());
    }
    Configuration configuration = cluster.getConfiguration();
    try {
      signatures.verify(
          signing,
          configuration,
          threshold.applyAsInt(configuration),
          statement.getDomain(),
          statement);
    } catch (VerificationException exception) {
      throw new CommandRejection(
          ResultCode.WRONG_MEMBER_STATE, "%s", String.valueOf(exception.getMessage()));
    }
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
