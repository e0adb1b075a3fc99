package io.kestrel.cli.operator;

import io.kestrel.command.OutputOptions;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that lists what is registered for all banks or for one. */
abstract class RegistryListing implements Callable<Integer> {
  @Parameters(paramLabel = "BANK_ID", arity = "0..1", description = "Only this bank.")
  private @Nullable Integer bankId;

  @Mixin private OperatorOptions options;

  abstract void printListing(
      OperatorSession session, ListRegistry.Builder query, OutputOptions output);

  @Override
  public final Integer call() throws IOException {
    try (OperatorSession session = options.openSession()) {
      ListRegistry.Builder query = ListRegistry.newBuilder();
      if (bankId != null && session.readRegistry(query.setBankId(bankId)).getBanksCount() == 0) {
        throw new InputException("bankId=" + bankId + " is unknown; see 'kestrel bank list'");
      }
      printListing(session, query, options.output);
    }
    return ExitCode.OK;
  }
}
