package io.kestrel.cli.file;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import org.jspecify.annotations.Nullable;

/** Tags a file's transfers, and decides whether a recorded transfer is one of its payments. */
final class PaymentMatcher {
  /** What a recorded transfer is to the instruction that has its ID. */
  enum Match {
    OTHER_PAYMENT,
    /** The same payment, from a file with the same IDs. */
    SAME_FILE,
    /** The same payment as far as the ledger shows, from a file with other IDs. */
    OTHER_FILE,
    /** The same transfer, with no {@link FileTag} to compare. */
    UNTAGGED
  }

  private final long fileHash;
  private final @Nullable NamedBatch batch;

  PaymentMatcher(long fileHash, @Nullable NamedBatch batch) {
    this.fileHash = fileHash;
    this.batch = batch;
  }

  Transfer createTransfer(Instruction instruction) {
    return instruction.acceptsTag()
        ? new FileTag(instruction.detailsHash(), fileHash).appendTo(instruction.transfer())
        : instruction.transfer();
  }

  Match matchReceipt(Instruction instruction, TransferReceipt receipt) {
    Transfer recorded = receipt.getTransfer();
    Transfer alias = instruction.alias();
    Transfer expected =
        alias != null && alias.id().equals(recorded.id()) ? alias : instruction.transfer();
    if (recorded.equals(expected)) {
      return InstructionResult.getChainTime(receipt).toEpochMilli() < instruction.earliestMillis()
          ? Match.OTHER_PAYMENT
          : Match.UNTAGGED;
    }
    FileTag tag = FileTag.findTag(recorded, expected);
    if (tag == null || !matchesDetails(instruction, tag.detailsHash())) {
      return Match.OTHER_PAYMENT;
    }
    return tag.fileHash() == fileHash ? Match.SAME_FILE : Match.OTHER_FILE;
  }

  private boolean matchesDetails(Instruction instruction, long recordedHash) {
    return recordedHash == instruction.detailsHash()
        || recordedHash == FileTag.NO_DETAILS
        || instruction.detailsHash() == FileTag.NO_DETAILS
        || (batch != null && batch.hasDetails(recordedHash));
  }
}
