package io.kestrel.cli.operator;

import io.kestrel.command.PublicKeyConverter;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code kestrel auditor}. */
@Command(
    name = "auditor",
    description = "Grant and withdraw the right to read the whole ledger.",
    subcommands = {AuditorCommand.Add.class, AuditorCommand.Remove.class})
public final class AuditorCommand {
  /** A change of one auditor. */
  abstract static class AuditorChange extends GovernanceCommand {
    @Parameters(
        paramLabel = "PUBLIC_KEY",
        converter = PublicKeyConverter.class,
        description = "The auditor's public key.")
    PublicKey key;
  }

  @Command(
      name = "add",
      description = "Let a key read every entry and balance.",
      footer = "%nExample:%n  kestrel auditor add KEY --profile operator.toml")
  static final class Add extends AuditorChange {
    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.AddAuditor(key);
    }
  }

  @Command(
      name = "remove",
      description = "Withdraw an auditor's access.",
      footer = "%nExample:%n  kestrel auditor remove KEY --profile operator.toml")
  static final class Remove extends AuditorChange {
    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.RemoveAuditor(key);
    }
  }
}
