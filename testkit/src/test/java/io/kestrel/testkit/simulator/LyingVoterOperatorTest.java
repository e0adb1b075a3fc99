package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.forwarding.ForwardingSession;
import io.kestrel.testkit.forwarding.ForwardingSink;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One voter lies to an operator. Each test puts it at every index, so that it is asked first, and
 * last.
 */
class LyingVoterOperatorTest extends MembershipScenario {
  private UnaryOperator<ServerFrame> replyEdit = UnaryOperator.identity();
  private UnaryOperator<ClientFrame> callEdit = UnaryOperator.identity();
  private OperatorClient operator;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void falseViewDecidesNothing(int liarIndex) {
    startWithLiar(liarIndex);
    SimulatedReplica learner = simulation.createLearner(FRANKFURT);
    await(
        simulation
            .getOperator()
            .submit(
                new Scope.RegionScope(FRANKFURT),
                List.of(new MemberOperation.AddMember(learner.getMember()))));
    await(operator.readMembership());
    simulation.runFor(Duration.ofSeconds(2));
    Membership expected = await(operator.getMembership());
    List<Consumer<Membership.Builder>> lies =
        List.of(
            view -> view.getNetworkOperatorsBuilder().setNextSequence(1_000),
            view -> view.getClustersBuilder(0).setClusterId(7),
            view -> view.getClustersBuilder(0).removeMembers(4),
            view -> view.getClustersBuilder(0).getMembersBuilder(4).setResponsive(true),
            view -> view.getClustersBuilder(0).getMembersBuilder(0).setResponsive(false),
            view ->
                view.getClustersBuilder(0).getRequestedChangesBuilder(0).setWaitReason("wipe it"),
            view -> view.clearClusters().setLedgerSize(1_000),
            view -> view.setLedgerSize(1_000),
            view -> view.setRulesVersion(Rules.V1));

    for (Consumer<Membership.Builder> lie : lies) {
      editViews(lie);
      assertThat(await(operator.getMembership())).as("view").isEqualTo(expected);
      assertThat(await(operator.readMembership()).value().view()).as("view").isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void falseResultCodeDoesNotReplaceTheRejection(int liarIndex) {
    startWithLiar(liarIndex);
    replyEdit =
        frame ->
            frame.hasFailure()
                ? frame.toBuilder()
                    .setFailure(
                        frame.getFailure().toBuilder()
                            .setResultCode(ResultCode.SEQUENCE_USED.getNumber()))
                    .build()
                : frame;

    assertRemovalIsRejected();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void falseExplanationDoesNotHideTheTrueOne(int liarIndex) {
    startWithLiar(liarIndex);
    replyEdit =
        frame ->
            frame.hasFailure()
                ? frame.toBuilder()
                    .setFailure(frame.getFailure().toBuilder().setMessage("it has executed"))
                    .build()
                : frame;

    assertRemovalIsRejected();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void falseAcknowledgementDoesNotPassADryRun(int liarIndex) {
    startWithLiar(liarIndex);
    replyEdit =
        frame ->
            frame.hasFailure()
                ? frame.toBuilder().setAcknowledgement(Acknowledgement.getDefaultInstance()).build()
                : frame;

    assertRemovalIsRejected();
  }

  /** Every voter shortens its page, since timing decides whose page the client takes. */
  @Test
  void shortPageDoesNotTruncateTheHistory() {
    startWithLiar(0, 1, 2, 3);
    SimulatedReplica added = addMember(FRANKFURT);
    waitUntilVoting(added);
    simulation.runFor(Duration.ofSeconds(2));
    await(simulation.getOperator().removeMember(added, false));
    switchOff(added);
    callEdit =
        frame ->
            frame.hasGetLinkedEntries()
                ? frame.toBuilder()
                    .setGetLinkedEntries(frame.getGetLinkedEntries().toBuilder().setMaxCount(1))
                    .build()
                : frame;

    assertThat(await(operator.getMembershipHistory(FRANKFURT, 20)).value())
        .as("history")
        .hasSize(2);
  }

  private void assertRemovalIsRejected() {
    SignedCommand removal =
        SignedCommand.createUnsigned(
            new Command(
                new Scope.RegionScope(FRANKFURT),
                0,
                List.of(new MemberOperation.RemoveMember("frankfurt-0", true))));
    for (int count = 0; count < 48; count++) {
      // Each connection asks the voters in another order.
      RegionConnection connection = simulation.openConnection("operator", FRANKFURT);
      Throwable failure =
          await(openOperator(connection).checkCommand(removal).handle((_, cause) -> cause));
      connection.close();
      assertThat(
              failure instanceof KestrelException rejection
                  && rejection.isRejectedWith(ResultCode.TOO_FEW_VOTERS))
          .as("rejection by %s", failure)
          .isTrue();
      assertThat(failure).hasMessageContaining("voterCount would be 3");
    }
  }

  private void editViews(Consumer<Membership.Builder> lie) {
    replyEdit =
        frame -> {
          ServerFrame.Builder edited = frame.toBuilder();
          if (frame.hasMembership()) {
            lie.accept(edited.getMembershipBuilder());
          }
          return edited.build();
        };
  }

  private void startWithLiar(int... liarIndexes) {
    createNetwork(UnaryOperator.identity(), 4);
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public SessionAcceptor decorateApi(SessionAcceptor api) {
            return sink -> openLyingSession(api, sink);
          }
        };
    IntStream.of(liarIndexes).forEach(index -> simulation.getReplicas().get(index).setHooks(hooks));
    simulation.start();
    operator = openOperator(simulation.openConnection("operator", FRANKFURT));
  }

  private Session openLyingSession(SessionAcceptor api, FrameSink sink) {
    FrameSink lyingSink =
        new ForwardingSink(sink) {
          @Override
          public void send(ServerFrame frame) {
            super.send(replyEdit.apply(frame));
          }
        };
    return new ForwardingSession(api.openSession(lyingSink)) {
      @Override
      public void onFrame(ClientFrame frame) {
        super.onFrame(callEdit.apply(frame));
      }
    };
  }

  private OperatorClient openOperator(RegionConnection connection) {
    PrivateKey key = simulation.getKeys().getOperatorKeys(Scope.NETWORK).getFirst();
    return connection.openOperator(Signer.create(FastSignatureScheme.INSTANCE, key));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("the answer", future, TIMEOUT);
  }
}
