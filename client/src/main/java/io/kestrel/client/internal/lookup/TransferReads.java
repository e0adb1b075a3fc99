package io.kestrel.client.internal.lookup;

import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.read.LedgerReads;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Looks up transfers by their keys. Runs on the connection's thread. */
public record TransferReads(
    LedgerReads reads, Scheduler scheduler, Router router, TrustedState trustedState) {

  /**
   * Runs {@code lookup}, which adds to {@code results}, until all of them are true of one prefix.
   * An entry beyond {@code head} makes its own checkpoint that prefix, and the absences are then
   * decided again.
   */
  public static CompletableFuture<Verified<LookupResults>> decideInOnePrefix(
      Checkpoint head, LookupResults results, Function<Checkpoint, CompletableFuture<?>> lookup) {
    return lookup
        .apply(head)
        .thenCompose(
            ignored -> {
              Optional<Checkpoint> laterHead =
                  results.getEntries().values().stream()
                      .filter(entry -> entry.getPosition() >= head.size())
                      .map(TransferReceipt::getCheckpoint)
                      .max(Comparator.comparingLong(Checkpoint::size));
              if (laterHead.isEmpty()) {
                return CompletableFuture.completedFuture(new Verified<>(results, head));
              }
              results.clearAbsences();
              return decideInOnePrefix(laterHead.get(), results, lookup);
            });
  }

  /** Decides {@code keys}, and every key to which their entries lead. */
  public CompletableFuture<LookupResults> followKeys(
      CallContext callContext,
      Checkpoint head,
      int bankId,
      List<UUID> keys,
      LookupResults results) {
    List<UUID> openKeys =
        keys.stream()
            .flatMap(results::streamMissingKeys)
            .filter(key -> !results.isDecided(key))
            .distinct()
            .limit(AbsenceStatement.MAX_ID_COUNT)
            .toList();
    return openKeys.isEmpty()
        ? CompletableFuture.completedFuture(results)
        : decideKeys(callContext, head, bankId, openKeys, results)
            .thenCompose(ignored -> followKeys(callContext, head, bankId, keys, results));
  }

  /** Decides {@code keys} by f + 1 voters that have executed the connection's verified ledger. */
  public CompletableFuture<LookupResults> pollKeys(
      CallContext callContext, int bankId, List<UUID> keys) {
    LookupResults results = new LookupResults();
    return callContext.retryUntilPresent(
        scheduler,
        () -> {
          ClusterSession session = router.findSettledBankSession(bankId);
          if (session == null) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          List<UUID> openKeys = keys.stream().filter(key -> !results.isDecided(key)).toList();
          return results
              .createLookup(session, trustedState, bankId, openKeys)
              .start(scheduler, callContext)
              .thenApply(
                  ignored ->
                      keys.stream().allMatch(results::isDecided)
                          ? Optional.of(results)
                          : Optional.empty());
        });
  }

  /** Adds to {@code results} the entry or the absence of each of {@code keys}. */
  public CompletableFuture<LookupResults> decideKeys(
      CallContext callContext,
      Checkpoint head,
      int bankId,
      List<UUID> keys,
      LookupResults results) {
    KeyReader reader = new KeyReader(this, callContext, head, bankId, keys, results);
    return callContext.retryUntilPresent(scheduler, reader::attemptRead);
  }
}
