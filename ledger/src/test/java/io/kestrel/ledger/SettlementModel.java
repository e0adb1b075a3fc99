package io.kestrel.ledger;

import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.transfer.Group;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reference model of {@link SettlementDriver}'s ledger. It applies an operation to a copy of its
 * state, and keeps the copy if every account and daily total is within its bounds.
 */
final class SettlementModel {
  /** Only this bank has a limit, and only in euros. */
  static final int LIMITED_BANK_ID = 1;

  static final long MAX_DAILY_AMOUNT = 400;

  record Hold(long payerAccount, long payeeAccount, long amount, long deadlineMillis, long day) {}

  final NavigableMap<Long, Hold> holdsByPosition = new TreeMap<>();
  private final Map<Long, AccountState> states = new HashMap<>();
  private Map<Long, Long> balances = new HashMap<>();
  private final Map<Long, Long> totalsByDay = new HashMap<>();

  long getBalance(long account) {
    return balances.getOrDefault(account, 0L);
  }

  long getHeldAmount(long account) {
    return holdsByPosition.values().stream()
        .filter(hold -> hold.payerAccount() == account)
        .mapToLong(Hold::amount)
        .sum();
  }

  /**
   * Removes the holds whose deadline has passed, and returns their positions in order of expiry.
   */
  List<Long> expireHolds(long timeMillis) {
    List<Long> positions =
        holdsByPosition.entrySet().stream()
            .filter(entry -> entry.getValue().deadlineMillis() < timeMillis)
            .sorted(Comparator.comparingLong(entry -> entry.getValue().deadlineMillis()))
            .map(Map.Entry::getKey)
            .toList();
    positions.forEach(position -> removeHold(position, 0));
    return positions;
  }

  boolean settleLegs(Set<Integer> signerBankIds, List<Group.Leg> legs, long day) {
    Map<Long, Long> newBalances = new HashMap<>(balances);
    long total = totalsByDay.getOrDefault(day, 0L);
    for (Group.Leg leg : legs) {
      if (!signerBankIds.contains((int) (leg.payerAccount() / 10)) || !isValid(leg)) {
        return false;
      }
      moveAmount(newBalances, leg.payerAccount(), leg.payeeAccount(), leg.amount());
      total += isLimited(leg.payerAccount()) ? leg.amount() : 0;
    }
    if (total > MAX_DAILY_AMOUNT
        || newBalances.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getValue() - getHeldAmount(entry.getKey())
                        < -SettlementDriver.CREDIT_LIMIT)) {
      return false;
    }
    balances = newBalances;
    totalsByDay.put(day, total);
    return true;
  }

  /** A reservation succeeds exactly if the same payment would. */
  boolean openHold(int bankId, Hold hold, long position) {
    Group.Leg payment =
        SettlementDriver.createLeg(hold.payerAccount(), hold.payeeAccount(), hold.amount());
    if (!settleLegs(Set.of(bankId), List.of(payment), hold.day())) {
      return false;
    }
    moveAmount(balances, hold.payeeAccount(), hold.payerAccount(), hold.amount());
    holdsByPosition.put(position, hold);
    return true;
  }

  /** Commits {@code paidAmount}, or rejects if that is null. */
  boolean endHold(int bankId, long position, @Nullable Long paidAmount) {
    Hold hold = holdsByPosition.get(position);
    if (hold == null || hold.payeeAccount() / 10 != bankId) {
      return false;
    }
    long amount = paidAmount == null ? 0 : paidAmount;
    if (paidAmount != null
        && (amount > hold.amount()
            || !isValid(
                SettlementDriver.createLeg(hold.payerAccount(), hold.payeeAccount(), amount)))) {
      return false;
    }
    removeHold(position, amount);
    return true;
  }

  private void removeHold(long position, long paidAmount) {
    Hold hold = Objects.requireNonNull(holdsByPosition.remove(position));
    moveAmount(balances, hold.payerAccount(), hold.payeeAccount(), paidAmount);
    if (isLimited(hold.payerAccount())) {
      totalsByDay.merge(hold.day(), paidAmount - hold.amount(), Long::sum);
    }
  }

  boolean setState(long account, AccountState state) {
    boolean isEmpty =
        getBalance(account) == 0
            && holdsByPosition.values().stream()
                .noneMatch(
                    hold -> hold.payerAccount() == account || hold.payeeAccount() == account);
    if (states.get(account) == AccountState.CLOSED || (state == AccountState.CLOSED && !isEmpty)) {
      return false;
    }
    states.put(account, state);
    return true;
  }

  private boolean isValid(Group.Leg leg) {
    return leg.amount() > 0
        && leg.payerAccount() != leg.payeeAccount()
        && leg.currency().equals(SettlementDriver.getCurrency(leg.payeeAccount()))
        && EnumSet.of(AccountState.OPEN, AccountState.CREDITS_FROZEN)
            .contains(states.getOrDefault(leg.payerAccount(), AccountState.OPEN))
        && EnumSet.of(AccountState.OPEN, AccountState.DEBITS_FROZEN)
            .contains(states.getOrDefault(leg.payeeAccount(), AccountState.OPEN));
  }

  private static boolean isLimited(long account) {
    return account / 10 == LIMITED_BANK_ID && SettlementDriver.getCurrency(account).equals("EUR");
  }

  private static void moveAmount(
      Map<Long, Long> target, long payerAccount, long payeeAccount, long amount) {
    target.merge(payerAccount, -amount, Long::sum);
    target.merge(payeeAccount, amount, Long::sum);
  }
}
