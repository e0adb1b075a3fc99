package io.kestrel.testkit.byzantine;

import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.testkit.forwarding.ForwardingSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The {@code censor} behavior. The replica ignores its clients' submissions, the requests of every
 * second bank and all control records. As leader it so certifies valid batches on time without
 * them.
 */
final class CensoringNetwork extends LyingNetwork {
  private final BooleanSupplier isActive;
  private final Runnable countAttempt;

  CensoringNetwork(Network delegate, BooleanSupplier isActive, Runnable countAttempt) {
    super(delegate, isActive);
    this.isActive = isActive;
    this.countAttempt = countAttempt;
  }

  SessionAcceptor decorateApi(SessionAcceptor api) {
    return sink -> {
      Session session = api.openSession(sink);
      return new ForwardingSession(session) {
        @Override
        public void onFrame(ClientFrame frame) {
          if (frame.hasSubmit() && isActive.getAsBoolean()) {
            countAttempt.run();
          } else {
            session.onFrame(frame);
          }
        }
      };
    };
  }

  @Override
  List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
    return List.of(message);
  }

  @Override
  List<byte[]> rewriteReceivedMessage(PublicKey peer, Topic topic, byte[] message) {
    if (topic == Topic.CONTROL_RECORDS) {
      countAttempt.run();
      return List.of();
    }
    if (topic == Topic.REQUESTS) {
      RequestBundle bundle = ByteReader.decode(message, RequestBundle::decode);
      List<Request> requests = new ArrayList<>(bundle.requests());
      if (requests.removeIf(request -> request.getHeader().bankId() % 2 == 0)) {
        countAttempt.run();
        return List.of(new RequestBundle(requests, bundle.verify(), bundle.spread()).toBytes());
      }
    }
    return List.of(message);
  }
}
