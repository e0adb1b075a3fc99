package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Tags a file's transfers, and decides whether a recorded transfer is one of its payments. */
final class PaymentMatcher {
  /** What a recorded transfer is to the instruction that has its ID. */
  enum Match {
    OTHER_PAYMENT,
    /** The same payment, from a file with the same IDs. */
    SAME_FILE,
    /** The same payment as far as the ledger shows, from a file with other IDs or fractions. */
    OTHER_FILE,
    /** The same transfer from an unknown file, and the instruction has no details. */
    UNTAGGED,
    /** The same transfer, but only one side has details, so it may be another payment. */
    UNVERIFIED;

    boolean hasEqualDetails() {
      return this == SAME_FILE || this == OTHER_FILE;
    }
  }

  private final long fileHash;

  PaymentMatcher(long fileHash) {
    this.fileHash = fileHash;
  }

  private FileTag createTag(Instruction instruction) {
    RowDetails details = instruction.details();
    return new FileTag(details.hash(), FileTag.addHashes(fileHash, details.fractionsHash()));
  }

  Transfer createTransfer(Instruction instruction) {
    return instruction.acceptsTag()
        ? createTag(instruction).appendTo(instruction.transfer())
        : instruction.transfer();
  }

  static UUID deriveRowClaimId(UUID paymentId) {
    return TransferIds.deriveId("row", paymentId.toString());
  }

  Transfer createRowClaim(Instruction instruction) {
    return createTag(instruction)
        .appendTo(BankLedger.createClaim(deriveRowClaimId(instruction.transfer().id()), "row"));
  }

  static boolean isRowClaim(Transfer recorded) {
    return FileTag.findTag(recorded, BankLedger.createClaim(recorded.id(), "row")) != null;
  }

  /** Returns the tag of a payment with a {@code ledger_reference}. A later claim is not its own. */
  static @Nullable FileTag findClaimedTag(
      TransferReceipt payment, @Nullable TransferReceipt rowClaim) {
    return rowClaim != null && rowClaim.getPosition() < payment.getPosition()
        ? FileTag.parseTag(rowClaim.getTransfer())
        : null;
  }

  /** Compares a payment, whose tag is {@code claimedTag} if its reference has none. */
  Match matchReceipt(
      Instruction instruction, TransferReceipt receipt, @Nullable FileTag claimedTag) {
    Transfer recorded = receipt.getTransfer();
    Transfer expected = instruction.createTransferWithId(recorded.id());
    if (recorded.equals(expected)) {
      return claimedTag == null
          ? matchUntagged(instruction, receipt)
          : matchTag(instruction, claimedTag);
    }
    FileTag tag = FileTag.findTag(recorded, expected);
    return tag == null ? Match.OTHER_PAYMENT : matchTag(instruction, tag);
  }

  Match matchTag(Instruction instruction, FileTag tag) {
    FileTag expected = createTag(instruction);
    if (tag.detailsHash() == expected.detailsHash()
        || tag.detailsHash() == instruction.details().legacyHash()) {
      return matchFile(instruction, tag);
    }
    return tag.detailsHash() == FileTag.NO_DETAILS || expected.detailsHash() == FileTag.NO_DETAILS
        ? Match.UNVERIFIED
        : Match.OTHER_PAYMENT;
  }

  /** Compares a tag whose details are the instruction's. Version 0.2.0 hashed no fractions. */
  Match matchFile(Instruction instruction, FileTag tag) {
    return tag.fileHash() == createTag(instruction).fileHash() || tag.fileHash() == fileHash
        ? Match.SAME_FILE
        : Match.OTHER_FILE;
  }

  private static Match matchUntagged(Instruction instruction, TransferReceipt receipt) {
    if (InstructionResult.getChainTime(receipt).toEpochMilli() < instruction.earliestMillis()) {
      return Match.OTHER_PAYMENT;
    }
    return instruction.details().hash() == FileTag.NO_DETAILS ? Match.UNTAGGED : Match.UNVERIFIED;
  }
}
