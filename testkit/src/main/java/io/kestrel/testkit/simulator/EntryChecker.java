package io.kestrel.testkit.simulator;

import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** P4, P5 and P7 on the canonical ledger, computed without the ledger's own code. */
final class EntryChecker {
  private final Map<TransferKey, Integer> addedUetrCountByKey = new HashMap<>();
  private final Map<TransferKey, Long> positionByKey = new HashMap<>();
  private final Map<Integer, Long> epochByClusterId = new HashMap<>();
  private final Map<Long, Long> balanceByAccount = new HashMap<>();
  private final Set<Transfer> signedTransfers = new HashSet<>();
  private final Set<RegistryOperation.RevokeBankKey> revocations = new HashSet<>();
  private final Set<Integer> migratedBankIds = new HashSet<>();
  private final Deque<Transfer> expectedCreditCopies = new ArrayDeque<>();
  private final SettlementChecker settlement = new SettlementChecker();
  private final BankSignatureChecker signatures;
  private List<Integer> activeClusterIds;

  /** The key of the current request, which only its first entry names. */
  private int keyId;

  EntryChecker(Genesis genesis) {
    signatures = new BankSignatureChecker(genesis.getNetworkId());
    activeClusterIds = genesis.getTopology().clusterIds();
  }

  void recordRecovery(Genesis genesis) {
    signatures.setNetworkId(genesis.getNetworkId());
    activeClusterIds = genesis.getTopology().clusterIds();
    epochByClusterId.clear();
  }

  SettlementChecker getSettlementChecker() {
    return settlement;
  }

  void recordSigned(Transfer transfer) {
    signedTransfers.add(transfer);
  }

  @Nullable Long findPosition(TransferKey key) {
    return positionByKey.get(key);
  }

  long getBalance(long account) {
    return SettlementTraffic.isOwnAccount(account)
        ? settlement.getFunds(account, Long.MAX_VALUE).balance()
        : balanceByAccount.getOrDefault(account, 0L);
  }

  void checkEntry(long position, Entry entry) {
    int clusterId = entry.origin().clusterId();
    long epoch = epochByClusterId.getOrDefault(clusterId, 0L);
    SimulationFailure.check(
        entry instanceof TopologyEntry
            || (activeClusterIds.contains(clusterId) && entry.origin().epoch() == epoch),
        "P5",
        "position=%d has %s, expected epoch=%d of an active cluster",
        position,
        entry.origin(),
        epoch);
    settlement.checkEntry(position, entry);
    switch (entry) {
      case TransferEntry copy when copy.isCreditCopy() -> checkCreditCopy(position, copy);
      case TransferEntry transfer when SettlementChecker.isSettlementEntry(transfer) -> {
        if (transfer.transfer().getKind().isSubmitted()) {
          checkSubmission(position, transfer);
        }
      }
      case TransferEntry transfer -> checkTransfer(position, transfer);
      case MembershipEntry _ -> epochByClusterId.put(clusterId, epoch + 1);
      case TopologyEntry change -> activeClusterIds = change.topology().clusterIds();
      case CommandEntry command -> recordBankKeys(command);
    }
  }

  private void recordBankKeys(CommandEntry entry) {
    if (entry.result() == ResultCode.OK) {
      entry.getCommand().operations().forEach(signatures::recordOperation);
    }
    for (Operation operation : entry.signedCommand().command().operations()) {
      if (entry.result() == ResultCode.OK
          && operation instanceof RegistryOperation.RevokeBankKey revocation) {
        revocations.add(revocation);
      }
    }
  }

  /** Checks what holds for every kind that a bank submits. */
  private void checkSubmission(long position, TransferEntry entry) {
    recordKeys(position, entry);
    signatures.checkEntry(position, entry);
    if (entry.request() != null) {
      keyId = entry.request().header().keyId();
      SimulationFailure.check(
          !entry.request().header().isLegacy() || !migratedBankIds.contains(entry.bankId()),
          "P4",
          "position=%d has a request of version 1 after its bank's migration",
          position);
    }
  }

  private void checkTransfer(long position, TransferEntry entry) {
    Transfer transfer = entry.transfer();
    // The SDK chooses a migration's ID.
    SimulationFailure.check(
        signedTransfers.contains(transfer) || transfer.getKind() == TransferKind.MIGRATION,
        "P7",
        "position=%d has %s, which no bank signed",
        position,
        transfer);
    checkSubmission(position, entry);
    if (entry.result() == ResultCode.MIGRATED) {
      migratedBankIds.add(entry.bankId());
    }
    boolean payable =
        ExtremeAmountTraffic.isOwnAccount(transfer.payerAccount())
            ? entry.result() == ResultCode.OK
            : isPayable(entry);
    SimulationFailure.check(
        (entry.result() == ResultCode.OK) == payable,
        "P7",
        "position=%d has result=%s, but payable=%b",
        position,
        entry.result(),
        payable);
    if (payable) {
      balanceByAccount.merge(transfer.payerAccount(), -transfer.amount(), Math::addExact);
      if (entry.hasCreditCopy()) {
        expectedCreditCopies.add(
            new Transfer(
                transfer.id(),
                transfer.payerAccount(),
                transfer.payeeAccount(),
                transfer.amount(),
                transfer.currency(),
                transfer.reference()));
      } else {
        balanceByAccount.merge(transfer.payeeAccount(), transfer.amount(), Math::addExact);
      }
    }
  }

  /** A bank's one account has the bank's ID. */
  private boolean isPayable(TransferEntry entry) {
    Transfer transfer = entry.transfer();
    return entry.findDuplicateKey() == null
        && !revocations.contains(new RegistryOperation.RevokeBankKey(entry.bankId(), keyId))
        && transfer.payerAccount() == entry.bankId()
        && transfer.payeeAccount() != entry.bankId()
        && transfer.amount() > 0
        && transfer.amount() <= getBalance(transfer.payerAccount()) + SimulatedBanks.CREDIT_LIMIT;
  }

  private void checkCreditCopy(long position, TransferEntry copy) {
    Transfer transfer = copy.transfer();
    SimulationFailure.check(
        transfer.equals(expectedCreditCopies.poll()),
        "P7",
        "position=%d credits %s, which is not the next debited payment",
        position,
        transfer);
    balanceByAccount.merge(transfer.payeeAccount(), transfer.amount(), Math::addExact);
  }

  /** Checks that the result names exactly the key that is recorded. */
  private void recordKeys(long position, TransferEntry entry) {
    List<TransferKey> keys = entry.transfer().listKeys(entry.bankId());
    int duplicateKeyIndex = entry.result().getDuplicateKeyIndex();
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      Long earlier = positionByKey.putIfAbsent(keys.get(keyIndex), position);
      SimulationFailure.check(
          (earlier != null) == (keyIndex == duplicateKeyIndex),
          "P4",
          "position=%d has result=%s, and keyIndex=%d repeats the ID of position=%s",
          position,
          entry.result(),
          keyIndex,
          String.valueOf(earlier));
    }
    if (entry.addsUetr()) {
      int earlierCount = addedUetrCountByKey.merge(keys.get(1), 1, Integer::sum) - 1;
      SimulationFailure.check(
          entry.uetrLinkIndex() == Math.min(earlierCount, UetrLinks.MAX_LINK_COUNT),
          "P4",
          "position=%d has uetrLinkIndex=%d, after %d UETRs were added to its alternate ID",
          position,
          entry.uetrLinkIndex(),
          earlierCount);
    }
  }
}
