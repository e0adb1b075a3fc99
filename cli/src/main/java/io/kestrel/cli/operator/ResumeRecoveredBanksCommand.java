package io.kestrel.cli.operator;

import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import picocli.CommandLine.Command;

/** {@code kestrel recover resume}. */
@Command(
    name = "resume",
    description = {
      "Let the banks of a recovered network submit again.",
      "First repeat the lost revocations, suspensions, freezes and limits. A bank that a command"
          + " has suspended stays suspended."
    },
    footer = "%nExample:%n  kestrel recover resume --profile operator.toml")
public final class ResumeRecoveredBanksCommand extends GovernanceCommand {
  @Override
  Operation createOperation(OperatorSession session) {
    return new RegistryOperation.ResumeRecoveredBanks();
  }
}
