package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Replays the accounts of {@link SettlementTraffic} without the ledger's code. Each reservation
 * ends once, no group settles in part, returns never exceed their original, and an operation
 * succeeds exactly when the rules allow it. Money moves by double entry here, so equal balances
 * imply sums of zero.
 */
final class SettlementChecker {
  record Funds(long balance, long heldAmount) {}

  private final Map<Long, NavigableMap<Long, Funds>> historyByAccount = new HashMap<>();
  private final Map<Long, AccountState> stateByAccount = new HashMap<>();
  private final Map<Long, TransferEntry> entryByPosition = new HashMap<>();
  private final Map<Long, Long> deadlineByOpenPosition = new HashMap<>();
  private final Map<Long, Long> endByReservationPosition = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Long>> returnedTotalsByOriginal = new HashMap<>();
  private final Queue<Group.Leg> expectedLegs = new ArrayDeque<>();
  private boolean isGroupSettled;
  private long position;

  static boolean isSettlementEntry(TransferEntry entry) {
    return entry.transfer().getKind() == TransferKind.GROUP
        || SettlementTraffic.isOwnAccount(entry.transfer().payerAccount());
  }

  /** Returns the funds after {@code ledgerSize} entries, with each group at its first entry. */
  Funds getFunds(long account, long ledgerSize) {
    var last = historyByAccount.getOrDefault(account, new TreeMap<>()).lowerEntry(ledgerSize);
    return last == null ? new Funds(0, 0) : last.getValue();
  }

  long getReturnedAmount(long originalPosition, long ledgerSize) {
    var last =
        returnedTotalsByOriginal
            .getOrDefault(originalPosition, new TreeMap<>())
            .lowerEntry(ledgerSize);
    return last == null ? 0 : last.getValue();
  }

  Optional<Long> findEndPosition(long reservationPosition, long ledgerSize) {
    return Optional.ofNullable(endByReservationPosition.get(reservationPosition))
        .filter(end -> end < ledgerSize);
  }

  int getOpenReservationCount() {
    return deadlineByOpenPosition.size();
  }

  /** Takes every entry of the ledger, in order. */
  void checkEntry(long entryPosition, Entry entry) {
    position = entryPosition;
    boolean isLeg =
        entry instanceof TransferEntry leg && leg.transfer().getKind() == TransferKind.LEG;
    require(isLeg == !expectedLegs.isEmpty(), "breaks a group's consecutive legs", entry);
    if (entry instanceof CommandEntry command && command.result() == ResultCode.OK) {
      for (Operation operation : command.getCommand().operations()) {
        if (operation
            instanceof RegistryOperation.SetAccountState(long account, AccountState state)) {
          stateByAccount.put(account, state);
        }
      }
    } else if (entry instanceof TransferEntry recorded && isSettlementEntry(recorded)) {
      entryByPosition.put(position, recorded);
      switch (recorded.transfer().action()) {
        case Action.Reservation(long deadlineMillis) -> checkReservation(recorded, deadlineMillis);
        case Action.ReservationEnd end ->
            checkReservationEnd(recorded, end.reservation().position());
        case Action.Return action -> checkReturn(recorded, action.originalPosition());
        case Group group -> checkGroup(recorded, group);
        case Action.Leg _ -> checkLeg(recorded, expectedLegs.remove());
        default -> checkPayment(recorded, true);
      }
    }
  }

  private void checkPayment(TransferEntry entry, boolean isAllowed) {
    if (checkResult(entry, ResultCode.OK, isAllowed && isPayable(entry))) {
      moveAmount(entry.transfer());
    }
  }

  private void checkReservation(TransferEntry entry, long deadlineMillis) {
    if (checkResult(
        entry, ResultCode.RESERVED, isPayable(entry) && getTimeMillis(entry) <= deadlineMillis)) {
      changeFunds(entry.transfer().payerAccount(), 0, entry.transfer().amount());
      deadlineByOpenPosition.put(position, deadlineMillis);
    }
  }

  private void checkReservationEnd(TransferEntry entry, long reservationPosition) {
    Long deadlineMillis = deadlineByOpenPosition.get(reservationPosition);
    if (deadlineMillis == null) {
      require(!entry.result().isSuccess(), "ends a reservation that is not open", entry);
      return;
    }
    Transfer reserved = requireNonNull(entryByPosition.get(reservationPosition)).transfer();
    Transfer transfer = entry.transfer();
    boolean isAnswer =
        entry.bankId() == SettlementTraffic.getOwnerId(reserved.payeeAccount())
            && getTimeMillis(entry) <= deadlineMillis;
    boolean hasEnded =
        switch (transfer.getKind()) {
          case COMMIT ->
              checkResult(
                  entry,
                  ResultCode.OK,
                  isAnswer
                      && transfer.amount() <= reserved.amount()
                      && allowsMovement(reserved.payerAccount(), reserved.payeeAccount()));
          case REJECTION -> checkResult(entry, ResultCode.REJECTED, isAnswer);
          default ->
              checkResult(entry, ResultCode.EXPIRED, entry.networkTimeMillis() > deadlineMillis);
        };
    if (hasEnded) {
      deadlineByOpenPosition.remove(reservationPosition);
      endByReservationPosition.put(reservationPosition, position);
      changeFunds(reserved.payerAccount(), 0, -reserved.amount());
    }
    if (entry.result() == ResultCode.OK) {
      moveAmount(transfer);
    }
  }

