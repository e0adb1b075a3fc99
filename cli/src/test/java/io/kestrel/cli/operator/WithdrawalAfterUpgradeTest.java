package io.kestrel.cli.operator;

import static io.kestrel.cli.Version1Network.startWithRulesVersion1;
import static io.kestrel.cli.operator.OperatorTestBase.assertFailure;
import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.admin.Administrator;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The ledger's state has no hashes of the commands that executed under rules version 1. */
@Timeout(300)
class WithdrawalAfterUpgradeTest {
  @Test
  void withdrawalOfACommandThatExecutedUnderRulesVersion1Fails(@TempDir Path directory)
      throws IOException {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      startWithRulesVersion1(network);
      Path executed = createProposal(network, "executed");
      Path superseded = createProposal(network, "superseded");
      runCommand(network.addProfile("proposal", "submit", executed));
      network.runApprovedCommand("rules", "activate", 2);
      String approval = "--sign-with=" + network.getFile("cosigner.key");
      Hash hash = CommandProposal.read(executed).getCommand().computeHash();

      assertFailure(
          1,
          "already_executed",
          network.addProfile("proposal", "withdraw", hash, "--of-network", approval));
      assertFailure(
          1, "already_executed", network.addProfile("proposal", "withdraw", executed, approval));
      assertFailure(
          1,
          "cannot execute any more",
          network.addProfile("proposal", "withdraw", superseded, approval));
      assertThat(
              network.runApprovedCommand(
                  "proposal", "withdraw", createProposal(network, "pending")))
          .startsWith("Recorded");
      Command pending = CommandProposal.read(createProposal(network, "by-hash")).getCommand();
      assertThat(
              network.runApprovedCommand(
                  "proposal",
                  "withdraw",
                  pending.computeHash(),
                  "--of-network",
                  "--sequence",
                  pending.sequence()))
          .startsWith("Recorded");
    }
  }

  @Test
  void withdrawalOfAHashThatTheStateCannotRuleOutFails(@TempDir Path directory) throws IOException {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      startWithRulesVersion1(network);
      Path executed = createProposal(network, "executed");
      runCommand(network.addProfile("proposal", "submit", executed));
      // The state lists the last 64 commands of rules version 1.
      executeCommands(network, 64);
      network.runApprovedCommand("rules", "activate", 2);
      String approval = "--sign-with=" + network.getFile("cosigner.key");
      Hash hash = CommandProposal.read(executed).getCommand().computeHash();

      assertFailure(
          1,
          "may have executed",
          network.addProfile("proposal", "withdraw", hash, "--of-network", approval));

      Path pending = createProposal(network, "pending");
      Command command = CommandProposal.read(pending).getCommand();
      network.runApprovedCommand(
          "proposal",
          "withdraw",
          command.computeHash(),
          "--of-network",
          "--sequence",
          command.sequence());
      assertFailure(1, "command_withdrawn", network.addProfile("proposal", "submit", pending));
    }
  }

  /** Without an expiry, a command from an old view can equal one that has executed. */
  @Test
  void newCommandDoesNotGetTheReceiptOfAnEarlierOne(@TempDir Path directory) throws IOException {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      startWithRulesVersion1(network);
      String key = network.createKey("auditor");
      network.runApprovedCommand("auditor", "add", key);
      network.runApprovedCommand("auditor", "remove", key);
      restartWithEditedReplies(
          network,
          frame -> {
            if (frame.hasMembership()) {
              frame.getMembershipBuilder().getNetworkOperatorsBuilder().setNextSequence(0);
            }
          });

      assertFailure(
          1,
          "sequence_used",
          network.addProfile(
              "auditor", "add", key, "--sign-with", network.getFile("cosigner.key")));
    }
  }

  @Test
  void proposedActivationIsRefusedAfterARollback(@TempDir Path directory) throws IOException {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      startWithRulesVersion1(network);
      Path file = network.getFile("activation.proposal");
      network.runApprovedCommand("rules", "activate", 2, "--propose", file);
      AtomicBoolean isRolledBack = new AtomicBoolean(true);
      restartWithEditedReplies(
          network,
          frame -> {
            if (frame.hasOperatorStatus() && isRolledBack.get()) {
              frame.getOperatorStatusBuilder().clearRulesReport();
            }
          });

      assertFailure(1, "upgrade", network.addProfile("proposal", "submit", file));

      isRolledBack.set(false);
      assertThat(runCommand(network.addProfile("proposal", "submit", file))).startsWith("Recorded");
    }
  }

  private static void restartWithEditedReplies(
      EmbeddedNetwork network, Consumer<ServerFrame.Builder> edit) throws IOException {
    for (int index = 1; index <= 4; index++) {
      network.stopReplica("lagos-" + index);
      network.startReplica("lagos-" + index, OperatorTestBase.createEditingHooks(edit));
    }
    runCommand(network.addProfile("status", "--wait=2m"));
  }

  /** Skips the dry runs, which each wait for a batch. */
  private static void executeCommands(EmbeddedNetwork network, int commandCount)
      throws IOException {
    try (OperatorSession session =
        new OperatorSession(
            ClientProfile.read(network.getFile("operator.toml")), new TimeoutOption())) {
      Administrator administrator = session.getAdministrator();
      List<PrivateKey> keys =
          List.of(
              KeyFiles.readPrivateKey(network.getFile("operator.key")),
              KeyFiles.readPrivateKey(network.getFile("cosigner.key")));
      for (int index = 0; index < commandCount; index++) {
        PublicKey key = PublicKey.parseHex(network.createKey("auditor-" + index));
        Command command =
            administrator.createCommand(
                Scope.NETWORK, List.of(new RegistryOperation.AddAuditor(key)));
        administrator.submitCommand(administrator.signCommand(command, keys));
      }
    }
  }

  private static Path createProposal(EmbeddedNetwork network, String name) {
    Path file = network.getFile(name + ".proposal");
    network.runApprovedCommand("auditor", "add", network.createKey(name), "--propose", file);
    return file;
  }
}
