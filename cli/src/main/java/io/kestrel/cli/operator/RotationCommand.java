package io.kestrel.cli.operator;

import io.kestrel.client.CommandReceipt;
import io.kestrel.client.Signer;
import io.kestrel.client.admin.Administrator;
import io.kestrel.client.admin.RequiredSigners;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.key.KeyLocation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.command.Scope;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel rotation}. */
@Command(
    name = "rotation",
    description = "Set when a region replaces its voters with spares, and pause that.",
    subcommands = {
      RotationCommand.SetPolicy.class,
      RotationCommand.Pause.class,
      RotationCommand.Resume.class
    },
    footer = "%n'kestrel status' shows the policy, the spares and the replacements.")
public final class RotationCommand {
  /** A command that any one operator of the session's region signs. */
  abstract static class AnyOperatorCommand implements Callable<Integer> {
    /** Another operator's pause or revocation must not void this one. */
    private static final int SEQUENCE_COUNT = 64;

    private record Result(long position, String result) {}

    @Option(
        names = "--sign-with",
        paramLabel = "KEY",
        converter = KeyLocation.Converter.class,
        description =
            "The key file or PKCS#11 URI of an operator of the region. Default: the profile's key.")
    private List<KeyLocation> keys = new ArrayList<>();

    @Mixin private OperatorOptions options;

    abstract Operation createOperation(OperatorSession session);

    @Override
    public final Integer call() throws IOException {
      try (OperatorSession session = options.openSession()) {
        Administrator administrator = session.getAdministrator();
        Scope scope = new Scope.AnyOperatorScope(session.getClusterId());
        var command =
            administrator.createCommand(
                scope,
                List.of(createOperation(session)),
                Administrator.DEFAULT_LIFETIME,
                SEQUENCE_COUNT);
        Signer signer = keys.isEmpty() ? session.getSigner() : keys.getFirst().openSigner();
        if (!RequiredSigners.create(administrator.getMembership(), command)
            .containsKey(signer.getPublicKey())) {
          throw new InputException(
              "key=%s, expected an operator of region %s; pass one with --sign-with KEY_FILE"
                  .formatted(signer.getPublicKey(), session.getRegion()));
        }
        administrator.checkNewCommand(command);
        CommandReceipt receipt =
            administrator.submitCommand(administrator.signCommand(command, signer));
        options.output.printOutcome(
            new Result(receipt.getPosition(), receipt.getResult().getName()),
            "Recorded at position " + receipt.getPosition() + ".");
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "set",
      description =
          "Set the policy by which the region replaces its voters, or replace that policy.",
      footer =
          "%nExample:%n  kestrel rotation set --region lagos --max-changes-per-hour 20"
              + " --replace-unreachable-after 10m --profile operator.toml")
  static final class SetPolicy extends MemberCommand.MemberChange {
    @Option(
        names = "--max-changes-per-hour",
        required = true,
        paramLabel = "N",
        description = "The most replacements within any hour, from 1 to 3600.")
    private int maxChangesPerHour;

    @Option(
        names = "--replace-unreachable-after",
        required = true,
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description =
            "Replace a voter that is silent for this long; at least 3s. Allow for a reboot.")
    private Duration unreachableTimeout;

    @Option(
        names = "--max-age",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Replace a voter that has voted for this long. Default: never.")
    private @Nullable Duration maxAge;

    @Option(
        names = "--warm-spares",
        paramLabel = "N",
        description =
            "How many spares keep a copy of the ledger, from 1 to 8. Default: ${DEFAULT-VALUE}.")
    private int warmSpareCount = RotationPolicy.DEFAULT_WARM_SPARE_COUNT;

    @Override
    Operation createOperation(OperatorSession session) {
      return new RotationOperation.SetRotationPolicy(
          new RotationPolicy(
              maxChangesPerHour,
              unreachableTimeout.toMillis(),
              maxAge == null ? RotationPolicy.NO_MAX_AGE : maxAge.toMillis(),
              warmSpareCount));
    }
  }

  @Command(
      name = "pause",
      description = {
        "Withdraw the replacement in progress, and start no other until 'rotation resume'.",
        "One operator's signature suffices."
      },
      footer = "%nExample:%n  kestrel rotation pause --region lagos --profile operator.toml")
  static final class Pause extends AnyOperatorCommand {
    @Override
    Operation createOperation(OperatorSession session) {
      return new RotationOperation.PauseRotation();
    }
  }

  @Command(
      name = "resume",
      description = "End a pause. It needs the threshold of the region's operators.",
      footer = "%nExample:%n  kestrel rotation resume --region lagos --profile operator.toml")
  static final class Resume extends MemberCommand.MemberChange {
    @Override
    Operation createOperation(OperatorSession session) {
      return new RotationOperation.ResumeRotation();
    }
  }
}
