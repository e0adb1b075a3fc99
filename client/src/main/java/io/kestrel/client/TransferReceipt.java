package io.kestrel.client;

import io.kestrel.client.internal.read.RangeReceipt;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.List;
import java.util.UUID;

/** The receipt of a recorded transfer. */
public final class TransferReceipt extends EntryReceipt {
  /** The ledger size after the duplicate entries that lead to this one, or 0. */
  private final long resendEnd;

  public TransferReceipt(RangeReceipt proof, int index) {
    super(proof, index);
    resendEnd = 0;
  }

  /** Copies {@code first} as the answer to a resend whose own entries end at {@code resendEnd}. */
  TransferReceipt(TransferReceipt first, long resendEnd) {
    super(first);
    this.resendEnd = resendEnd;
  }

  /**
   * Returns whether the checkpoint is older than the entry of the resend that this receipt answers.
   * An export then takes a newer one, by which a recovery can tell whether it has kept that entry.
   */
  public boolean predatesResend() {
    return getCheckpoint().size() < resendEnd;
  }

  long getResendEnd() {
    return resendEnd;
  }

  @Override
  public TransferEntry getEntry() {
    return (TransferEntry) super.getEntry();
  }

  /** Returns the bank that submitted the transfer. */
  public int getBankId() {
    return EntryLayout.getBankId(getEntryBytes());
  }

  public Transfer getTransfer() {
    byte[] entry = getEntryBytes();
    return TransferLayout.readTransfer(entry, EntryLayout.getTransferOffset(entry));
  }

  /** Returns OK if the money moved, otherwise why the transfer failed. */
  public ResultCode getResult() {
    byte[] entry = getEntryBytes();
    int transferOffset = EntryLayout.getTransferOffset(entry);
    int resultOffset = transferOffset + TransferLayout.getSize(entry, transferOffset);
    return ResultCode.decode(new ByteReader(entry, resultOffset, 1));
  }

  /** Returns by how much the transfer changed the balance of {@code accountId}. */
  public long getBalanceChange(long accountId) {
    return BalanceChanges.compute(getEntryBytes()).getBalanceChange(accountId);
  }

  /** Returns by how much the transfer changed the held amount of {@code accountId}. */
  public long getHeldChange(long accountId) {
    return BalanceChanges.compute(getEntryBytes()).getHeldChange(accountId);
  }

  /** Returns the IDs of {@code bankId} that this entry was the first to record. */
  public List<UUID> listRecordedIds(int bankId) {
    return EntryKeys.listKeys(getEntryBytes()).stream()
        .filter(key -> key.equals(UetrLinks.createLookupKey(bankId, key.idHigh(), key.idLow())))
        .map(key -> new UUID(key.idHigh(), key.idLow()))
        .toList();
  }
}
