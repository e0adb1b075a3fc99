package io.kestrel.cli.file;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.util.UUID;

/** Tags a file's transfers, and decides whether a recorded transfer is one of its payments. */
final class PaymentMatcher {
  /** What a recorded transfer is to the instruction that has its ID. */
  enum Match {
    OTHER_PAYMENT,
    /** The same payment, from a file with the same IDs. */
    SAME_FILE,
    /** The same payment as far as the ledger shows, from a file with other IDs. */
    OTHER_FILE,
    /** The same transfer from an unknown file, and the instruction has no details. */
    UNTAGGED,
    /** The same transfer, but only one side has details, so it may be another payment. */
    UNVERIFIED
  }

  private final long fileHash;
  private final DetailsClaim claim;

  PaymentMatcher(long fileHash, DetailsClaim claim) {
    this.fileHash = fileHash;
    this.claim = claim;
  }

  Transfer createTransfer(Instruction instruction) {
    return instruction.acceptsTag()
        ? new FileTag(instruction.detailsHash(), fileHash).appendTo(instruction.transfer())
        : instruction.transfer();
  }

  static UUID deriveRowClaimId(Instruction instruction) {
    return TransferIds.deriveId("row", instruction.transfer().id().toString());
  }

  Transfer createRowClaim(Instruction instruction) {
    return new FileTag(instruction.detailsHash(), fileHash)
        .appendTo(BankLedger.createClaim(deriveRowClaimId(instruction), "row"));
  }

  Match matchReceipt(Instruction instruction, TransferReceipt receipt) {
    Transfer recorded = receipt.getTransfer();
    Transfer alias = instruction.alias();
    Transfer expected =
        alias != null && alias.id().equals(recorded.id()) ? alias : instruction.transfer();
    if (recorded.equals(expected)) {
      return matchUntagged(instruction, receipt);
    }
    FileTag tag = FileTag.findTag(recorded, expected);
    if (tag == null) {
      return Match.OTHER_PAYMENT;
    }
    if (tag.detailsHash() == instruction.detailsHash()) {
      return tag.fileHash() == fileHash ? Match.SAME_FILE : Match.OTHER_FILE;
    }
    return tag.detailsHash() == FileTag.NO_DETAILS
            || instruction.detailsHash() == FileTag.NO_DETAILS
        ? Match.UNVERIFIED
        : Match.OTHER_PAYMENT;
  }

  private Match matchUntagged(Instruction instruction, TransferReceipt receipt) {
    if (InstructionResult.getChainTime(receipt).toEpochMilli() < instruction.earliestMillis()) {
      return Match.OTHER_PAYMENT;
    }
    if (!instruction.acceptsTag() && receipt.getPosition() > claim.position()) {
      return claim.isHeld() ? Match.SAME_FILE : Match.OTHER_PAYMENT;
    }
    return instruction.detailsHash() == FileTag.NO_DETAILS ? Match.UNTAGGED : Match.UNVERIFIED;
  }
}
