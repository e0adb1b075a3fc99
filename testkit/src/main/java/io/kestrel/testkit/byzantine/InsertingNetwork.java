package io.kestrel.testkit.byzantine;

import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Adds a request to the replica's next proposal, and tries to certify the result. */
final class InsertingNetwork extends LyingNetwork {
  private final ReplicaObserver observer;
  private @Nullable LongFunction<Request> requestFactory;
  private @Nullable SubstituteRound substitute;

  InsertingNetwork(Network delegate, BooleanSupplier isActive, ReplicaObserver observer) {
    super(delegate, isActive);
    this.observer = observer;
  }

  /** {@code factory} takes the timestamp of the proposal. */
  void insertRequest(LongFunction<Request> factory) {
    requestFactory = factory;
  }

  @Override
  List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
    if (!(decodeAgreement(topic, message) instanceof Proposal proposal)) {
      return List.of(message);
    }
    VoterKey key = observer.findVoterKey();
    if (requestFactory != null && key != null) {
      BatchEditor editor = new BatchEditor(proposal.batch());
      editor.requests.add(
          new MarkedRequest(requestFactory.apply(editor.timestampMillis), new BitSet()));
      requestFactory = null;
      substitute =
          new SubstituteRound(
              key,
              proposal.round(),
              editor.createBatch(),
              certificate ->
                  key.listOtherVoters()
                      .forEach(voter -> sendDirectly(voter, topic, certificate.toBytes())));
    }
    return List.of(
        substitute != null && substitute.getRound().equals(proposal.round())
            ? substitute.getProposalMessage()
            : message);
  }

  @Override
  List<byte[]> rewriteReceivedMessage(PublicKey peer, Topic topic, byte[] message) {
    boolean isCollected =
        substitute != null
            && decodeAgreement(topic, message) instanceof VoteMessage vote
            && substitute.collectVote(peer, vote);
    return isCollected ? List.of() : List.of(message);
  }
}
