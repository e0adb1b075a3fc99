package io.kestrel.server.transport;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.runtime.WorkerPools;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * Runs DTLS handshakes on a thread of its own, where they delay no message. It keeps one handshake
 * for each peer and direction. Thread-safe.
 */
final class DtlsHandshaker {
  private static final int MAX_HANDSHAKE_COUNT = 512;

  /** Receives the results, on the handshake thread. */
  interface Listener {
    void sendFlight(PublicKey peer, HandshakeFlight flight);

    void onEstablished(PublicKey peer, boolean isClient, DtlsSession session);
  }

  private record Key(PublicKey peer, boolean isClient) {}

  private final TlsContexts tls;
  private final Diagnostics diagnostics;
  private final Listener listener;
  private final Executor executor =
      WorkerPools.createExecutor("dtls-handshake", 1, Thread.NORM_PRIORITY);
  private final SecureRandom random = new SecureRandom();
  private final SequencedMap<Key, DtlsSession> handshakes = new LinkedHashMap<>();

  DtlsHandshaker(TlsContexts tls, Diagnostics diagnostics, Listener listener) {
    this.tls = tls;
    this.diagnostics = diagnostics;
    this.listener = listener;
  }

  void startHandshake(PublicKey peer) {
    executor.execute(
        () -> advanceHandshake(new Key(peer, true), random.nextLong(), new byte[0], true));
  }

  /** The caller limits the rate of each peer's flights. */
  void onFlight(PublicKey peer, HandshakeFlight flight) {
    Key key = new Key(peer, !flight.fromClient());
    executor.execute(
        () -> advanceHandshake(key, flight.sessionId(), flight.records(), flight.fromClient()));
  }

  private void advanceHandshake(Key key, long sessionId, byte[] records, boolean mayStart) {
    try {
      DtlsSession session = handshakes.get(key);
      if (session == null || session.getId() != sessionId) {
        if (!mayStart) {
          return;
        }
        session = new DtlsSession(sessionId, tls.createDatagramEngine(key.peer(), key.isClient()));
        handshakes.putLast(key, session);
        if (handshakes.size() > MAX_HANDSHAKE_COUNT) {
          handshakes.pollFirstEntry();
        }
      }
      byte[] answer = session.continueHandshake(records);
      if (session.isEstablished()) {
        handshakes.remove(key);
        listener.onEstablished(key.peer(), key.isClient(), session);
      }
      if (answer.length > 0) {
        listener.sendFlight(key.peer(), new HandshakeFlight(sessionId, key.isClient(), answer));
      }
    } catch (IOException | GeneralSecurityException | RuntimeException exception) {
      // The engine reports some malformed records with unchecked exceptions.
      handshakes.remove(key);
      diagnostics.recordRejection(
          "datagram_handshake_failed", "peer=%s: %s", key.peer(), exception);
    }
  }
}
