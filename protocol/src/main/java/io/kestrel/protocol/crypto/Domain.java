package io.kestrel.protocol.crypto;

/**
 * The purpose of a hash or signature. Its tag is the first byte of the input, so bytes signed for
 * one purpose are invalid for any other. Tags never change; 0 and 1 belong to the Merkle tree.
 */
public enum Domain {
  GENESIS(0x10),
  CONFIGURATION(0x11),
  BATCH_HEADER(0x12),
  BATCH_PAYLOAD(0x13),
  TRANSFER(0x14),
  TRANSFER_LIST(0x15),
  REQUEST(0x16),
  REQUEST_BUNDLE(0x23),
  BUNDLE_ATTESTATION(0x24),
  GROUP_TERMS(0x51),
  GROUP(0x52),
  GROUP_LEG(0x53),
  COMMAND(0x17),
  RULES_REPORT(0x50),
  PREPARE_VOTE(0x18),
  COMMIT_VOTE(0x19),
  TIMEOUT_VOTE(0x1A),
  COMPLAINT(0x1B),
  CHECKPOINT(0x1C),
  BALANCE_STATEMENT(0x1D),
  BALANCE_LIST(0x43),
  CLOSED_DAY(0x44),
  SETTLEMENT_STATEMENT(0x45),
  IDENTITY_STATEMENT(0x48),
  SNAPSHOT(0x1E),
  SNAPSHOT_CHUNK(0x1F),
  SESSION(0x20),
  STATE_REPORT(0x30),
  SNAPSHOT_MANIFEST(0x31),
  ABSENCE_STATEMENT(0x40),
  CONFIGURATION_STATEMENT(0x41),
  PROGRESS_STATEMENT(0x42),
  ADDITION_STATEMENT(0x32),
  READINESS(0x28),
  OBSERVATION(0x29),
  ID_RUN_MANIFEST(0x60),
  ID_RUN_PART(0x61),
  ID_RUN_STATEMENT(0x62),
  HISTORY_STATEMENT(0x68),
  ARCHIVE_OBJECT_NAME(0x69),
  BALANCE_INDEX_PART(0x6A),
  RECOVERY(0x70),
  RECOVERED_STATE(0x71),
  DIRECTORY_PAGE(0x72),
  CONTACT_PAGE(0x73),
  ENCRYPTION_KEY(0x74),
  MAILBOX_LOGIN(0x75),
  BANK_MESSAGE(0x76),
  MESSAGE_KEY(0x77),
  TLS_BINDING(0x21);

  private final byte tag;

  Domain(int tag) {
    this.tag = (byte) tag;
  }

  public byte getTag() {
    return tag;
  }
}
