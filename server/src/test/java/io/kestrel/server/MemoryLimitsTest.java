package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.kestrel.core.command.StateCapacity;
import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.storage.StorageSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sums the limits of docs/memory-limits.md, for regions of 13, 10, 7, 4 and 4 voters. */
class MemoryLimitsTest {
  private static final int REGION_COUNT = 5;
  private static final int LOCAL_PEER_COUNT = 12;
  private static final int FAULTY_PEER_COUNT = 4 + 3 + 2 + 1 + 1;
  private static final int TRAFFIC_CLASS_COUNT = 2;

  // Sizes that no constant sets. The first is measured, and the others estimated.
  private static final long SESSION_BYTES = 12 << 10;
  private static final long NATIVE_BYTES = 300 << 20;
  private static final long IDLE_HEAP_BYTES = 48 << 20;
  private static final long POOLED_TRANSFER_BYTES = 200;
  private static final long TABLE_ROW_BYTES = 48;

  /** A virtual machine reports somewhat less memory than it is sold with. */
  private static final long REPORTED_BYTES_PER_GIBIBYTE = (3_850L << 20) / 4;

  /** The heap of a JVM, and the sums of the limits that apply in it. */
  private record Heap(
      long maxBytes, long oldGenerationBytes, long clientBytes, long peerBytes, long bufferBytes) {}

