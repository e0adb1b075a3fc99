package io.kestrel.testkit.baseline;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A batch's log record and its entries. Signatures and links are random, since no store reads them.
 */
record SampleBatch(
    byte[] logRecord, int payloadOffset, List<MarkedRequest> requests, List<byte[]> entries) {
  private static final long TIMESTAMP_MILLIS = 1_800_000_000_000L;
  private static final int BANK_COUNT = 500;
  private static final int MAX_REFERENCE_BYTES = 35;
  private static final double REQUEST_END_PROBABILITY = 1 / 2.7;
  private static final double DUPLICATE_PROBABILITY = 0.01;

  static SampleBatch create(
      int clusterId, int quorumSize, int transferCount, RandomGenerator random) {
    List<MarkedRequest> requests = new ArrayList<>();
    for (int remaining = transferCount; remaining > 0; ) {
      int count = 1;
      while (count < remaining && random.nextDouble() > REQUEST_END_PROBABILITY) {
        count++;
      }
      requests.add(createRequest(clusterId, count, random));
      remaining -= count;
    }
    byte[] payload = new Payload(requests, List.of(), List.of(), List.of(), null).toBytes();
    Batch batch =
        Batch.create(
            payload,
            hash ->
                new BatchHeader(
                    Hash.ZERO,
                    clusterId,
                    0,
                    Hash.ZERO,
                    1,
                    Hash.ZERO,
                    TIMESTAMP_MILLIS,
                    hash,
                    null,
                    ChainHeights.EMPTY,
                    MergeFields.INITIAL));
    SignatureSet signatures =
        new SignatureSet(
            IntStream.range(0, quorumSize)
                .mapToObj(index -> new VoterSignature(index, createSignature(random)))
                .toList());
    // Not packed as in a LogRecord, since the write-once store reads transfers in place.
    byte[] record = new CertifiedBatch(new Certificate(0, signatures), batch).toBytes();
    List<byte[]> entries = new ArrayList<>();
    requests.forEach(
        request -> addEntries(entries, EntryOrigin.fromHeader(batch.getHeader()), request, random));
    return new SampleBatch(
        record, record.length - payload.length, batch.decodePayload().requests(), entries);
  }

  /** Appends the record and the entries, and returns the record's address. */
  long appendTo(WriteAheadLog log, EntryStore store) {
    long address = log.append(writer -> writer.writeRaw(logRecord));
    if (store instanceof WriteOnceEntryStore writeOnce) {
      writeOnce.expectRequests(address, payloadOffset, requests);
    }
    entries.forEach(entry -> store.append(entry, 0, entry.length));
    return address;
  }

  private static MarkedRequest createRequest(
      int clusterId, int transferCount, RandomGenerator random) {
    List<Transfer> transfers =
        Stream.generate(
                () ->
                    new Transfer(
                        new UUID(random.nextLong(), random.nextLong()),
                        1,
                        2,
                        random.nextInt(1, 100_000),
                        "EUR",
                        new byte[random.nextInt(MAX_REFERENCE_BYTES + 1)]))
            .limit(transferCount)
            .toList();
    BitSet duplicates = new BitSet();
    IntStream.range(1, transferCount)
        .filter(_ -> random.nextDouble() < DUPLICATE_PROBABILITY)
        .forEach(duplicates::set);
    return new MarkedRequest(
        Request.create(
            new RequestHeader(
                clusterId, random.nextInt(BANK_COUNT), 0, TIMESTAMP_MILLIS, transferCount),
            transfers,
            _ -> createSignature(random)),
        duplicates);
  }

  private static void addEntries(
      List<byte[]> entries, EntryOrigin origin, MarkedRequest marked, RandomGenerator random) {
    Request request = marked.request();
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (!marked.duplicates().get(index)) {
        ByteWriter entry = new ByteWriter();
        EntryLayout.writeTransferPrefix(entry, origin, request.getHeader().bankId());
        entry.write(
            TransferLayout.readTransfer(request.getBuffer(), request.getTransferOffset(index)));
        entry.write(ResultCode.OK);
        long distance = random.nextInt(1, 4000);
        new TransferLinks(distance, distance, distance, distance, random.nextInt(BANK_COUNT))
            .encode(entry);
        if (index > 0) {
          entry.writeByte(RequestSignature.ABSENT);
        } else {
          RequestSignature.encode(entry, marked);
        }
        entries.add(entry.toByteArray());
      }
    }
  }

  private static Signature createSignature(RandomGenerator random) {
    byte[] bytes = new byte[Signature.SIZE];
    random.nextBytes(bytes);
    return Signature.decode(new ByteReader(bytes));
  }
}
