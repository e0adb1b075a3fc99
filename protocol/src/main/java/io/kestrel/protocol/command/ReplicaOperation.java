package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.List;

/** A member's report about itself, which it signs with its identity key. */
public sealed interface ReplicaOperation extends Operation {

  @Override
  default boolean isAllowedIn(Scope scope) {
    return scope instanceof Scope.ReplicaScope;
  }

  /** Appends to the member's keys for future epochs, which are used in order, once each. */
  record RegisterEpochKeys(List<PublicKey> keys) implements ReplicaOperation {

    public RegisterEpochKeys {
      keys = List.copyOf(keys);
      Arguments.requireInRange("keyCount", keys.size(), 1, GenesisVoter.MAX_EPOCH_KEY_COUNT);
    }

    static RegisterEpochKeys decodeFields(ByteReader reader) {
      return new RegisterEpochKeys(
          reader.readList(GenesisVoter.MAX_EPOCH_KEY_COUNT, PublicKey::decode));
    }

    @Override
    public OperationType getType() {
      return OperationType.REGISTER_EPOCH_KEYS;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeList(keys);
    }
  }

  /**
   * Discards the member's registered keys, whose private parts it has lost. A voter gets a new
   * epoch with the first of {@code keys}.
   *
   * @param complete false if it has also lost history
   */
  record ReplaceEpochKeys(List<PublicKey> keys, boolean complete) implements ReplicaOperation {

    public ReplaceEpochKeys {
      keys = List.copyOf(keys);
      Arguments.requireInRange("keyCount", keys.size(), 1, GenesisVoter.MAX_EPOCH_KEY_COUNT);
    }

    static ReplaceEpochKeys decodeFields(ByteReader reader) {
      return new ReplaceEpochKeys(
          reader.readList(GenesisVoter.MAX_EPOCH_KEY_COUNT, PublicKey::decode),
          reader.readBoolean());
    }

    @Override
    public OperationType getType() {
      return OperationType.REPLACE_EPOCH_KEYS;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeList(keys).writeBoolean(complete);
    }
  }

  /** A learner follows the live chains and can vote. It must have registered an epoch key. */
  record ReportReady() implements ReplicaOperation {

    @Override
    public OperationType getType() {
      return OperationType.REPORT_READY;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** A voter that is not complete can check every transfer ID. */
  record ReportIdsKnown() implements ReplicaOperation {
    @Override
    public OperationType getType() {
      return OperationType.REPORT_IDS_KNOWN;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** The member knows every transfer ID, and stores all the history that its region requires. */
  record ReportComplete() implements ReplicaOperation {

    @Override
    public OperationType getType() {
      return OperationType.REPORT_COMPLETE;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** Records ID runs that f + 1 voters of the member's cluster have signed in its current epoch. */
  record CertifyIdRuns(IdRunStatement statement, SignatureSet signatures)
      implements ReplicaOperation {
    static CertifyIdRuns decodeFields(ByteReader reader) {
      return new CertifyIdRuns(IdRunStatement.decode(reader), SignatureSet.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.CERTIFY_ID_RUNS;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(statement).write(signatures);
    }
  }

  /** Records that the member's region holds a range, as f + 1 of its voters have signed. */
  record CertifyHistory(HistoryStatement statement, SignatureSet signatures)
      implements ReplicaOperation {
    static CertifyHistory decodeFields(ByteReader reader) {
      return new CertifyHistory(HistoryStatement.decode(reader), SignatureSet.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.CERTIFY_HISTORY;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(statement).write(signatures);
    }
  }

  /** A retiring member has erased its last epoch key, and needs no further service. */
  record ReportKeysErased() implements ReplicaOperation {

    @Override
    public OperationType getType() {
      return OperationType.REPORT_KEYS_ERASED;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }
}
