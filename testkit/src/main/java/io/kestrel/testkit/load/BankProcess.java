package io.kestrel.testkit.load;

import io.kestrel.server.local.RunFailure;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.agent.ControlChannel;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.network.JavaLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** Banks in a child process, which runs {@link BankMain}. Used by one thread at a time. */
final class BankProcess implements BankLoad {
  private final Collection<SubmissionTable> tables;
  private final OutcomeFiles outcomeFiles;
  private final Process process;
  private final ControlChannel channel;

  /**
   * Starts the process, which plans its traffic while the network starts.
   *
   * @param tables receive the outcomes of {@code bankIds}
   * @param directory an empty directory for the files that the two processes exchange
   */
  BankProcess(
      BankPlan plan,
      BitSet bankIds,
      int processCount,
      Collection<SubmissionTable> tables,
      Path directory)
      throws IOException {
    this.tables = tables;
    outcomeFiles = new OutcomeFiles(directory, bankIds);
    GenesisFile.write(directory.resolve(BankMain.GENESIS_FILE_NAME), plan.genesis());
    process =
        new ProcessBuilder(
                JavaLauncher.createOwnCommand(
                    List.of(
                        "-Djava.io.tmpdir=" + directory,
                        BankMain.class.getName(),
                        directory.toString())))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    channel = new ControlChannel(process.getInputStream(), process.getOutputStream());
    channel.writeMessage(
        new BankMain.Assignment(
            plan.workload().removeEvents(),
            plan.keys().getSeed(),
            bankIds.toLongArray(),
            processCount));
  }

  @Override
  public long getProcessId() {
    return process.pid();
  }

  @Override
  public void connectBanks(long setupSize) throws IOException {
    executeInstruction(new BankMain.Connect(setupSize), BankMain.Done.class);
  }

  @Override
  public void startTraffic(RunClock clock) throws IOException {
    channel.writeMessage(new BankMain.Start(Instant.now().plus(clock.getTimeUntil(0))));
  }

  @Override
  public Progress checkProgress(long[] requiredPositions) throws IOException {
    return executeInstruction(new BankMain.Check(requiredPositions), Progress.class);
  }

  @Override
  public LoadRecord stopTraffic() throws IOException {
    executeInstruction(new BankMain.Stop(), BankMain.Done.class);
    for (SubmissionTable table : tables) {
      outcomeFiles.readOutcomes(table);
    }
    close();
    return new JsonMapper()
        .readValue(outcomeFiles.directory().resolve(BankMain.RECORD_FILE_NAME), LoadRecord.class);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private <T> T executeInstruction(BankMain.Instruction instruction, Class<T> answerType)
      throws IOException {
    if (process.isAlive()) {
      channel.writeMessage(instruction);
      T answer = channel.readMessage(answerType);
      if (answer != null) {
        return answer;
      }
    }
    throw new RunFailure(
        "the bank process pid=%d ended with exitCode=%d; see its error above"
            .formatted(process.pid(), process.onExit().join().exitValue()));
  }
}
