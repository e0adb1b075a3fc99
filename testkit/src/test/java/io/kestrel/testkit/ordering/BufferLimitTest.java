package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.SimulationLog;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

/** The limits in bytes of one replica whose disk and execution make no progress by themselves. */
class BufferLimitTest {
  private static final Certificate CERTIFICATE =
      new Certificate(
          0,
          new SignatureSet(
              IntStream.range(0, 3)
                  .mapToObj(
                      index ->
                          new VoterSignature(index, Signature.fromBytes(new byte[Signature.SIZE])))
                  .toList()));

  private final Genesis genesis = ChainHarness.createGenesis(1);
  private final SimulatedDisk disk = new SimulatedDisk();
  private final ChainHarness harness = new ChainHarness(genesis, 0, disk);

  @Test
  void logWaitsForTheDiskAtItsLimit() {
    assertWritesAt64Mebibytes(
        () -> harness.storage.log().append(writer -> writer.writeRaw(new byte[1 << 20])));
  }

  @Test
  void entryStoreWaitsForTheDiskAtItsLimit() {
    harness.storage.entries().reset(new MerkleFrontier());
    byte[] entry = new byte[256 << 10];
    assertWritesAt64Mebibytes(
        () ->
            IntStream.range(0, 4)
                .forEach(
                    index -> {
                      new Random(index).nextBytes(entry);
                      harness.storage.entries().append(entry, 0, entry.length);
                    }));
  }

  private void assertWritesAt64Mebibytes(Runnable appendMebibyte) {
    IntStream.range(0, 30).forEach(_ -> appendMebibyte.run());
    assertThat(disk.listPaths().stream().mapToLong(disk::getFileSize).sum()).isLessThan(1 << 20);
    IntStream.range(30, 65).forEach(_ -> appendMebibyte.run());
    assertThat(disk.listPaths().stream().mapToLong(disk::getFileSize).sum())
        .isGreaterThan(30 << 20);
  }

  @Test
  @SuppressWarnings("ReferenceEquality") // Only a cached payload is the same array twice.
  void cachesUnexecutedBatchesUpToTheLimit() {
    Payload payload = createPayload();
    int cachedCount = 0;
    for (int count = 0; count < 60; count++) {
      harness.appendBatch(harness.createBatch(0, ChainHeights.EMPTY, 0, payload));
      byte[] buffer = loadNewestPayloadBuffer();
      cachedCount += buffer == loadNewestPayloadBuffer() ? 1 : 0;
    }
    assertThat(cachedCount).isEqualTo((48 << 20) / payload.toBytes().length);
  }

  @Test
  void dropsBatchesAboveAGapAtTheLimit() throws ReflectiveOperationException {
    SignatureScheme acceptingScheme =
        (SignatureScheme)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SignatureScheme.class},
                (_, _, _) -> true);
    Diagnostics diagnostics = new SimulationLog(new EventQueue()).createDiagnostics("replica");
    Object verifier =
        createExchangePart(
            "ChainVerifier",
            0,
            createExchangePart(
                "ExchangeContext",
                /* payloads */ null,
                new SigningContext(acceptingScheme, genesis.getNetworkId()),
                harness.chains,
                /* directory */ null,
                /* timing */ null,
                /* lag */ null,
                /* warmUp */ null,
                /* urgency */ null,
                /* roundTrips */ null,
                /* spreader */ null,
                /* countOpenFetches */ null,
                /* hasFetchBudget */ null,
                /* isLinkLimited */ null,
                /* scheduleRepair */ null,
                new Environment(null, null, null, null, acceptingScheme, diagnostics)));

    for (CertifiedBatch batch : createBatchesAboveAGap()) {
      callMethod(verifier, "accept", batch);
    }

    assertThat(((BitSet) callMethod(verifier, "findBufferedOffsets", 100)).cardinality())
        .isEqualTo(Math.ceilDiv(8 << 20, createPayload().toBytes().length));
  }

  @Test
  void dropsBatchesOfALaterEpochAtTheLimit() throws ReflectiveOperationException {
    Object earlyBatches = createExchangePart("EarlyBatches");

    for (int height = 2; height < 20; height++) {
      callMethod(
          earlyBatches,
          "addBatch",
          harness.chains.getChain(0),
          null,
          new ExchangeMessage.BatchDelivery(
              ExchangeMessage.Delivery.SUBSCRIPTION, 0, height, new byte[512 << 10], 0));
    }

    assertThat(earlyBatches).extracting("entries", InstanceOfAssertFactories.LIST).hasSize(4);
  }

  private List<CertifiedBatch> createBatchesAboveAGap() {
    List<CertifiedBatch> batches = new ArrayList<>();
    BatchHeader parent = harness.getTipHeader(0);
    while (batches.size() < 16) {
      batches.add(
          new CertifiedBatch(
              CERTIFICATE,
              ChainHarness.createChild(
                  parent, ChainHeights.EMPTY, parent.merge(), createPayload())));
      parent = batches.getLast().getHeader();
    }
    return batches.subList(1, batches.size());
  }

  private byte[] loadNewestPayloadBuffer() {
    return harness
        .chains
        .loadPayload(harness.chains.getChain(0).getLastLink())
        .requests()
        .getFirst()
        .request()
        .getBuffer();
  }

  /** Returns a payload of about 1 MiB. */
  private static Payload createPayload() {
    Transfer transfer = new Transfer(new UUID(0, 1), 1, 2, 1, "EUR", new byte[0]);
    Request request =
        Request.create(
            0,
            0,
            0,
            0,
            Collections.nCopies(RequestHeader.MAX_TRANSFER_COUNT, transfer),
            _ -> Signature.fromBytes(new byte[Signature.SIZE]));
    return new Payload(
        Collections.nCopies(24, new MarkedRequest(request, new BitSet())),
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  private static Object createExchangePart(String className, Object... arguments)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        Class.forName(ExchangeMessage.class.getPackageName() + "." + className)
            .getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    return constructor.newInstance(arguments);
  }

  private static Object callMethod(Object target, String name, Object... arguments)
      throws ReflectiveOperationException {
    Method method =
        Arrays.stream(target.getClass().getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    method.setAccessible(true);
    return method.invoke(target, arguments);
  }
}
