package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.FormatExamples.Example;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;

/** The extended transfers whose bytes docs/format-vectors.txt pins. Their signatures are zeros. */
final class TransferExamples {
  private static final long TIME_MILLIS = 1_800_000_000_000L;
  private static final EntryOrigin ORIGIN = new EntryOrigin(0, 0, TIME_MILLIS);
  private static final Signature SIGNATURE = Signature.fromBytes(new byte[Signature.SIZE]);
  private static final Transfer PLAIN = FormatExamples.createTransfer(1);
  private static final UUID OTHER_ID = FormatExamples.createTransfer(2).id();
  private static final ReservationRef RESERVATION = new ReservationRef(9, OTHER_ID, 1250);
  private static final RequestHeader HEADER =
      new RequestHeader(0, 7, 0, TIME_MILLIS, 1, new Generations(3, 4));
  private static final Group GROUP =
      new Group(
          TIME_MILLIS,
          List.of(new Group.Leg(100, 200, 1250, "EUR", PLAIN.reference())),
          List.of(new Group.CoSignature(8, PublicKey.parseHex("11".repeat(32)), SIGNATURE)));

  private TransferExamples() {}

  static List<Example> listExamples() {
    Transfer extended =
        PLAIN
            .withAlternateId(OTHER_ID)
            .withDetailsHash(Hash.parseHex("22".repeat(32)))
            .withFileHash(new UUID(5, 6))
            .withDerivedId(true);
    Transfer group = Transfer.createGroup(PLAIN.id(), GROUP);
    Request request = Request.create(HEADER, List.of(extended), message -> SIGNATURE);
    return List.of(
        createExample("extended_transfer", extended),
        createExample("cancellation", Transfer.createCancellation(PLAIN.id(), OTHER_ID)),
        createExample("migration", Transfer.createMigration(PLAIN.id(), KeyPolicy.UETR_ONLY)),
        createExample("reservation", PLAIN.withAction(new Action.Reservation(TIME_MILLIS))),
        createExample("rejection", PLAIN.withAction(new Action.Rejection(RESERVATION))),
        createExample(
            "expiry", FormatExamples.createTransfer(2).withAction(new Action.Expiry(RESERVATION))),
        createExample("return", PLAIN.withAction(new Action.Return(9, 2000, 1, 500))),
        createExample("group", group),
        createExample("leg", GROUP.createLegTransfer(7, PLAIN.id(), 0)),
        new Example("group_terms_hash", GROUP.createSignedMessage(7, PLAIN.id()), Hash::decode),
        new Example("request_version_2", request, Request::decode),
        new Example(
            "marked_request",
            MarkedRequest.create(request, BitSet.valueOf(new long[] {0b10})),
            MarkedRequest::decode),
        new Example(
            "commit_entry",
            new TransferEntry(
                ORIGIN,
                8,
                PLAIN.withAction(new Action.Commit(RESERVATION)),
                ResultCode.OK,
                new TransferLinks(1, 2, 3, 4, 7),
                null,
                TIME_MILLIS,
                TransferEntry.NO_LEG),
            Entry::decode),
        new Example(
            "failed_group_entry",
            new TransferEntry(
                ORIGIN,
                7,
                group,
                ResultCode.INSUFFICIENT_FUNDS,
                new TransferLinks(0, 0, 3, 0, 7),
                new RequestSignature(HEADER, SIGNATURE, List.of()),
                TIME_MILLIS,
                0),
            Entry::decode));
  }

  private static Example createExample(String name, Transfer transfer) {
    return new Example(name, transfer, TransferExamples::decodeTransfer);
  }

  /** Requires that whatever decodes has the size that execution reads without decoding. */
  private static Transfer decodeTransfer(ByteReader reader) {
    Transfer transfer = Transfer.decode(reader);
    assertThat(TransferLayout.getSize(reader.getBuffer(), 0)).isEqualTo(reader.getOffset());
    return transfer;
  }
}
