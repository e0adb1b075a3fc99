package io.kestrel.testkit.byzantine;

import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes fields of a batch, and keeps the header's hashes consistent with the payload. */
final class BatchEditor {
  final List<MarkedRequest> requests;
  final List<Complaint> complaints;
  final List<RestartNonce> nonces;
  final List<Hash> importHashes;
  final List<ReadinessProof> readinessProofs;
  @Nullable Configuration nextConfiguration;
  boolean startsTermHistory;
  private final boolean isReadBarrier;
  long height;
  Hash parentHash;
  long timestampMillis;
  ChainHeights imports;
  MergeFields merge;
  final List<EncodedCommand> commands;
  private final BatchHeader original;

  BatchEditor(Batch batch) {
    Payload payload = batch.decodePayload();
    requests = new ArrayList<>(payload.requests());
    commands = new ArrayList<>(payload.commands());
    complaints = new ArrayList<>(payload.complaints());
    nonces = new ArrayList<>(payload.nonces());
    importHashes = new ArrayList<>(payload.importHashes());
    nextConfiguration = payload.nextConfiguration();
    readinessProofs = new ArrayList<>(payload.readinessProofs());
    startsTermHistory = payload.startsTermHistory();
    isReadBarrier = payload.isReadBarrier();
    original = batch.getHeader();
    height = original.height();
    parentHash = original.parentHash();
    timestampMillis = original.timestampMillis();
    imports = original.imports();
    merge = original.merge();
  }

  Batch createBatch() {
    return Batch.create(
        new Payload(
                requests,
                commands,
                complaints,
                nonces,
                nextConfiguration,
                importHashes,
                readinessProofs,
                startsTermHistory,
                isReadBarrier)
            .toBytes(),
        payloadHash ->
            new BatchHeader(
                original.networkId(),
                original.clusterId(),
                original.epoch(),
                original.configurationHash(),
                height,
                parentHash,
                timestampMillis,
                payloadHash,
                nextConfiguration == null ? null : nextConfiguration.computeHash(),
                imports,
                merge));
  }
}
