package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of a batch. They execute in this order: requests, commands, next configuration.
 * Complaints and restart nonces concern the chain alone, and never become ledger entries.
 *
 * @param commands encoded commands of operators and replicas, which execution validates
 * @param nextConfiguration present only in the last batch of an epoch
 * @param importHashes the hash of each imported header; empty if an imported cut lists the new ones
 * @param readinessProofs what allows {@code nextConfiguration} to take effect; voters check them
 * @param startsTermHistory makes snapshots list the ended terms under rules version 1 too. No batch
 *     of release 0.1.0 has it, so all upgraded replicas start that list at the same cut.
 * @param isReadBarrier whether a read awaits the batch, so that it is ordered as promptly as one
 *     with ledger records; never together with {@code startsTermHistory}
 * @param maxStateBytes execution drops a command that would take the state beyond this size; {@link
 *     #NO_STATE_LIMIT} before rules version 5, and without a command that grows the state
 */
public record Payload(
    List<MarkedRequest> requests,
    List<EncodedCommand> commands,
    List<Complaint> complaints,
    List<RestartNonce> nonces,
    @Nullable Configuration nextConfiguration,
    List<Hash> importHashes,
    List<ReadinessProof> readinessProofs,
    boolean startsTermHistory,
    boolean isReadBarrier,
    long maxStateBytes)
    implements Encodable {
  public static final int VERSION = 1;

  /** Adds the readiness proofs. A payload without any has version 1, so each has one encoding. */
  public static final int VERSION_WITH_PROOFS = 2;

  /** Has the fields of version 2, and stands for {@code startsTermHistory}. */
  private static final int VERSION_STARTING_TERM_HISTORY = 3;

  /** Has the fields of version 2, and stands for {@code isReadBarrier}. */
  private static final int VERSION_READ_BARRIER = 4;

  /** Has {@code maxStateBytes}, and then a payload of an earlier version. */
  private static final int VERSION_WITH_STATE_LIMIT = 5;

  public static final long NO_STATE_LIMIT = Long.MAX_VALUE;
  public static final int MAX_SIZE_BYTES = 4 << 20;
  public static final int MAX_REQUEST_COUNT = 16_384;
  public static final int MAX_COMMAND_COUNT = 8;
  public static final Payload EMPTY = new Payload(List.of(), List.of(), List.of(), List.of(), null);

  public Payload {
    if (startsTermHistory && isReadBarrier) {
      throw new IllegalArgumentException(
          "startsTermHistory=true and isReadBarrier=true, expected at most one");
    }
  }

  /** Creates the payload of a batch that is not a cut. */
  public Payload(
      List<MarkedRequest> requests,
      List<EncodedCommand> commands,
      List<Complaint> complaints,
      List<RestartNonce> nonces,
      @Nullable Configuration nextConfiguration) {
    this(requests, commands, complaints, nonces, nextConfiguration, List.of());
  }

  /** Creates a payload without readiness proofs. */
  public Payload(
      List<MarkedRequest> requests,
      List<EncodedCommand> commands,
      List<Complaint> complaints,
      List<RestartNonce> nonces,
      @Nullable Configuration nextConfiguration,
      List<Hash> importHashes) {
    this(requests, commands, complaints, nonces, nextConfiguration, importHashes, List.of());
  }

  /** Creates a payload without flags. */
  public Payload(
      List<MarkedRequest> requests,
      List<EncodedCommand> commands,
      List<Complaint> complaints,
      List<RestartNonce> nonces,
      @Nullable Configuration nextConfiguration,
      List<Hash> importHashes,
      List<ReadinessProof> readinessProofs) {
    this(
        requests,
        commands,
        complaints,
        nonces,
        nextConfiguration,
        importHashes,
        readinessProofs,
        /* startsTermHistory= */ false,
        /* isReadBarrier= */ false);
  }

  /** Creates a payload without a limit on the state. */
  public Payload(
      List<MarkedRequest> requests,
      List<EncodedCommand> commands,
      List<Complaint> complaints,
      List<RestartNonce> nonces,
      @Nullable Configuration nextConfiguration,
      List<Hash> importHashes,
      List<ReadinessProof> readinessProofs,
      boolean startsTermHistory,
      boolean isReadBarrier) {
    this(
        requests,
        commands,
        complaints,
        nonces,
        nextConfiguration,
        importHashes,
        readinessProofs,
        startsTermHistory,
        isReadBarrier,
        NO_STATE_LIMIT);
  }

  public static Payload decode(ByteReader reader) {
    int version = reader.readVersion("payload", VERSION_WITH_STATE_LIMIT);
    long maxStateBytes = NO_STATE_LIMIT;
    if (version == VERSION_WITH_STATE_LIMIT) {
      maxStateBytes = reader.readNonNegativeLong("maxStateBytes");
      if (maxStateBytes == NO_STATE_LIMIT) {
        throw new DecodeException(
            "payload of version=5 has maxStateBytes=%d, expected less".formatted(maxStateBytes));
      }
      version = reader.readVersion("payload", VERSION_READ_BARRIER);
    }
    return new Payload(
        reader.readList(MAX_REQUEST_COUNT, MarkedRequest::decode),
        reader.readList(MAX_COMMAND_COUNT, EncodedCommand::decode),
        reader.readList(Configuration.MAX_VOTER_COUNT, Complaint::decode),
        reader.readList(Configuration.MAX_VOTER_COUNT, RestartNonce::decode),
        reader.readOptional(Configuration::decode),
        reader.readList(ChainHeights.MAX_CLUSTER_COUNT, Hash::decode),
        version == VERSION ? List.of() : decodeProofs(reader, version),
        version == VERSION_STARTING_TERM_HISTORY,
        version == VERSION_READ_BARRIER,
        maxStateBytes);
  }

  private static List<ReadinessProof> decodeProofs(ByteReader reader, int version) {
    List<ReadinessProof> proofs = ReadinessProof.decodeList(reader);
    if (proofs.isEmpty() && version == VERSION_WITH_PROOFS) {
      throw new DecodeException("payload of version=2 has no readiness proof, expected at least 1");
    }
    return proofs;
  }

  /** Returns whether executing this payload can add a ledger entry. */
  public boolean hasLedgerRecords() {
    return !requests.isEmpty() || !commands.isEmpty() || nextConfiguration != null;
  }

  @Override
  public void encode(ByteWriter writer) {
    if (maxStateBytes != NO_STATE_LIMIT) {
      writer.writeByte(VERSION_WITH_STATE_LIMIT).writeLong(maxStateBytes);
    }
    writer.writeByte(getVersion());
    writer.writeList(requests).writeList(commands);
    writer.writeList(complaints).writeList(nonces).writeOptional(nextConfiguration);
    writer.writeList(importHashes);
    if (getVersion() != VERSION) {
      writer.writeList(readinessProofs);
    }
  }

  private int getVersion() {
    if (startsTermHistory) {
      return VERSION_STARTING_TERM_HISTORY;
    }
    if (isReadBarrier) {
      return VERSION_READ_BARRIER;
    }
    return readinessProofs.isEmpty() ? VERSION : VERSION_WITH_PROOFS;
  }

  public Payload withRequests(List<MarkedRequest> newRequests) {
    return new Payload(
        newRequests,
        commands,
        complaints,
        nonces,
        nextConfiguration,
        importHashes,
        readinessProofs,
        startsTermHistory,
        isReadBarrier,
        maxStateBytes);
  }
}
