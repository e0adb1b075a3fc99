package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.checkpoint.StatementSigner;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.Account;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetBalance;
import io.kestrel.protocol.api.GetBalances;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.ConfigurationStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import io.kestrel.protocol.transfer.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The reads that this replica answers with its own signature: balances and confirmations. */
public final class StatementReads {
  private record PastBalance(Account account, long balance, long heldAmount, long lastPosition) {}

  private final ExecutedState state;
  private final EntryStore store;
  private final BalanceIndexer indexer;
  private final BalanceIndex index;
  private final StatementSigner signer;
  private final ReadSteps steps;

  public StatementReads(
      ExecutedState state,
      EntryStore store,
      BalanceIndexer indexer,
      StatementSigner signer,
      ReadSteps steps) {
    this.state = state;
    this.store = store;
    this.indexer = indexer;
    this.index = indexer.getIndex();
    this.signer = signer;
    this.steps = steps;
  }

  public void confirmConfiguration(Call call, Permissions permissions) {
    permissions.requireAuthenticated();
    Hash nonce =
        Call.decodeField(
            "nonce", call.getFrame().getConfirmConfiguration().getNonce(), Hash::decode);
    replySigned(call, new ConfigurationStatement(state.getClusterId(), state.getEpoch(), nonce));
  }

  public void getBalance(Call call, Permissions permissions) {
    GetBalance read = call.getFrame().getGetBalance();
    long size = Call.requireNonNegative("ledger_size", read.getLedgerSize());
    steps.awaitExecution(
        call,
        size,
        0,
        () ->
            steps.queryAccount(
                call,
                read.getAccountId(),
                permissions,
                account -> readBalance(call, account, size)));
  }

  private void readBalance(Call call, Account account, long size) {
    computeBalances(
        call,
        List.of(account),
        size,
        balances -> {
          if (balances.isEmpty()) {
            throw indexer.reportUnindexedRead(size);
          }
          replySigned(call, balances.getFirst());
        });
  }

  public void getBalances(Call call, Permissions permissions) {
    GetBalances read = call.getFrame().getGetBalances();
    long size = Call.requireNonNegative("ledger_size", read.getLedgerSize());
    if (read.getAccountIdsCount() > BalanceList.MAX_BALANCE_COUNT) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "account_ids has %d IDs, expected at most %d"
              .formatted(read.getAccountIdsCount(), BalanceList.MAX_BALANCE_COUNT));
    }
    steps.awaitExecution(
        call,
        size,
        0,
        () ->
            steps.queryAccounts(
                call,
                read.getAccountIdsList(),
                accounts ->
                    computeBalances(
                        call,
                        listAdmittedAccounts(accounts, permissions),
                        size,
                        balances ->
                            replySigned(
                                call,
                                new BalanceList(
                                    state.getClusterId(), state.getEpoch(), balances)))));
  }

  private static List<Account> listAdmittedAccounts(
      List<Account> accounts, Permissions permissions) {
    List<Account> admitted = new ArrayList<>();
    for (Account account : accounts) {
      Principal reader = permissions.findBankReader(account.bankId());
      if (reader != null && reader.ownReads.tryCountListedBalance()) {
        admitted.add(account);
      }
    }
    return admitted;
  }

  /** Computes the balances at {@code size}, but those whose entries exceed the call's limits. */
  private void computeBalances(
      Call call, List<Account> accounts, long size, Consumer<List<BalanceStatement>> onComputed) {
    Supplier<List<PastBalance>> undo =
        () -> {
          // A client with a list is busy, and a newer checkpoint serves it better than the disk.
          UndoBudget budget =
              new UndoBudget(store.getSize(), /* readsDisk= */ accounts.size() == 1);
          return accounts.stream()
              .flatMap(account -> undoEntries(account, size, budget).stream())
              .toList();
        };
    Consumer<List<PastBalance>> reply =
        balances ->
            onComputed.accept(balances.stream().map(past -> createStatement(past, size)).toList());
    if (accounts.stream().allMatch(account -> account.lastPosition() < size)) {
      reply.accept(undo.get());
    } else {
      steps.runOnWorker(call, undo, reply);
    }
  }

  private BalanceStatement createStatement(PastBalance past, long size) {
    return new BalanceStatement(
        state.getClusterId(),
        state.getEpoch(),
        Math.max(size, past.lastPosition() + 1),
        past.account().number(),
        past.account().currency(),
        past.balance(),
        past.lastPosition(),
        past.heldAmount());
  }

  /**
   * Follows the account's links back to {@code size}, from the next sample or else from its last
   * entry, and reverses each entry's changes. A group that begins below {@code size} counts whole.
   */
  private Optional<PastBalance> undoEntries(Account account, long size, UndoBudget budget) {
    BalanceIndex.Sample sample =
        budget.allowsDiskReads() && size <= account.lastPosition() && size < index.getIndexedSize()
            ? index.findSample(account.number(), size)
            : null;
    long balance = sample == null ? account.balance() : sample.balance();
    long heldAmount = sample == null ? account.heldAmount() : sample.heldAmount();
    long position = sample == null ? account.lastPosition() : sample.position();
    while (position >= size) {
      if (!budget.tryCountEntry(position)) {
        return Optional.empty();
      }
      TransferEntry entry = (TransferEntry) Entry.fromBytes(ProofPage.readEntry(store, position));
      if (entry.transfer().action() instanceof Action.Leg leg
          && entry.getEffectivePosition(position) < size) {
        if (sample != null && position == sample.position()) {
          // The account may have further legs after the sample.
          return undoEntries(account, position + leg.legCount() - leg.legIndex(), budget);
        }
        break;
      }
      BalanceChanges changes = entry.getBalanceChanges();
      balance -= changes.getBalanceChange(account.number());
      heldAmount -= changes.getHeldChange(account.number());
      position = entry.getPreviousInStatement(position, account.number());
    }
    return Optional.of(new PastBalance(account, balance, heldAmount, position));
  }

  /** Encodes and signs on a worker, in the turn of the call's quota. */
  void replySigned(Call call, Statement statement) {
    steps.runOnWorker(call, createAnswerTask(statement), answer -> call.reply(answer.toBuilder()));
  }

  private Supplier<ServerFrame> createAnswerTask(Statement statement) {
    Supplier<SignedStatement<Statement>> signed =
        signer.createSigningTask(state.requireConfiguration(), statement);
    if (signed == null) {
      throw new CallException(
          ErrorCode.NOT_A_VOTER,
          "this replica holds no signing key of epoch=%d; use a voter"
              .formatted(statement.epoch()));
    }
    return () -> ServerFrame.newBuilder().setStatement(FrameBytes.encode(signed.get())).build();
  }
}
