package io.kestrel.testkit.load;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.agent.ControlChannel;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.traffic.TrafficPlanner;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs a {@link ClientLoad} for the {@link BankProcess} on its standard input and output. The
 * argument is the directory of the files that they exchange. The process ends when the runner does.
 */
public final class BankMain {
  static final String GENESIS_FILE_NAME = "genesis.toml";
  static final String RECORD_FILE_NAME = "record.json";

  /** The runner's first message. */
  @SuppressWarnings("ArrayRecordComponent")
  record Assignment(Workload workload, long keySeed, long[] bankIdBits, int processCount) {}

  /** A call of the corresponding method of {@link BankLoad}. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Instruction {}

  record Connect(long setupSize) implements Instruction {}

  /** Has no answer. {@code origin} is time 0. */
  record Start(Instant origin) implements Instruction {}

  @SuppressWarnings("ArrayRecordComponent")
  record Check(long[] requiredPositions) implements Instruction {}

  record Stop() implements Instruction {}

  /** The answer to {@link Connect} and {@link Stop}. */
  record Done() {}

  private BankMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltWithFailure(failure));
    Path directory = Path.of(arguments[0]);
    ControlChannel channel = new ControlChannel(System.in, System.out);
    Assignment assignment = channel.readMessage(Assignment.class);
    if (assignment == null) {
      return;
    }
    BlockingQueue<Instruction> instructions = new LinkedBlockingQueue<>();
    Thread.ofPlatform().name("control").start(() -> readInstructions(channel, instructions));
    BankPlan plan =
        new BankPlan(
            assignment.workload,
            new TrafficPlanner(assignment.workload),
            GenesisFile.read(directory.resolve(GENESIS_FILE_NAME)),
            new SeededNetwork(Ed25519.INSTANCE, assignment.keySeed));
    BitSet bankIds = BitSet.valueOf(assignment.bankIdBits);
    Map<Integer, SubmissionTable> tables = plan.planSubmissions(bankIds);
    ClientLoad load = new ClientLoad(plan, bankIds, assignment.processCount, tables);
    while (true) {
      switch (instructions.take()) {
        case Connect(long setupSize) -> {
          load.connectBanks(setupSize);
          channel.writeMessage(new Done());
        }
        case Start(Instant origin) ->
            load.startTraffic(RunClock.createWithOriginIn(Duration.between(Instant.now(), origin)));
        case Check(long[] positions) -> channel.writeMessage(load.checkProgress(positions));
        case Stop _ -> {
          new JsonMapper().writeValue(directory.resolve(RECORD_FILE_NAME), load.stopTraffic());
          for (SubmissionTable table : tables.values()) {
            new OutcomeFiles(directory, bankIds).writeOutcomes(table);
          }
          channel.writeMessage(new Done());
        }
      }
    }
  }

  /** Has its own thread, so that the process also ends in the middle of a long step. */
  private static void readInstructions(ControlChannel channel, Queue<Instruction> instructions) {
    try {
      for (Instruction next = channel.readMessage(Instruction.class);
          next != null;
          next = channel.readMessage(Instruction.class)) {
        instructions.add(next);
      }
    } catch (IOException _) {
      // The runner is gone, as it is at the end of the input.
    }
    Runtime.getRuntime().halt(1);
  }

  private static void haltWithFailure(Throwable failure) {
    System.getLogger(BankMain.class.getName())
        .log(System.Logger.Level.ERROR, "a bank process failed", failure);
    Runtime.getRuntime().halt(1);
  }
}
