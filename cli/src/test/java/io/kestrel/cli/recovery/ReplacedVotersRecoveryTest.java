package io.kestrel.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.server.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A stopped network in which no voter of the genesis is left. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class ReplacedVotersRecoveryTest {
  private static final List<String> NAMES = List.of("joiner-1", "joiner-2", "joiner-3", "joiner-4");

  private EmbeddedNetwork old;
  private ReceiptFile receipt;

  @BeforeAll
  void replaceVoters(@TempDir Path directory) throws Exception {
    old = new EmbeddedNetwork(directory);
    old.start("lagos");
    old.admitBank(7, "bank", "lagos", "--account=1", "--count=2", "--credit-limit=unlimited");
    old.stopReplica("lagos-1");
    PathUtils.copyDirectory(old.getFile("lagos-1/data"), old.getFile("early"));
    old.startReplica("lagos-1");
    for (String name : NAMES) {
      old.createReplica("lagos", name);
      old.startReplica(name);
    }
    for (String name : NAMES) {
      old.runApprovedCommand(
          "member", "replace", name.replace("joiner", "lagos"), old.getFile(name + "/member.toml"));
    }
    EmbeddedNetwork.runCommand(
        "transfer",
        "submit",
        "--from=1",
        "--to=2",
        "--amount=1.00",
        "--currency=EUR",
        "--receipt-file=" + old.getFile("payment.receipt"),
        "--profile=" + old.getFile("bank.toml"));
    ReceiptFile written =
        ByteReader.decode(Files.readAllBytes(old.getFile("payment.receipt")), ReceiptFile::decode);
    receipt = new ReceiptFile(written.networkId(), written.receipt(), List.of());
    Files.write(old.getFile("compact.receipt"), receipt.toBytes());
    assertThat(
            Polling.waitUntil(
                () ->
                    inspectSource(old.getFile("joiner-1/data"))
                        .output()
                        .contains("from position %d on".formatted(getCertifiedSize())),
                Duration.ofMinutes(2)))
        .isTrue();
    NAMES.forEach(old::stopReplica);
    NAMES.forEach(name -> old.stopReplica(name.replace("joiner", "lagos")));
  }

  @AfterAll
  void stopNetwork() {
    old.close();
  }

  @Test
  void acceptsAReceiptWithoutConfigurationProofs(@TempDir Path disk) throws IOException {
    PathUtils.copyDirectory(old.getFile("joiner-1/data"), disk);
    String option = "--receipt=" + old.getFile("compact.receipt");
    String expectedLine = "Proved: the first %d entries".formatted(getCertifiedSize());

    assertThat(inspectSource(disk, option).output()).contains(expectedLine);
    PathUtils.cleanDirectory(disk.resolve("configurations"));
    assertThat(inspectSource(disk, option).output()).contains(expectedLine);
    assertThat(inspectSource(old.getFile("early"), option).output()).contains("Lost receipt");
  }

  @Test
  void rejectsSuchAReceiptWithAForgedSignature(@TempDir Path disk) throws IOException {
    PathUtils.copyDirectory(old.getFile("joiner-1/data"), disk);
    PathUtils.cleanDirectory(disk.resolve("configurations"));
    byte[] bytes = receipt.toBytes();
    byte[] checkpoint = receipt.receipt().checkpoint().toBytes();
    int offset = Bytes.indexOf(bytes, checkpoint);
    bytes[offset + checkpoint.length - 20] ^= 1;
    Path forged = Files.write(disk.resolve("forged.receipt"), bytes);

    for (Path source : List.of(disk, old.getFile("joiner-1/data"))) {
      assertThat(inspectSource(source, "--receipt=" + forged).errorOutput())
          .contains(forged + " is not a valid receipt");
    }
  }

  @Test
  void everySignatureFindsTheCurrentVoters(@TempDir Path directory) throws Exception {
    Path proposal = directory.resolve("proposal.toml");
    try (EmbeddedNetwork next = RecoverCommandTest.createSuccessor(old, directory.resolve("new"))) {
      assertThat(
              RecoverCommandTest.prepareRecovery(old, next, old.getFile("joiner-1/data")).output())
          .contains("no quorum of region=lagos answered");
      Files.copy(next.getFile("recovery/proposal.toml"), proposal);
      PathUtils.deleteDirectory(next.getFile("recovery"));
      String unsigned = Files.readString(proposal);
      for (String name : NAMES) {
        old.startReplica(name);
      }
      EmbeddedNetwork.runCommand(old.addProfile("status", "--wait", "2m"));

      CommandResult signed =
          CommandResult.runCommand(
              "recover", "sign", proposal, "--sign-with", old.getFile("operator.key"));
      // Only the profile's state file has the current voters.
      CommandResult prepared = RecoverCommandTest.prepareRecovery(old, next, old.getFile("early"));

      assertThat(signed.errorOutput()).contains("the old network still commits");
      assertThat(proposal).hasContent(unsigned);
      assertThat(prepared.errorOutput()).contains("the old network still commits");
      NAMES.forEach(old::stopReplica);
    }
  }

  private long getCertifiedSize() {
    return receipt.receipt().checkpoint().statement().size();
  }

  private CommandResult inspectSource(Path source, String... options) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("recover", "inspect", "--genesis", old.getGenesisFile(), source),
                Stream.of(options))
            .toArray());
  }
}
