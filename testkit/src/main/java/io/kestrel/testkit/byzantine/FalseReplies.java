package io.kestrel.testkit.byzantine;

import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.api.checkpoint.CheckpointMessage;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.testkit.forwarding.ForwardingSession;
import io.kestrel.testkit.forwarding.ForwardingSink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The {@code false_reply} behavior: while it is active, a replica lies in its answers to clients
 * and in the checkpoint signatures that it shares. It signs its lies with its real epoch key, so
 * only thresholds and proofs can expose them. The decorators run on the stage of the port that they
 * wrap.
 */
final class FalseReplies {
  private final SigningContext signing;
  private final EpochKeyStore epochKeys;
  private final RandomGenerator random;
  private final BooleanSupplier isActive;
  private final Runnable countAttempt;

  FalseReplies(
      SigningContext signing,
      EpochKeyStore epochKeys,
      RandomGenerator random,
      BooleanSupplier isActive,
      Runnable countAttempt) {
    this.countAttempt = countAttempt;
    this.signing = signing;
    this.epochKeys = epochKeys;
    this.random = random;
    this.isActive = isActive;
  }

  SessionAcceptor decorateApi(SessionAcceptor api) {
    return sink -> openLyingSession(api, sink);
  }

  Network decorateNetwork(Network network) {
    ReplyForger forger = new ReplyForger(signing, epochKeys, random);
    return new LyingNetwork(network, isActive) {
      @Override
      List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
        if (topic == Topic.CHECKPOINTS
            && ByteReader.decode(message, CheckpointMessage::decode)
                instanceof CheckpointMessage.Share(var signed)) {
          countAttempt.run();
          return List.of(new CheckpointMessage.Share(forger.forgeShare(signed)).toBytes());
        }
        return List.of(message);
      }
    };
  }

  /** Stands between the transport and the honest session, in both directions. */
  private Session openLyingSession(SessionAcceptor api, FrameSink sink) {
    ReplyForger forger = new ReplyForger(signing, epochKeys, random);
    Map<Long, ClientFrame> openReads = new HashMap<>();
    FrameSink lyingSink =
        new ForwardingSink(sink) {
          @Override
          public void send(ServerFrame frame) {
            ClientFrame read = openReads.remove(frame.getCallId());
            ServerFrame sent = isActive.getAsBoolean() ? forger.forgeFrame(frame, read) : frame;
            if (!sent.equals(frame)) {
              countAttempt.run();
            }
            super.send(sent);
          }
        };
    return new ForwardingSession(api.openSession(lyingSink)) {
      @Override
      public void onFrame(ClientFrame frame) {
        if (frame.hasGetBalance()
            || frame.hasGetBalances()
            || frame.hasFindTransfers()
            || frame.hasFindSettlement()
            || frame.hasConfirmProgress()) {
          openReads.put(frame.getCallId(), frame);
        }
        super.onFrame(frame);
        // The most harmful refusal is that of a request that is being ordered.
        if (frame.hasSubmit() && isActive.getAsBoolean() && random.nextInt(4) == 0) {
          countAttempt.run();
          sink.send(forger.forgeRefusal(frame.getCallId()));
        }
      }
    };
  }
}
