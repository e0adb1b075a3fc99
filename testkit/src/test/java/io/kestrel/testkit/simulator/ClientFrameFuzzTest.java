package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.fixture.ByteMutator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Mutates the bytes of valid calls, and so also the signed formats inside them. */
class ClientFrameFuzzTest extends ApiScenario {
  private static final int FRAME_COUNT = Integer.getInteger("fuzz.frameCount", 20_000);

  @Test
  void mutatedCallsStopNoReplicaAndRecordNothingUnsigned() {
    Transfer settled = createTransfer(1, 5);
    long position = settleTransfer(settled);
    SignedCommand command =
        simulation
            .getKeys()
            .createCommandSigner(simulation.getGenesis())
            .signCommand(
                new Command(
                    Scope.NETWORK,
                    1,
                    List.of(new RegistryOperation.OpenAccounts(0, 100, 1, "EUR", 0))));
    List<ClientFrame.Builder> calls =
        List.of(
            bank.createSubmit(
                0, bank.getChainTimeMillis() + 60_000, List.of(createTransfer(1, 1), settled)),
            bank.createSubmit(
                0,
                bank.getChainTimeMillis() + 60_000,
                List.of(
                    createTransfer(1, 5).withAlternateId(settled.id()).withDetailsHash(Hash.ZERO),
                    Transfer.createCancellation(new UUID(1, 1), new UUID(1, 2)))),
            bank.createSubmit(
                0,
                bank.getChainTimeMillis() + 60_000,
                List.of(Transfer.createMigration(new UUID(1, 3), KeyPolicy.UETR_ONLY))),
            bank.createSubmit(
                new RequestHeader(HOME, 0, 0, bank.getChainTimeMillis() + 60_000, 1),
                List.of(createTransfer(1, 1))),
            ClientFrame.newBuilder().setAuthenticate(bank.createBankAuthentication(1)),
            Calls.submitCommand(command, false),
            Calls.submitCommand(command, true),
            Calls.getEntries(position, 1).setMinSize(1).setConsistencySize(1),
            Calls.getBalance(0, position + 1),
            Calls.getLinkedEntries(
                read -> read.setAccountId(0).setNewestPosition(position).setMaxCount(9)),
            Calls.scanFeed(0, position, 9),
            Calls.findTransfer(0, settled.id(), 1),
            Calls.subscribeToFeed(0));
    RandomGenerator random = simulation.splitRandom();

    FrameClient session = bank.authenticateOperator();
    for (int count = 0; count < FRAME_COUNT; count++) {
      if (session.isClosed() || count % 1_000 == 0) {
        session.disconnect();
        session = connect(HOME, random.nextInt(5)).authenticateBank(0).authenticateOperator();
      }
      byte[] bytes = calls.get(random.nextInt(calls.size())).build().toByteArray();
      parseFrame(ByteMutator.mutateBytes(bytes, random)).ifPresent(session::startCall);
      simulation.runFor(Duration.ofNanos(200_000));
    }

    assertThat(simulation.getLog().getCount("invalid_request_signature")).isPositive();
    simulation.getBanks().awaitReceipts(List.of(HOME, REMOTE), FrameClient.TIMEOUT);
    simulation.finish(FrameClient.TIMEOUT);
  }

  /** The transport ends a stream whose frame is not protobuf before the replica sees it. */
  private static Optional<ClientFrame.Builder> parseFrame(byte[] bytes) {
    try {
      return Optional.of(ClientFrame.parseFrom(bytes).toBuilder());
    } catch (InvalidProtocolBufferException exception) {
      return Optional.empty();
    }
  }
}