  @Test
  void allLimitsTogetherFitTheDefaultHeapOfTheDocumentedMachine() throws Exception {
    Matcher documented =
        Pattern.compile("\\| memory \\| (\\d+) GiB")
            .matcher(Files.readString(Path.of("../docs/sizing.md")));
    assertThat(documented.find()).isTrue();
    long machineBytes = Integer.parseInt(documented.group(1)) * REPORTED_BYTES_PER_GIBIBYTE;
    Heap heap = measureDefaultHeap(machineBytes);
    long totalBytes = heap.clientBytes() + heap.peerBytes() + sumLedgerBytes(heap);

    assertLimitsFit(machineBytes);
    assertThat(new MemoryBudget(heap.maxBytes()).scaleLimit(20_000)).isEqualTo(20_000);
    assertThat(Files.readString(Path.of("../docs/memory-limits.md")))
        .contains(
            String.format(
                Locale.ROOT,
                "| %,d | %,d | %,d | %,d | %,d |",
                heap.clientBytes() >> 20,
                heap.peerBytes() >> 20,
                sumLedgerBytes(heap) >> 20,
                totalBytes >> 20,
                heap.oldGenerationBytes() >> 20));
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 3.25, 3.5, 3.75})
  void limitsShrinkToFitASmallerMachine(double machineGibibytes) throws Exception {
    assertLimitsFit((long) (machineGibibytes * REPORTED_BYTES_PER_GIBIBYTE));
  }

  @Test
  @ExpectedToFail(
      value = "the ledger state and the limits that the protocol sets exceed this heap",
      withExceptions = AssertionError.class)
  void allLimitsTogetherFitTheDefaultHeapOfAMachineOf1Gibibyte() throws Exception {
    assertLimitsFit(REPORTED_BYTES_PER_GIBIBYTE);
  }

  private static void assertLimitsFit(long machineBytes) throws Exception {
    Heap heap = measureDefaultHeap(machineBytes);

    assertThat(heap.clientBytes() + heap.peerBytes() + sumLedgerBytes(heap))
        .isLessThan(heap.oldGenerationBytes());
    assertThat(heap.maxBytes() + NATIVE_BYTES + heap.bufferBytes()).isLessThan(machineBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {950, 4_096, 65_536})
  void everyDefaultHeapAdmitsTheSameLedgerState(long machineMebibytes) throws Exception {
    Heap heap = measureDefaultHeap(machineMebibytes << 20);
    assertThat(StateCapacity.computeMaxStateBytes(heap.maxBytes())).isEqualTo(111 << 20);
  }

  private static long sumClientBytes() throws ReflectiveOperationException {
    return readLimit("server.api.ConnectionLimiter.MAX_BUFFER_BYTES")
        + readScaledLimit("core.api.SessionTable.MAX_SESSION_COUNT") * SESSION_BYTES
        + readScaledLimit("core.api.SessionTable.MAX_UNSENT_RANGE_COUNT") * TABLE_ROW_BYTES
        + readLimit("server.api.SessionEventQueue.CAPACITY_BYTES")
        + readScaledLimit("core.api.call.CallMemory.MAX_HELD_BYTES")
        + readLimit("core.api.submission.Submissions.MAX_WAITING_BYTES")
        + readLimit("core.api.submission.Submissions.MAX_WAITING_TRANSFER_COUNT") * TABLE_ROW_BYTES
        + readLimit("core.pool.RequestQuota.MAX_TRANSFER_COUNT") * POOLED_TRANSFER_BYTES;
  }

  private static long sumPeerBytes() throws ReflectiveOperationException {
    long datagramBytes = readLimit("server.transport.DtlsSession.MAX_DATAGRAM_BYTES");
    long messageBytes = readLimit("core.runtime.Network.MAX_MESSAGE_BYTES");
    // An incomplete message on each connection, undelivered and unacknowledged datagrams, and
    // commands.
    long faultyPeerBytes =
        2 * TRAFFIC_CLASS_COUNT * messageBytes
            + readTransportLimit("maxQueuedBytes")
            + 2 * readLimit("server.datagram.Packet.MAX_OUTSTANDING_SYMBOL_COUNT") * datagramBytes
            + readLimit("core.command.ControlRecordPool.MAX_COMMAND_COUNT_PER_SENDER")
                * readLimit("protocol.batch.EncodedCommand.MAX_SIZE_BYTES");
    long chainBytes =
        readLimit("core.exchange.ChainVerifier.MAX_BUFFERED_BYTES")
            + messageBytes
            + readLimit("core.exchange.EarlyBatches.MAX_BYTES");
    long reservedCount = readLimit("core.sync.request.ResponseQueue.RESERVED_PENDING_COUNT");
    long unknownPeerMessageCount =
        TRAFFIC_CLASS_COUNT * readTransportLimit("maxUnknownPeerCount")
            + readLimit("core.execution.sync.SyncServer.MAX_UNKNOWN_PEER_PENDING_COUNT")
            + reservedCount;
    return FAULTY_PEER_COUNT * faultyPeerBytes
        + TRAFFIC_CLASS_COUNT * readTransportLimit("getMaxTotalQueuedBytes")
        + readLimit("server.datagram.DatagramReceiver.MAX_TOTAL_FRAGMENT_COUNT") * datagramBytes
        + LOCAL_PEER_COUNT * readLimit("consensus.FutureMessageBuffer.MAX_BYTES_PER_SENDER")
        + 2 * readScaledLimit("core.replica.PeerMessageRelay.MAX_EXECUTION_QUEUE_BYTES")
        + 2 * readScaledLimit("core.replica.PeerMessageRelay.MAX_API_QUEUE_BYTES")
        + readScaledLimit("core.pool.BundleStore.MAX_MEMORY_BYTES")
        + readScaledLimit("core.pool.RelayedAttestationQuota.MAX_MEMORY_BYTES")
        + REGION_COUNT * chainBytes
        + (readLimit("core.execution.sync.SyncServer.MAX_PENDING_COUNT") + reservedCount)
            * readLimit("core.execution.sync.SyncServer.MAX_ENTRIES_BYTES")
        + unknownPeerMessageCount * readTransportLimit("maxUnknownPeerMessageBytes");
  }

  private static long sumLedgerBytes(Heap heap) throws ReflectiveOperationException {
    // The installation of a snapshot holds the state three times.
    return IDLE_HEAP_BYTES
        + 3 * StateCapacity.computeMaxStateBytes(heap.maxBytes())
        + readLimit("core.chain.ChainStore.MAX_CACHED_BYTES")
        + readLimit("storage.log.FileLog.MAX_PENDING_BYTES")
        + readLimit("storage.entries.SegmentStore.MAX_UNWRITTEN_BYTES")
        + StorageSettings.DEFAULT.recentEntryBytes();
  }

  private static long readLimit(String name) throws ReflectiveOperationException {
    return ((Number) readConstant(name)).longValue();
  }

  /** The core scales its limits per replica, since a simulation has many in one JVM. */
  private static long readScaledLimit(String name) throws ReflectiveOperationException {
    return new MemoryBudget(Runtime.getRuntime().maxMemory()).scaleLimit((int) readLimit(name));
  }

  private static long readTransportLimit(String methodName) throws ReflectiveOperationException {
    Object limits = readConstant("server.transport.TransportLimits.DEFAULT");
    Method method = limits.getClass().getDeclaredMethod(methodName);
    method.setAccessible(true);
    return ((Number) method.invoke(limits)).longValue();
  }

  private static Object readConstant(String name) throws ReflectiveOperationException {
    int separatorIndex = name.lastIndexOf('.');
    Field field =
        Class.forName("io.kestrel." + name.substring(0, separatorIndex))
            .getDeclaredField(name.substring(separatorIndex + 1));
    field.setAccessible(true);
    return field.get(null);
  }

  private static Heap measureDefaultHeap(long machineBytes)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ServerJvmOptions.listOptions(List.of("-XX:MaxRAM=" + machineBytes)));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), MemoryLimitsTest.class.getName()));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    List<String> output = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", output).isZero();
    long[] sizes = output.stream().mapToLong(Long::parseLong).toArray();
    return new Heap(sizes[0], sizes[1], sizes[2], sizes[3], sizes[4]);
  }

  /** Prints the components of this JVM's {@link Heap}. */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    System.out.println(Runtime.getRuntime().maxMemory());
    VMOption youngSize =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("MaxNewSize");
    System.out.println(Runtime.getRuntime().maxMemory() - Long.parseLong(youngSize.getValue()));
    System.out.println(sumClientBytes());
    System.out.println(sumPeerBytes());
    System.out.println(readLimit("server.api.ConnectionLimiter.MAX_BUFFER_BYTES"));
  }
}
