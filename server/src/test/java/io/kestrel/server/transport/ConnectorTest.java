package io.kestrel.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.net.InetAddress;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectorTest {
  private static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);

  /** Two suffice unless a handshake times out on a busy machine. */
  private static final int MAX_DIAL_COUNT = 20;

  @Test
  void reachesAPeerAtTheSecondAddressOfItsName() throws Exception {
    Random random = new Random(1);
    try (TestPeer peer =
        new TestPeer(SIGNING, PrivateKey.generate(random), 0, TransportLimits.DEFAULT)) {
      Connector connector =
          new Connector(
              peer.loops.getBackgroundLoop(),
              new TlsContexts(SIGNING, PrivateKey.generate(random)),
              peer.diagnostics,
              _ ->
                  new InetAddress[] {
                    InetAddress.ofLiteral("127.0.0.2"), InetAddress.getLoopbackAddress()
                  });

      boolean isConnected = false;
      for (int dialCount = 0; !isConnected && dialCount < MAX_DIAL_COUNT; dialCount++) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        connector.dial(
            "peer.test:" + peer.port,
            TrafficClass.TUNNEL,
            peer.key,
            connection -> {
              connection.moveToLoop(
                  peer.loops.getReplicaLoop(),
                  _ -> result.complete(true),
                  _ -> result.complete(false));
            },
            _ -> result.complete(false));
        isConnected = result.get(1, TimeUnit.MINUTES);
      }

      assertThat(isConnected).isTrue();
    }
  }
}
