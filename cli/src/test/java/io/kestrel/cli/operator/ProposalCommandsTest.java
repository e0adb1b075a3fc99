package io.kestrel.cli.operator;

import static io.kestrel.cli.operator.OperatorTestBase.assertFailure;
import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.CommandResult;
import io.kestrel.client.KestrelException;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.server.ServerHooks;
import io.kestrel.support.Json;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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
    assertThat(runCommand("proposal", "show", file)).contains("add_auditor(key=", key);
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
  void rejectionThatIsNotFinalMentionsEarlierSubmissions() {
    String key = network.createKey("auditor");
    Path file = network.getFile("removal.proposal");
    network.runApprovedCommand("auditor", "add", key);
    network.runApprovedCommand("auditor", "remove", key, "--propose", file);
    network.runApprovedCommand("auditor", "remove", key);

    assertFailure(1, "can still take effect", network.addProfile("proposal", "submit", file));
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
        "operators of the region with cluster_id=0",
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

  @Test
  void insufficientSignaturesReachNoVoter() throws IOException {
    Queue<SignedCommand> receivedCommands = new ConcurrentLinkedQueue<>();
    restartRegion("lagos", createRecordingHooks(receivedCommands));
    runCommand(network.addProfile("status", "--wait=2m"));
    String key = network.createKey("new");
    Path addition = network.getFile("addition.proposal");
    Path rotation = network.getFile("rotation.proposal");
    runCommand(network.addProfile("auditor", "add", key, "--propose", addition));
    network.runApprovedCommand(
        "operator", "rotate", "--operator", key, "--threshold=1", "--propose", rotation);

    assertFailure(1, "too_few_signatures", network.addProfile("proposal", "submit", addition));
    assertFailure(1, "new_key_unsigned", network.addProfile("proposal", "submit", rotation));
    try (OperatorSession session = openSession()) {
      List<Operation> operations = CommandProposal.read(addition).getCommand().operations();
      assertThatExceptionOfType(KestrelException.class)
          .isThrownBy(
              () ->
                  session
                      .getAdministrator()
                      .executeCommand(Scope.NETWORK, operations, session.getSigner()))
          .matches(exception -> exception.isRejectedWith(ResultCode.TOO_FEW_SIGNATURES));
    }

    assertThat(receivedCommands).isNotEmpty().allMatch(command -> command.signatures().isEmpty());
  }

  /** The voters answer so if the operators change just before the submission. */
  @Test
  void rejectionThatARotationCanUndoNamesTheWithdrawal() throws IOException {
    Path file = createSignedProposal("auditor", "1h");
    network.runApprovedCommand("proposal", "withdraw", file);
    AtomicReference<ResultCode> result = new AtomicReference<>(ResultCode.COMMAND_WITHDRAWN);
    restartWithEditedReplies(
        "lagos",
        frame -> {
          if (frame.getFailure().getCode() == ErrorCode.COMMAND_REJECTED) {
            frame.getFailureBuilder().setResultCode(result.get().getNumber());
          }
        });
    runCommand(network.addProfile("status", "--wait=2m"));
    Object[] submission = network.addProfile("proposal", "submit", file);

    assertThat(CommandResult.runCommand(submission).errorOutput())
        .contains("command_withdrawn")
        .doesNotContain("kestrel proposal withdraw");
    for (ResultCode code : List.of(ResultCode.TOO_FEW_SIGNATURES, ResultCode.NEW_KEY_UNSIGNED)) {
      result.set(code);
      assertFailure(1, "kestrel proposal withdraw", submission);
    }
  }

  @Test
  void executedProposalKeepsItsReceiptAfterItsSignersAreReplaced() {
    Path file = createSignedProposal("auditor", "1h");
    String result = runCommand(network.addProfile("proposal", "submit", file));
    network.runApprovedCommand(
        "operator",
        "rotate",
        "--threshold=2",
        "--operator=" + showProposal(file).at("/signers/0").asString(),
        "--operator=" + network.createKey("successor"),
        "--sign-with=" + network.getFile("successor.key"));

    assertThat(runCommand(network.addProfile("proposal", "submit", file))).isEqualTo(result);
  }

  @Test
  void expiryFollowsANetworkTimeThatIsAheadUnlessOneVoterClaimsIt() throws Exception {
    Instant chainTime = Instant.now().plus(Duration.ofDays(1));
    ServerHooks hooks =
        createEditingHooks(
            frame -> {
              if (frame.hasState()) {
                frame
                    .getStateBuilder()
                    .setChainTimeMillis(chainTime.toEpochMilli())
                    .setNetworkTimeMillis(chainTime.toEpochMilli());
              }
            });

    restartReplica("lagos-1", hooks);
    runCommand(network.addProfile("status", "--wait=2m"));
    assertThat(readExpiry(createSignedProposal("first", "1h")))
        .isBeforeOrEqualTo(Instant.now().plus(Duration.ofHours(1)));

    restartRegion("lagos", hooks);
    runCommand(network.addProfile("status", "--wait=2m"));
    // A client ignores the chain time until a quorum has confirmed the configuration.
    AtomicInteger attemptCount = new AtomicInteger();
    waitUntil(
        () ->
            readExpiry(createSignedProposal("attempt-" + attemptCount.incrementAndGet(), "1h"))
                    .toEpochMilli()
                == chainTime.plusSeconds(3_590).toEpochMilli());
  }

  @Test
  void chainTimeThatIsAheadInOneRegionDoesNotDelayTheExpiry() throws Exception {
    Instant chainTime = Instant.now().plus(Duration.ofDays(1));
    restartRegion(
        "lagos",
        createEditingHooks(
            frame -> {
              if (frame.hasState()) {
                frame.getStateBuilder().setChainTimeMillis(chainTime.toEpochMilli());
              }
            }));
    runCommand(network.addProfile("status", "--wait=2m"));

    AtomicInteger attemptCount = new AtomicInteger();
    waitUntil(
        () -> {
          Path file = createSignedProposal("lead-" + attemptCount.incrementAndGet(), "1h");
          assertThat(readExpiry(file)).isBeforeOrEqualTo(Instant.now().plus(Duration.ofHours(1)));
          return CommandProposal.read(file).getCommand().getMaxTimestampMillis()
              == chainTime.plusSeconds(3_590).toEpochMilli();
        });
  }

  private static Instant readExpiry(Path file) {
    return Instant.parse(showProposal(file).path("expiry").asString());
  }

  private OperatorSession openSession() throws IOException {
    return new OperatorSession(
        ClientProfile.read(network.getFile("operator.toml")), new TimeoutOption());
  }

  private static ServerHooks createRecordingHooks(Queue<SignedCommand> receivedCommands) {
    return new ServerHooks() {
      @Override
      public SessionAcceptor decorateApi(SessionAcceptor api) {
        return sink -> {
          Session session = api.openSession(sink);
          return (Session)
              Proxy.newProxyInstance(
                  Session.class.getClassLoader(),
                  new Class<?>[] {Session.class},
                  (_, method, arguments) -> {
                    if (arguments != null
                        && arguments[0] instanceof ClientFrame call
                        && call.hasSubmitCommand()) {
                      receivedCommands.add(
                          ByteReader.decode(
                              call.getSubmitCommand().getCommand().toByteArray(),
                              SignedCommand::decode));
                    }
                    return method.invoke(session, arguments);
                  });
        };
      }
    };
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
