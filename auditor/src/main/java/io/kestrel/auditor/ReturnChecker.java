package io.kestrel.auditor;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.CurrencyCodes;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Checks what each return states about its original and about the return before it. An audit reads
 * each entry once, so a file keeps a keyed 64-bit digest of what can be returned of each position,
 * or of a return's total. Not thread-safe.
 */
final class ReturnChecker implements AutoCloseable {
  /** The digests of one frame. It divides the range of an ID run. */
  private static final int BUFFERED_DIGEST_COUNT = 512;

  private static final long NOT_RETURNABLE = 0;

  private final DuplicateFinder keys;
  private final AuditedKeys auditedKeys;
  private final AuditDirectory directory;
  private final DiskFile file;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFERED_DIGEST_COUNT * Long.BYTES);

  /** The ledger's authors must not be able to search for colliding digests. */
  private final long seed;

  private long storedCount;
  private @Nullable Finding firstFinding;

  /** Continues at the indexed size of {@code state}. */
  ReturnChecker(
      AuditDirectory directory, AuditState state, DuplicateFinder keys, AuditedKeys auditedKeys) {
    this.keys = keys;
    this.auditedKeys = auditedKeys;
    this.directory = directory;
    seed = state.digestSeed();
    storedCount = state.getIndexedSize();
    file = directory.getFiles().openForWriting("digests");
  }

  /** Adds the entry at {@code position}. Every position must be added, in order. */
  void addEntry(long position, Entry entry) throws IOException {
    long digest = NOT_RETURNABLE;
    if (entry instanceof TransferEntry recorded) {
      Transfer transfer = recorded.transfer();
      int payeeBankId = recorded.getPayeeBankId();
      if (Returns.isReturnable(recorded, payeeBankId)) {
        digest =
            computeDigest(
                payeeBankId,
                transfer.payerAccount(),
                transfer.payeeAccount(),
                transfer.amount(),
                transfer.currency());
      } else if (transfer.action() instanceof Action.Return action
          && recorded.result() != ResultCode.RETURN_CONFLICT) {
        checkReturn(position, recorded, action);
        TransferKey totalKey =
            createTotalKey(
                action.originalPosition(),
                action.returnIndex(),
                Returns.getReturnedAmount(recorded));
        keys.addKey(totalKey, position);
        digest = computeDigest(totalKey);
      }
    }
    buffer.putLong(digest);
    if (!buffer.hasRemaining()) {
      file.write(
          getFrameOffset(storedCount),
          Frames.encode(storedCount + seed, writer -> writer.writeRaw(buffer.array())));
      buffer.clear();
      storedCount += BUFFERED_DIGEST_COUNT;
    }
  }

  /** Returns the first return that misstates its original. {@link #keys} finds a wrong total. */
  @Nullable Finding findFirstMismatch() {
    return firstFinding;
  }

  void syncDigests() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  private void checkReturn(long position, TransferEntry entry, Action.Return action)
      throws IOException {
    Transfer transfer = entry.transfer();
    long statedDigest =
        computeDigest(
            entry.bankId(),
            transfer.payeeAccount(),
            transfer.payerAccount(),
            action.originalAmount(),
            transfer.currency());
    if (firstFinding == null
        && (action.originalPosition() >= position
            || readDigest(action.originalPosition()) != statedDigest)) {
      firstFinding =
          new Finding(
              position,
              "the return does not reverse a settled transfer to its bank at position="
                  + action.originalPosition());
    }
    if (action.returnIndex() > 0 || action.previouslyReturnedAmount() > 0) {
      TransferKey totalKey =
          createTotalKey(
              action.originalPosition(),
              action.returnIndex() - 1,
              action.previouslyReturnedAmount());
      TransferKey previousKey = Returns.findPreviousKey(entry.bankId(), transfer);
      long auditedPosition = previousKey == null ? -1 : auditedKeys.findPosition(previousKey);
      if (auditedPosition < 0 || readDigest(auditedPosition) != computeDigest(totalKey)) {
        keys.requireKey(totalKey, position);
      }
    }
  }

  /** Returns a key that stands for the total after one return. No key of a ledger has its form. */
  private static TransferKey createTotalKey(
      long originalPosition, int returnIndex, long returnedAmount) {
    return new TransferKey(~(returnIndex + 1), ~originalPosition, returnedAmount);
  }

  private long readDigest(long position) {
    if (position >= storedCount) {
      return buffer.getLong((int) (position - storedCount) * Long.BYTES);
    }
    int index = (int) (position % BUFFERED_DIGEST_COUNT);
    ByteReader digests =
        Frames.read(file, getFrameOffset(position), buffer.capacity(), position - index + seed);
    if (digests == null) {
      throw directory.createDamageFailure(
          "the digest of position=%d fails its checksum".formatted(position));
    }
    digests.skip(index * Long.BYTES);
    return digests.readLong();
  }

  private long getFrameOffset(long position) {
    return position / BUFFERED_DIGEST_COUNT * (Frames.HEADER_BYTES + buffer.capacity());
  }

  private long computeDigest(TransferKey totalKey) {
    return TransferKey.computeHash(~seed, totalKey.bankId(), totalKey.idHigh(), totalKey.idLow());
  }

  private long computeDigest(
      int payeeBankId, long payerAccount, long payeeAccount, long amount, String currency) {
    long digest = TransferKey.computeHash(seed, payeeBankId, payerAccount, payeeAccount);
    return TransferKey.computeHash(digest, amount, CurrencyCodes.parse(currency), seed);
  }
}
