package io.kestrel.core.chain;

import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import java.util.function.Function;

/** A record of the write-ahead log. */
public sealed interface LogRecord extends Encodable {
  int VERSION = 1;

  /** The version of a record with a batch. In version 1, its payload was not packed. */
  int PACKED_VERSION = 2;

  int MAX_VOTE_STATE_BYTES = 1 << 20;

  /** The stored tag of a record. */
  enum Type {
    RECEIVED_BATCH,
    PROPOSED_BATCH,
    PROPOSAL_CERTIFICATE,
    VOTE_STATE,
    COMMITTED_CUT
  }

  /** A certified batch of any chain. */
  record ReceivedBatch(CertifiedBatch batch) implements LogRecord {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(PACKED_VERSION).writeEnum(Type.RECEIVED_BATCH).write(batch.certificate());
      PackedBatches.writeBatch(writer, batch.batch());
    }
  }

  /** A batch of the replica's own chain that it stored before voting for it. */
  record ProposedBatch(Batch batch) implements LogRecord {
    @Override
    public void encode(ByteWriter writer) {
      PackedBatches.writeBatch(
          writer.writeByte(PACKED_VERSION).writeEnum(Type.PROPOSED_BATCH), batch);
    }
  }

  /** The certificate of an earlier {@link ProposedBatch}, whose payload is not written again. */
  record ProposalCertificate(Hash headerHash, Certificate certificate) implements LogRecord {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.PROPOSAL_CERTIFICATE);
      writer.write(headerHash).write(certificate);
    }
  }

  /** The agreement engine's state, which replaces every earlier one. Empty if it was lost. */
  record VoteState(byte[] state) implements LogRecord {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.VOTE_STATE).writeBytes(state);
    }
  }

  /** A cut whose commit a snapshot has proved, without the headers that accept it. */
  record CommittedCut(CutId cut) implements LogRecord {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.COMMITTED_CUT).write(cut);
    }
  }

  static LogRecord decode(ByteReader reader) {
    Function<ByteReader, Batch> batchDecoder =
        reader.readVersion("log record", PACKED_VERSION) == VERSION
            ? Batch::decode
            : PackedBatches::readBatch;
    return switch (reader.readEnum(Type.values())) {
      case RECEIVED_BATCH ->
          new ReceivedBatch(
              new CertifiedBatch(Certificate.decode(reader), batchDecoder.apply(reader)));
      case PROPOSED_BATCH -> new ProposedBatch(batchDecoder.apply(reader));
      case PROPOSAL_CERTIFICATE ->
          new ProposalCertificate(Hash.decode(reader), Certificate.decode(reader));
      case VOTE_STATE -> new VoteState(reader.readBytes(MAX_VOTE_STATE_BYTES));
      case COMMITTED_CUT -> new CommittedCut(CutId.decode(reader));
    };
  }
}