  private void checkReturn(TransferEntry entry, long originalPosition) {
    TransferEntry original = entryByPosition.get(originalPosition);
    Transfer transfer = entry.transfer();
    long total = getReturnedAmount(originalPosition, position) + transfer.amount();
    boolean isWithinOriginal =
        original != null
            && original.result() == ResultCode.OK
            && original.transfer().payeeAccount() == transfer.payerAccount()
            && original.transfer().payerAccount() == transfer.payeeAccount()
            && total <= original.transfer().amount();
    if (entry.result() == ResultCode.OK) {
      require(isWithinOriginal, "returns more than its original paid", entry);
      returnedTotalsByOriginal
          .computeIfAbsent(originalPosition, _ -> new TreeMap<>())
          .put(position, total);
    }
    checkPayment(entry, isWithinOriginal && entry.findDuplicateKey() == null);
  }

  private void checkGroup(TransferEntry entry, Group group) {
    Set<Integer> signerIds = new HashSet<>(List.of(entry.bankId()));
    group.coSignatures().forEach(signer -> signerIds.add(signer.bankId()));
    Map<Long, Long> netChanges = new HashMap<>();
    boolean isAllowed = getTimeMillis(entry) <= group.expiryMillis();
    for (Group.Leg leg : group.legs()) {
      isAllowed &=
          signerIds.contains(SettlementTraffic.getOwnerId(leg.payerAccount()))
              && allowsMovement(leg.payerAccount(), leg.payeeAccount());
      netChanges.merge(leg.payerAccount(), -leg.amount(), Long::sum);
      netChanges.merge(leg.payeeAccount(), leg.amount(), Long::sum);
    }
    isAllowed &=
        netChanges.entrySet().stream()
            .allMatch(change -> hasFunds(change.getKey(), -change.getValue()));
    isGroupSettled = checkResult(entry, ResultCode.GROUP_SETTLED, isAllowed);
    if (isGroupSettled) {
      netChanges.forEach((account, change) -> changeFunds(account, change, 0));
    }
    expectedLegs.addAll(group.legs());
  }

  private void checkLeg(TransferEntry entry, Group.Leg expected) {
    Transfer leg = entry.transfer();
    require(
        expected.equals(
            new Group.Leg(
                leg.payerAccount(),
                leg.payeeAccount(),
                leg.amount(),
                leg.currency(),
                leg.reference())),
        "differs from its group's leg",
        entry);
    require((entry.result() == ResultCode.OK) == isGroupSettled, "settles a group in part", entry);
  }

  private boolean isPayable(TransferEntry entry) {
    Transfer transfer = entry.transfer();
    return entry.bankId() == SettlementTraffic.getOwnerId(transfer.payerAccount())
        && allowsMovement(transfer.payerAccount(), transfer.payeeAccount())
        && hasFunds(transfer.payerAccount(), transfer.amount());
  }

  private boolean hasFunds(long account, long amount) {
    Funds funds = getFunds(account, position);
    return amount <= funds.balance() - funds.heldAmount() + SimulatedBanks.CREDIT_LIMIT;
  }

  private boolean allowsMovement(long payerAccount, long payeeAccount) {
    return stateByAccount.getOrDefault(payerAccount, AccountState.OPEN).allowsDebits()
        && stateByAccount.getOrDefault(payeeAccount, AccountState.OPEN).allowsCredits();
  }

  /** A deadline may pass by the batch's time. Up to 2 s after the network time, it must. */
  private static long getTimeMillis(TransferEntry entry) {
    if (entry.result() == ResultCode.DEADLINE_PASSED) {
      return Math.max(entry.origin().timestampMillis(), entry.networkTimeMillis());
    }
    return Math.clamp(
        entry.origin().timestampMillis(),
        entry.networkTimeMillis(),
        entry.networkTimeMillis() + 2000);
  }

  private void moveAmount(Transfer transfer) {
    changeFunds(transfer.payerAccount(), -transfer.amount(), 0);
    changeFunds(transfer.payeeAccount(), transfer.amount(), 0);
  }

  private void changeFunds(long account, long balanceChange, long heldChange) {
    Funds funds = getFunds(account, position + 1);
    historyByAccount
        .computeIfAbsent(account, _ -> new TreeMap<>())
        .put(position, new Funds(funds.balance() + balanceChange, funds.heldAmount() + heldChange));
  }

  /** Checks that the entry has {@code success} exactly if {@code isAllowed}, and returns that. */
  private boolean checkResult(TransferEntry entry, ResultCode success, boolean isAllowed) {
    require(
        isAllowed ? entry.result() == success : !entry.result().isSuccess(),
        isAllowed ? "failed, expected " + success : "succeeded, expected a failure",
        entry);
    return isAllowed;
  }

  private void require(boolean condition, String problem, Entry entry) {
    SimulationFailure.check(condition, "P7", "position=%d %s: %s", position, problem, entry);
  }
}
