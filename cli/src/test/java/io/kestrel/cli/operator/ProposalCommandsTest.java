package io.kestrel.cli.operator;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.server.monitoring.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Proposals, and the rotation of operator keys. */
class ProposalCommandsTest extends OperatorTestBase {
  @Test
  void recordsProposalOnceAndOnlyWithEnoughSignatures() throws IOException {
    String key = network.createKey("auditor");
    Path file = network.getFile("proposal.toml");
    assertFailure(2, "expected threshold=2", network.addProfile("auditor", "add", key));

    runCommand(network.addProfile("auditor", "add", key, "--propose", file));
    assertThat(runCommand("proposal", "show", file)).contains("AddAuditor", key);
    assertFailure(1, "too_few_signatures", network.addProfile("proposal", "submit", file));

    Path copy = Files.copy(file, network.getFile("copy.toml"));
    runCommand("proposal", "sign", copy, "--key", network.getFile("cosigner.key"));
    String result = runCommand(network.addProfile("proposal", "submit", file, copy));
    assertThat(result).startsWith("Recorded at position");
    assertThat(runCommand(network.addProfile("proposal", "submit", copy))).isEqualTo(result);

    Files.writeString(copy, Files.readString(copy).replace(key, network.createKey("other")));
    assertFailure(2, "changed after it was signed", "proposal", "show", copy);
  }

  @Test
  void pendingProposalsExecuteInAnyOrderUnlessWithdrawnOrExpired() throws InterruptedException {
    Path expired = createSignedProposal("expired", "1ms");
    Path first = createSignedProposal("first", "1h");
    Path second = createSignedProposal("second", "1h");
    Path withdrawn = createSignedProposal("withdrawn", "1h");

    network.runApprovedCommand(
        "proposal",
        "withdraw",
        "--of-network",
        showProposal(withdrawn).path("command_hash").asString());
    runCommand(network.addProfile("proposal", "submit", second));
    runCommand(network.addProfile("proposal", "submit", first));

    assertFailure(1, "command_withdrawn", network.addProfile("proposal", "submit", withdrawn));
    long expiryMillis =
        Instant.parse(showProposal(expired).path("expiry").asString()).toEpochMilli();
    waitUntil(
        () ->
            Json.parseLeniently(runCommand(network.addProfile("status", "--json")))
                .at("/0/voters")
                .valueStream()
                .allMatch(
                    voter ->
                        voter.at("/details/ordering/chain_time_millis").asLong(0) > expiryMillis));
    // Its batch is later than the expiry, so every voter that has executed it knows that the expiry
    // is final.
    network.runApprovedCommand("auditor", "add", network.createKey("later"));
    assertFailure(1, "command_expired", network.addProfile("proposal", "submit", expired));
  }

  @Test
  void withdrawalTakesTheScopeOfTheProposal() {
    Path file = network.getFile("addition.proposal");
    network.runApprovedCommand(
        "member", "add", network.createReplica("lagos", "lagos-5"), "--propose", file);
    String hash = showProposal(file).path("command_hash").asString();
    String approval = "--sign-with=" + network.getFile("cosigner.key");

    assertFailure(
        2,
        "--of-region NAME or --of-network",
        network.addProfile("proposal", "withdraw", hash, approval));
    assertFailure(
        2,
        "operators of cluster 0",
        network.addProfile("proposal", "withdraw", file, "--of-network", approval));
    network.runApprovedCommand("proposal", "withdraw", file);

    assertFailure(
        1, "command_withdrawn", network.addProfile("proposal", "submit", file, "--no-wait"));
  }

  @Test
  void signatureOfAKeyThatIsNoOperatorDoesNotVoidAProposal() {
    Path file = createSignedProposal("auditor", "1h");
    network.createKey("former");
    runCommand("proposal", "sign", file, "--key", network.getFile("former.key"));

    assertThat(runCommand(network.addProfile("proposal", "submit", file))).startsWith("Recorded");
  }

  @Test
  void rotationNeedsTheNewKeyAndSucceedsWithoutTheProfilesKey() {
    String key = network.createKey("successor");
    Path file = network.getFile("rotation.toml");
    assertThatThrownBy(
            () ->
                network.runApprovedCommand(
                    "operator", "rotate", "--operator", key, "--threshold=1"))
        .hasMessageContaining("proof of possession");
    network.runApprovedCommand(
        "operator", "rotate", "--operator", key, "--threshold=1", "--propose", file);
    assertFailure(1, "new_key_unsigned", network.addProfile("proposal", "submit", file));

    runCommand("proposal", "sign", file, "--key", network.getFile("successor.key"));

    assertThat(runCommand(network.addProfile("proposal", "submit", file)))
        .startsWith("Recorded at position");
  }

  @Test
  void reportsSuccessOfRotationThatRemovesItsOwnKey() {
    assertThat(
            network.runApprovedCommand(
                "operator",
                "rotate",
                "--of-region=lagos",
                "--operator",
                network.createKey("regional"),
                "--sign-with=" + network.getFile("regional.key"),
                "--threshold=1"))
        .contains("Recorded");
    assertThat(
            network.runApprovedCommand(
                "operator",
                "rotate",
                "--operator",
                network.createKey("successor"),
                "--sign-with=" + network.getFile("successor.key"),
                "--threshold=1"))
        .contains("Recorded");
  }

  @Test
  void rotatesOperatorsOfOneRegion() {
    String key = network.createKey("successor");

    network.runApprovedCommand(
        "operator",
        "rotate",
        "--of-region=lagos",
        "--operator",
        key,
        "--threshold=1",
        "--sign-with",
        network.getFile("successor.key"));

    assertThat(runCommand(network.addProfile("operator", "list")))
        .containsPattern("region lagos +1 +" + key);
    Path memberFile = network.createReplica("lagos", "lagos-5");
    assertFailure(2, "signatureCount=0", network.addProfile("member", "add", memberFile));
  }

  private Path createSignedProposal(String name, String lifetime) {
    Path file = network.getFile(name + ".proposal");
    network.runApprovedCommand(
        "auditor", "add", network.createKey(name), "--propose", file, "--expires-in", lifetime);
    return file;
  }

  private static JsonNode showProposal(Path file) {
    return Json.parseLeniently(runCommand("proposal", "show", file, "--json"));
  }
}
