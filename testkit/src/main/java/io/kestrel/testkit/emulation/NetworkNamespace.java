package io.kestrel.testkit.emulation;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A private Linux network namespace whose only link is a TUN device that this process holds. One
 * thread lives in it, and the processes that it starts inherit it.
 */
public final class NetworkNamespace implements AutoCloseable {
  static final int MTU_BYTES = 1_500;

  private static final int CLONE_NEWNET = 0x40000000;
  private static final int O_RDWR_CLOEXEC = 0x80002;
  private static final int TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final MethodHandle READ = linkFunction("read");
  private static final MethodHandle WRITE = linkFunction("write");

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("namespace").daemon().factory());
  private final MemorySegment readBuffer = Arena.ofAuto().allocate(MTU_BYTES);
  private final MemorySegment writeBuffer = Arena.ofAuto().allocate(MTU_BYTES);
  private final int device;

  /**
   * Creates a namespace with {@code address}, which reaches the rest of its /16 through the device.
   */
  NetworkNamespace(String address) throws IOException {
    device = callInside(NetworkNamespace::openDevice);
    runScript(
        "ip link set lo up; ip link set wan mtu %d txqueuelen 20000 up; ip address add %s/16 dev wan"
            .formatted(MTU_BYTES, address));
  }

  public Process startProcess(ProcessBuilder builder) throws IOException {
    return callInside(builder::start);
  }

  /** Waits for the next packet that leaves the namespace. Returns null once it is closed. */
  byte @Nullable [] readPacket() {
    int sizeBytes = callFunction(READ, device, readBuffer.address(), MTU_BYTES);
    return sizeBytes < 0 ? null : readBuffer.asSlice(0, sizeBytes).toArray(JAVA_BYTE);
  }

  /** Delivers {@code packet} into the namespace. Called by one thread. */
  void writePacket(byte[] packet) {
    callFunction(
        WRITE,
        device,
        writeBuffer.copyFrom(MemorySegment.ofArray(packet)).address(),
        packet.length);
  }

  @Override
  public void close() throws IOException {
    // Deleting the device ends a blocked read.
    runScript("ip link delete wan");
    callFunction(linkFunction("close"), device, 0, 0);
    thread.shutdown();
  }

  private void runScript(String script) throws IOException {
    Process process =
        startProcess(new ProcessBuilder("sh", "-ec", script).redirectErrorStream(true));
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("'%s' failed: %s; install iproute2".formatted(script, output.strip()));
    }
  }

  private <T> T callInside(Callable<T> task) throws IOException {
    try {
      return thread.submit(task).get();
    } catch (ExecutionException exception) {
      throw new IOException(Objects.requireNonNull(exception.getCause()).getMessage(), exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for a network namespace", exception);
    }
  }

  private static int openDevice() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      requireSuccess("unshare", CLONE_NEWNET, 0, 0);
      int device =
          requireSuccess("open", arena.allocateFrom("/dev/net/tun").address(), O_RDWR_CLOEXEC, 0);
      MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
      request.setString(0, "wan");
      request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
      requireSuccess("ioctl", device, TUNSETIFF, request.address());
      return device;
    }
  }

  private static int requireSuccess(String name, long first, long second, long third)
      throws IOException {
    int result =
        Linker.nativeLinker().defaultLookup().find(name).isEmpty()
            ? -1
            : callFunction(linkFunction(name), first, second, third);
    if (result < 0) {
      throw new IOException(
          "%s() failed: [topology.packets] needs Linux, /dev/net/tun and the right to create network namespaces; run as root, or under 'unshare --map-root-user'"
              .formatted(name));
    }
    return result;
  }

  /** Linux passes the first integer arguments in registers, so one signature fits each function. */
  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));
  }

  private static int callFunction(MethodHandle function, long first, long second, long third) {
    try {
      return (int) function.invokeExact(first, second, third);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
