package io.kestrel.testkit.agent;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.ReplicaProcess;
import io.kestrel.server.ReplicaServer;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.runtime.ReplicaThread;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.agent.AgentInstruction.Impairments;
import io.kestrel.testkit.baseline.MergeProtocols;
import io.kestrel.testkit.byzantine.Liar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the real server under the control of a runner on standard input and output. The arguments
 * are the replica's configuration file and the name of its merge protocol. The process ends when
 * the runner does.
 */
public final class ReplicaMain {
  private ReplicaMain() {}

  public static void main(String[] arguments) throws IOException {
    ControlChannel channel = new ControlChannel(System.in, System.out);
    AgentInstruction first = channel.readMessage(AgentInstruction.class);
    if (first == null) {
      return;
    }
    ReplicaConfiguration configuration = ReplicaConfiguration.read(Path.of(arguments[0]));
    ReplicaAgent agent =
        createAgent(
            configuration,
            MergeProtocols.parseName(arguments[1]),
            requireNonNull(first.impairments()));
    ReplicaProcess process = new ReplicaProcess(configuration, agent);
    Thread.ofPlatform()
        .name("control")
        .daemon()
        .start(() -> serveRunner(channel, first, agent, process));
    process.awaitTermination();
  }

  private static ReplicaAgent createAgent(
      ReplicaConfiguration configuration,
      MergeProtocol.Factory mergeProtocol,
      Impairments impairments) {
    Genesis genesis = GenesisFile.read(configuration.genesisFile());
    int clusterId = configuration.createSettings(genesis).clusterId();
    return new ReplicaAgent(clusterId, new Liar(genesis, clusterId), mergeProtocol, impairments);
  }

  private static void serveRunner(
      ControlChannel channel, AgentInstruction first, ReplicaAgent agent, ReplicaProcess process) {

    Observation observation = null;
    try {
      for (AgentInstruction next = first;
          next != null;
          next = channel.readMessage(AgentInstruction.class)) {
        if (next.impairments() != null) {
          agent.getSyncDelay().setDelayNanos(next.impairments().syncDelayNanos());
        }
        observation = executeInstruction(next, agent, process, observation);
        channel.writeMessage(observation);
      }
    } catch (IOException _) {
      // The runner is gone, as it is at the end of the input.
    }
    Runtime.getRuntime().halt(1);
  }

  /**
   * Repeats the instruction on the next server if a repair stops the current one first. Returns
   * {@code previous} if a delayed sync blocks a stage, since only the next instruction can end the
   * delay.
   */
  private static Observation executeInstruction(
      AgentInstruction instruction,
      ReplicaAgent agent,
      ReplicaProcess process,
      @Nullable Observation previous) {
    while (true) {
      ReplicaServer server = process.getServer();
      ReplicaThread thread = server.getThread(StageId.ORDERING);
      CompletableFuture<Observation> result =
          agent.executeInstruction(instruction, server, process.getLog());
      while (!result.isDone()) {
        try {
          return result.copy().orTimeout(1, TimeUnit.SECONDS).join();
        } catch (CompletionException _) {
          if (thread.getTermination().isDone()) {
            break;
          }
          if (previous != null && agent.getSyncDelay().isActive()) {
            return previous;
          }
        }
      }
      if (result.isDone()) {
        return result.join();
      }
    }
  }
}
