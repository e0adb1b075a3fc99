package io.kestrel.cli.recovery;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.ErrorCodes;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.receipt.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Refuses a recovery while a quorum of any old region signs that its new batches execute. */
final class OldNetworkCheck {
  /** Longer than a start of a connection and a change of coordinator together. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private OldNetworkCheck() {}

  private record Answer(String region, boolean isSigned, Optional<String> objection) {}

  /**
   * Asks each region of {@code contacts} for a current read, which needs a quorum's signatures on a
   * new nonce.
   *
   * @param signer an operator of the old network
   * @return the regions of which no quorum answered
   */
  static List<String> requireNoCommits(OldNetworkContacts contacts, Signer signer) {
    List<RegionConnection> connections = new ArrayList<>();
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    try {
      for (OldNetworkContacts.Region region : contacts.listRegions()) {
        RegionConnection connection =
            RegionConnection.builder(contacts.getGenesis(), region.name())
                .pinnedConfiguration(region.configuration())
                .seedAddresses(contacts.listAddresses())
                .settings(ClientSettings.DEFAULT.withTimeout(TIMEOUT))
                .open();
        connections.add(connection);
        answers.add(
            connection
                .openOperator(signer)
                .getDrainedLedgerHead()
                .handle(
                    (head, failure) ->
                        new Answer(
                            region.name(),
                            head != null,
                            findObjection(region.name(), head, failure))));
      }
      Set<String> silentRegions = new LinkedHashSet<>();
      contacts.listRegions().forEach(region -> silentRegions.add(region.name()));
      for (CompletableFuture<Answer> future : answers) {
        Answer answer = future.join();
        if (answer.objection().isPresent()) {
          throw new CommandFailure(answer.objection().get());
        }
        if (answer.isSigned()) {
          silentRegions.remove(answer.region());
        }
      }
      return List.copyOf(silentRegions);
    } finally {
      connections.forEach(RegionConnection::close);
    }
  }

  /** Returns a line of output that says what the check could not show, or no text. */
  static String formatWarning(List<String> silentRegions) {
    return silentRegions.isEmpty()
        ? ""
        : "Warning: no quorum of region=%s answered at any known address. That does not show that the old network has stopped; make sure that it has.\n"
            .formatted(String.join(" or ", silentRegions));
  }

  private static Optional<String> findObjection(
      String region, @Nullable Verified<Checkpoint> head, @Nullable Throwable failure) {
    if (failure instanceof KestrelException error && error.getCode() == ErrorCode.SIGNER_FAILED) {
      return Optional.of(
          "cannot check whether region=%s of the old network still commits: %s"
              .formatted(region, error.getMessage()));
    }
    if (failure instanceof KestrelException refusal
        && ErrorCodes.isCallerError(refusal.getCode())) {
      return Optional.of(
          "the old network may still commit: the voters of region=%s are running, and refuse this key (%s); stop them first"
              .formatted(region, refusal.getCode()));
    }
    return head == null || head.freshness().isStale()
        ? Optional.empty()
        : Optional.of(
            "the old network still commits: a quorum of region=%s has just signed that. A recovery would fork the ledger; to give up one region, use 'kestrel region retire'"
                .formatted(region));
  }
}
