package io.kestrel.auditor;

import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.CurrencyCodes;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Checks what each return states about its original and about the return before it. An audit reads
 * each entry once, so a temporary file keeps a keyed 64-bit digest of what can be returned of each
 * position. Not thread-safe.
 */
final class ReturnChecker implements AutoCloseable {
  private static final int BUFFERED_DIGEST_COUNT = 8192;
  private static final long NOT_RETURNABLE = 0;

  private final DuplicateFinder keys;
  private final FileChannel file;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFERED_DIGEST_COUNT * Long.BYTES);

  /** The ledger's authors must not be able to search for colliding digests. */
  private final long seed = new SecureRandom().nextLong();

  private long storedCount;
  private @Nullable Finding firstFinding;

  ReturnChecker(Path temporaryDirectory, DuplicateFinder keys) throws IOException {
    this.keys = keys;
    this.file =
        FileChannel.open(
            Files.createTempFile(temporaryDirectory, "kestrel-audit-", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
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
      }
    }
    buffer.putLong(digest);
    if (!buffer.hasRemaining()) {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        file.write(buffer);
      }
      buffer.clear();
      storedCount += BUFFERED_DIGEST_COUNT;
    }
  }

  /** Returns the first return that misstates its original. {@link #keys} finds a wrong total. */
  @Nullable Finding findFirstMismatch() {
    return firstFinding;
  }

  @Override
  public void close() throws IOException {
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
      keys.requireKey(
          createTotalKey(
              action.originalPosition(),
              action.returnIndex() - 1,
              action.previouslyReturnedAmount()),
          position);
    }
    keys.addKey(
        createTotalKey(
            action.originalPosition(), action.returnIndex(), Returns.getReturnedAmount(entry)),
        position);
  }

  /** Returns a key that stands for the total after one return. No key of a ledger has its form. */
  private static TransferKey createTotalKey(
      long originalPosition, int returnIndex, long returnedAmount) {
    return new TransferKey(~(returnIndex + 1), ~originalPosition, returnedAmount);
  }

  private long readDigest(long position) throws IOException {
    if (position >= storedCount) {
      return buffer.getLong((int) (position - storedCount) * Long.BYTES);
    }
    ByteBuffer digest = ByteBuffer.allocate(Long.BYTES);
    while (digest.hasRemaining()) {
      if (file.read(digest, position * Long.BYTES + digest.position()) < 0) {
        throw new EOFException("the temporary file ends before position=" + position);
      }
    }
    return digest.getLong(0);
  }

  private long computeDigest(
      int payeeBankId, long payerAccount, long payeeAccount, long amount, String currency) {
    long digest = TransferKey.computeHash(seed, payeeBankId, payerAccount, payeeAccount);
    return TransferKey.computeHash(digest, amount, CurrencyCodes.parse(currency), seed);
  }
}
