package io.kestrel.cli;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;

import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts an {@link EmbeddedNetwork} of one region, lagos, under the oldest rules. */
public final class Version1Network {
  private Version1Network() {}

  public static void startWithRulesVersion1(EmbeddedNetwork network) throws IOException {
    Path templateFile = network.getFile("template.toml");
    List<String> names = List.of("lagos-1", "lagos-2", "lagos-3", "lagos-4");
    List<Object> arguments =
        new ArrayList<>(List.of("genesis", "--name=upgraded", "--output", templateFile));
    arguments.add("--operator=" + network.createKey("operator"));
    arguments.add("--operator=" + network.createKey("cosigner"));
    names.forEach(name -> arguments.add(network.createReplica("lagos", name, "--first-voter")));
    runCommand(arguments.toArray());
    Genesis template = GenesisFile.read(templateFile);
    GenesisFile.write(
        network.getGenesisFile(),
        new Genesis(
            template.getBaseName(),
            template.getSnapshotInterval(),
            template.getOperators(),
            template.getClusters()));
    network.writeProfile("operator", "lagos", "state_file = 'operator.state'");
    for (String name : names) {
      network.startReplica(name);
    }
    runCommand(network.addProfile("status", "--wait=2m"));
  }
}
