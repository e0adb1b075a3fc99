package io.kestrel.cli.operator;

import io.kestrel.client.EntryReceipt;
import io.kestrel.command.Staleness;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Configuration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code kestrel member pins}. */
@Command(
    name = "pins",
    description = {
      "Print the verified voters of the genesis regions, as a pins.txt.",
      "With that file beside its genesis, a new client or replica skips the earlier epochs."
    },
    footer = "%nExample:%n  kestrel member pins --profile operator.toml > pins.txt")
final class MemberPinsCommand implements Callable<Integer> {
  @Mixin private OperatorOptions options;

  @Override
  public Integer call() throws IOException {
    try (OperatorSession session = options.openSession()) {
      Genesis genesis = session.readGenesis();
      List<Configuration> configurations = new ArrayList<>();
      for (int clusterId : genesis.getTopology().clusterIds()) {
        var history = session.getOperator().getMembershipHistory(clusterId, 1);
        for (EntryReceipt receipt : Staleness.requireCurrent(options.timeout.await(history))) {
          if (receipt.getEntry() instanceof MembershipEntry entry) {
            configurations.add(entry.nextConfiguration());
          }
        }
      }
      String text = new PinList(configurations).formatFile(genesis);
      options.output.print(Map.of("pins", text), text.stripTrailing());
    }
    return ExitCode.OK;
  }
}
