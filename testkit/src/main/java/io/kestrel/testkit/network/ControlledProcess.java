package io.kestrel.testkit.network;

import io.kestrel.testkit.agent.AgentInstruction;
import io.kestrel.testkit.agent.AgentInstruction.Impairments;
import io.kestrel.testkit.agent.ControlChannel;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.fixture.StateCorruption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One operating-system process of a replica. A thread of its own talks to it, one instruction at a
 * time, so a stopped process blocks no caller. Thread-safe.
 */
final class ControlledProcess {
  private static final long POLL_PERIOD_MILLIS = 1000;
  private static final String PEAK_RSS_FIELD = "VmHWM:";

  private final Process process;
  private final Consumer<Observation> observer;
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicReference<@Nullable Impairments> unsentImpairments;
  private final AtomicReference<@Nullable StateCorruption> unsentCorruption =
      new AtomicReference<>();
  private final AtomicReference<CompletableFuture<Boolean>> nextExchange =
      new AtomicReference<>(new CompletableFuture<>());
  private final AtomicLong cpuNanos = new AtomicLong();
  private final AtomicLong maxRssBytes = new AtomicLong();
  private volatile @Nullable Observation lastObservation;

  ControlledProcess(Process process, Impairments impairments, Consumer<Observation> observer) {
    this.process = process;
    this.observer = observer;
    unsentImpairments = new AtomicReference<>(impairments);
    Thread.ofPlatform().daemon().name("control-" + process.pid()).start(this::exchangeMessages);
  }

  Process getProcess() {
    return process;
  }

  /** Returns the newest observation, or null while the replica is starting. */
  @Nullable Observation getLastObservation() {
    return lastObservation;
  }

  CompletableFuture<?> setImpairments(Impairments impairments) {
    unsentImpairments.set(impairments);
    return requestObservation();
  }

  CompletableFuture<?> corruptState(StateCorruption corruption) {
    unsentCorruption.set(corruption);
    return requestObservation();
  }

  /** The result completes when the process has answered a later instruction, or has ended. */
  CompletableFuture<?> requestObservation() {
    CompletableFuture<?> exchange = nextExchange.get();
    wakeUps.release();
    return exchange;
  }

  long getCpuNanos() {
    return cpuNanos.get();
  }

  /** Returns the peak resident set, or 0 where the system has no {@code /proc}. */
  long getMaxRssBytes() {
    return maxRssBytes.get();
  }

  void sampleResourceUsage() {
    Duration cpuTime = process.info().totalCpuDuration().orElse(Duration.ZERO);
    cpuNanos.accumulateAndGet(cpuTime.toNanos(), Math::max);
    try {
      for (String line : Files.readAllLines(Path.of("/proc", process.pid() + "", "status"))) {
        if (line.startsWith(PEAK_RSS_FIELD)) {
          maxRssBytes.set(Long.parseLong(line.replaceAll("\\D", "")) * 1024);
        }
      }
    } catch (IOException _) {
      // The process has ended, so the previous sample stands.
    }
  }

  private void exchangeMessages() {
    ControlChannel channel =
        new ControlChannel(process.getInputStream(), process.getOutputStream());
    CompletableFuture<Boolean> exchange = nextExchange.get();
    try {
      while (true) {
        exchange = nextExchange.getAndSet(new CompletableFuture<>());
        channel.writeMessage(
            new AgentInstruction(
                unsentImpairments.getAndSet(null), unsentCorruption.getAndSet(null)));
        Observation observation = channel.readMessage(Observation.class);
        if (observation == null) {
          return;
        }
        lastObservation = observation;
        observer.accept(observation);
        exchange.complete(true);
        if (!wakeUps.tryAcquire(POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS)) {
          sampleResourceUsage();
        }
        wakeUps.drainPermits();
      }
    } catch (IOException | InterruptedException _) {
      // The process has ended. Its owner reads the exit code.
    } finally {
      exchange.complete(true);
      nextExchange.get().complete(true);
    }
  }
}
