package io.kestrel.core.api;

import io.kestrel.core.ledger.Account;
import io.kestrel.core.ledger.Ledger;
import io.kestrel.core.store.EntryStore;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetBalance;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.ConfigurationStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import io.kestrel.protocol.transfer.Transfer;
import java.util.function.Consumer;

/** The reads that this replica answers with its own signature: balances and confirmations. */
final class StatementReads {
  /** How many of an account's entries a balance read may undo to reach the requested size. */
  static final int MAX_UNDO_COUNT = 8_192;

  /**
   * How many of those may be on disk, where each costs a block read. Otherwise a client that lags
   * would ask for ever older sizes, whose cost would make it lag more.
   */
  static final int MAX_DISK_UNDO_COUNT = 128;

  private record PastBalance(long balance, long lastPosition) {}

  private final ExecutedState state;
  private final Ledger ledger;
  private final EntryStore store;
  private final StatementSigner signer;
  private final ReadSteps steps;

  StatementReads(
      ExecutedState state,
      Ledger ledger,
      EntryStore store,
      StatementSigner signer,
      ReadSteps steps) {
    this.state = state;
    this.ledger = ledger;
    this.store = store;
    this.signer = signer;
    this.steps = steps;
  }

  void confirmConfiguration(Call call, Permissions permissions) {
    steps.admitRead(permissions.requireAny(call));
    Hash nonce =
        Call.decodeField(
            "nonce", call.getFrame().getConfirmConfiguration().getNonce(), Hash::decode);
    replySigned(call, new ConfigurationStatement(state.getClusterId(), state.getEpoch(), nonce));
  }

  void getBalance(Call call, Permissions permissions) {
    GetBalance read = call.getFrame().getGetBalance();
    long size = Call.requireNonNegative("ledger_size", read.getLedgerSize());
    steps.awaitExecution(call, size, 0, () -> readBalance(call, permissions, read));
  }

  private void readBalance(Call call, Permissions permissions, GetBalance read) {
    Account account = LedgerLookups.requireAccount(ledger, read.getAccountId());
    steps.admitRead(permissions.requireBankReader(account.bankId()));
    long size = read.getLedgerSize();
    Consumer<PastBalance> reply =
        past ->
            replySigned(
                call,
                new BalanceStatement(
                    state.getClusterId(),
                    state.getEpoch(),
                    size,
                    account.number(),
                    account.currency(),
                    past.balance(),
                    past.lastPosition()));
    if (account.lastPosition() < size) {
      reply.accept(new PastBalance(account.balance(), account.lastPosition()));
    } else {
      steps.runOnWorker(call, () -> undoEntries(account, size), reply);
    }
  }

  /** Follows the account's links back to {@code size}, reversing each settled transfer. */
  private PastBalance undoEntries(Account account, long size) {
    long balance = account.balance();
    long position = account.lastPosition();
    long firstRecentPosition = store.getSize() - EntryStore.RECENT_ENTRY_COUNT;
    int diskUndoCount = 0;
    for (int undoCount = 0; position >= size; undoCount++) {
      diskUndoCount += position < firstRecentPosition ? 1 : 0;
      if (undoCount == MAX_UNDO_COUNT || diskUndoCount > MAX_DISK_UNDO_COUNT) {
        throw new CallException(
            ErrorCode.SIZE_TOO_OLD,
            "account=%d has over %d entries after ledger_size=%d; ask at a newer checkpoint"
                .formatted(account.number(), undoCount, size));
      }
      TransferEntry entry = (TransferEntry) Entry.fromBytes(ProofPage.readEntry(store, position));
      if (entry.result() == ResultCode.OK) {
        Transfer transfer = entry.transfer();
        balance +=
            transfer.payerAccount() == account.number() ? transfer.amount() : -transfer.amount();
      }
      position = entry.getPreviousInStatement(position, account.number());
    }
    return new PastBalance(balance, position);
  }

  void replySigned(Call call, Statement statement) {
    SignedStatement<Statement> signed = signer.trySign(state.requireConfiguration(), statement);
    if (signed == null) {
      throw new CallException(
          ErrorCode.NOT_A_VOTER,
          "this replica holds no signing key of epoch=%d; use a voter"
              .formatted(statement.epoch()));
    }
    call.reply(ServerFrame.newBuilder().setStatement(FrameBytes.encode(signed)));
  }
}
