package io.kestrel.cli.genesis;

import static io.kestrel.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.CommandResult;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.server.config.MemberFile;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenesisCommandTest {
  private final SeededNetwork network = new SeededNetwork(Ed25519.INSTANCE, 1);
  private final List<PublicKey> operatorKeys = network.createOperators(Scope.NETWORK).keys();
  private final List<Path> memberFiles = new ArrayList<>();

  @TempDir private Path directory;

  @BeforeEach
  void writeMemberFiles() throws IOException {
    for (int index = 0; index < 8; index++) {
      GenesisVoter voter =
          network.createVoter(
              network.createMember("r" + index, "[::1]:710" + index, "r" + index + ".test:7200"));
      memberFiles.add(directory.resolve(index + ".toml"));
      new MemberFile(index < 4 ? "lagos" : "sydney", voter.member(), voter.epochKeys())
          .write(memberFiles.getLast());
    }
  }

  @Test
  void writesAGenesisThatReadsBackWithItsNetworkId() {
    CommandResult result =
        runGenesis(
            "--preference=sydney",
            "--engine=lagos=pbft",
            "--region-operators=lagos=1:" + operatorKeys.get(0) + "," + operatorKeys.get(1));

    Genesis genesis = GenesisFile.read(getGenesisFile());
    assertThat(result.output()).contains(genesis.getNetworkId().toString());
    assertThat(genesis.getOperators()).isEqualTo(new OperatorSet(2, operatorKeys));
    assertThat(genesis.getClusters())
        .extracting(GenesisCluster::name)
        .containsExactly("sydney", "lagos");
    assertThat(genesis.getClusters().getFirst().operators()).isEqualTo(genesis.getOperators());
    assertThat(genesis.getClusters().getLast().operators())
        .isEqualTo(new OperatorSet(1, operatorKeys.subList(0, 2)));
    assertThat(genesis.getClusters().getLast().engineName()).isEqualTo("pbft");
    assertThat(runGenesis().errorOutput()).contains("already exists");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --threshold=4 | threshold=4 and keyCount=3
          --operator=abc | expected the 64 hexadecimal digits
          --operator=0000000000000000000000000000000000000000000000000000000000000000 | not a valid Ed25519
          --preference=tokyo | expected one of: lagos, sydney
          --acceptors=tokyo | expected one of: lagos, sydney
          --acceptors=lagos,lagos | expected distinct names
          --engine=lagos=raft | --engine names "raft"
          --snapshot-ms=0 | durationMillis=0
          """)
  void namesTheCauseOfABadOption(String option, String expectedMessage) {
    CommandResult result = runGenesis(option);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains(expectedMessage);
    assertThat(getGenesisFile()).doesNotExist();
  }

  @Test
  void listsTheAcceptorsOnlyIfSomeRegionIsNone() throws IOException {
    runGenesis("--acceptors=sydney,lagos");
    assertThat(GenesisFile.read(getGenesisFile()).getFormatVersion()).isEqualTo(2);
    Files.delete(getGenesisFile());

    assertThat(runGenesis("--acceptors=sydney").output()).containsPattern("lagos .* no");

    Genesis genesis = GenesisFile.read(getGenesisFile());
    assertThat(genesis.listAcceptorNames()).containsExactly("sydney");
    assertThat(ByteReader.decode(genesis.toBytes(), Genesis::decode).getTopology())
        .isEqualTo(genesis.getTopology());
  }

  @Test
  void refusesTooFewOrRepeatedVoters() {
    memberFiles.removeLast();
    assertThat(runGenesis().errorOutput()).contains("region sydney has voterCount=3");
    memberFiles.add(memberFiles.getLast());
    assertThat(runGenesis().errorOutput()).contains("voter r6 of region sydney repeats");
  }

  @Test
  void readsAFileSavedWithOtherLineEndingsButNotAnEditedOne() throws IOException {
    runGenesis();
    Hash networkId = GenesisFile.read(getGenesisFile()).getNetworkId();
    String text = Files.readString(getGenesisFile());

    Files.writeString(getGenesisFile(), "\uFEFF" + text.replace("\n", "\r\n"));
    assertThat(GenesisFile.read(getGenesisFile()).getNetworkId()).isEqualTo(networkId);
    Files.writeString(getGenesisFile(), text.replace(":7200", ":7201"));
    assertThatThrownBy(() -> GenesisFile.read(getGenesisFile()))
        .hasMessageContaining("use an unedited copy");
  }

  @Test
  void refusesVotersThatShareAnAddress() throws IOException {
    Path file = memberFiles.getLast();
    Files.writeString(file, Files.readString(file).replace("r7.test", "R0.test"));

    CommandResult result = runGenesis();

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("members r0 and r7 both have address=R0.test:7200");
  }

  @Test
  void createsAKeyOnceAndShowsItsPublicKey() {
    Path keyFile = directory.resolve("operator.key");
    String publicKey = runCommand("keygen", "--output", keyFile).output();

    assertThat(publicKey.strip()).matches("[0-9a-f]{64}");
    assertThat(runCommand("keygen", "--output", keyFile).exitCode()).isEqualTo(2);
    assertThat(runCommand("keygen", "--show", keyFile).output()).isEqualTo(publicKey);
  }

  private Path getGenesisFile() {
    return directory.resolve("genesis.toml");
  }

  private CommandResult runGenesis(String... options) {
    List<Object> arguments =
        new ArrayList<>(List.of("genesis", "--name=test", "--output=" + getGenesisFile()));
    operatorKeys.forEach(key -> arguments.add("--operator=" + key));
    arguments.addAll(List.of(options));
    arguments.addAll(memberFiles);
    return runCommand(arguments.toArray());
  }
}
