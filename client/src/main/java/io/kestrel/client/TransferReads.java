package io.kestrel.client;

import io.kestrel.client.session.CallContext;
import io.kestrel.client.session.ClusterSession;
import io.kestrel.client.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Looks up transfers by ID. Runs on the connection's thread. */
record TransferReads(
    LedgerReads reads, Scheduler scheduler, Router router, TrustedState trustedState) {
  /** Asks one voter for the ID's entry, and others only if that one shows none. */
  CompletableFuture<Verified<Optional<TransferReceipt>>> findTransfer(
      CallContext callContext, Checkpoint head, int bankId, UUID id) {
    return callContext.retryUntilPresent(
        scheduler,
        () ->
            reads
                .readProvenEntries(
                    callContext,
                    router::findSettledHomeSession,
                    head,
                    TransferLookup.createCall(bankId, List.of(id), 0),
                    reply -> reply.getTransferStatuses().getRecorded(),
                    entries -> selectTransfer(entries, TransferKey.create(bankId, id)))
                .thenCompose(
                    found ->
                        found.value().isPresent()
                            ? CompletableFuture.completedFuture(Optional.of(found))
                            : pollAbsence(callContext, bankId, id, found.checkpoint())));
  }

  /** Removes each ID from {@code openIds} once it is decided, and ends when none is left. */
  CompletableFuture<Map<UUID, TransferReceipt>> findTransfers(
      CallContext callContext, int bankId, Set<UUID> openIds) {
    Map<UUID, TransferReceipt> receipts = new HashMap<>();
    TransferLookup.Listener listener =
        new TransferLookup.Listener() {
          @Override
          public void onRecorded(Verified<TransferReceipt> receipt) {
            UUID id = receipt.value().getTransfer().id();
            receipts.put(id, receipt.value());
            openIds.remove(id);
          }

          @Override
          public void onAbsent(UUID id) {
            openIds.remove(id);
          }
        };
    return callContext.retryUntilPresent(
        scheduler,
        () -> {
          ClusterSession session = router.findSettledHomeSession();
          if (session == null) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          return new TransferLookup(
                  session,
                  new ReadBasis(trustedState),
                  bankId,
                  List.copyOf(openIds),
                  /* beforeMillis= */ 1,
                  listener)
              .start(scheduler, callContext)
              .thenApply(isDecided -> openIds.isEmpty() ? Optional.of(receipts) : Optional.empty());
        });
  }

  private static Optional<TransferReceipt> selectTransfer(
      List<EntryReceipt> entries, TransferKey key) {
    for (EntryReceipt entry : entries) {
      if (entry instanceof TransferReceipt receipt && receipt.getEntry().getKey().equals(key)) {
        return Optional.of(receipt);
      }
    }
    return Optional.empty();
  }

  private CompletableFuture<Optional<Verified<Optional<TransferReceipt>>>> pollAbsence(
      CallContext callContext, int bankId, UUID id, Checkpoint checkpoint) {
    ClusterSession session = router.findHomeSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<Verified<Optional<TransferReceipt>>> answers = new ArrayList<>();
    TransferLookup.Listener listener =
        new TransferLookup.Listener() {
          @Override
          public void onRecorded(Verified<TransferReceipt> receipt) {
            answers.add(receipt.withValue(Optional.of(receipt.value())));
          }

          @Override
          public void onAbsent(UUID absentId) {
            answers.add(new Verified<>(Optional.empty(), checkpoint));
          }
        };
    // The basis makes each signer execute the checkpoint first, so chain time adds nothing.
    return new TransferLookup(
            session,
            new ReadBasis(trustedState),
            bankId,
            List.of(id),
            /* beforeMillis= */ 1,
            listener)
        .start(scheduler, callContext)
        .thenApply(isDecided -> answers.stream().findFirst());
  }
}
