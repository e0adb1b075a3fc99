package io.kestrel.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Member;
import io.kestrel.server.api.ApiEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TlsAddressProberTest {
  private static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  private static final String REACHED = "reached";

  private final Random random = new Random(1);
  private TestPeer joiner;
  private ApiEndpoint api;
  private String apiAddress;
  private TlsAddressProber prober;

  @BeforeEach
  void startJoiner() throws IOException {
    joiner = new TestPeer(SIGNING, PrivateKey.generate(random), 0, TransportLimits.DEFAULT);
    api =
        new ApiEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new TlsContexts(SIGNING, joiner.privateKey).createApiContext(),
            joiner.loops,
            joiner.thread,
            _ -> {
              throw new AssertionError("a probe opens no session");
            },
            joiner.diagnostics);
    apiAddress = "localhost:" + api.getPort();
    prober =
        new TlsAddressProber(
            joiner.loops,
            Runnable::run,
            new TlsContexts(SIGNING, PrivateKey.generate(random)),
            joiner.diagnostics);
  }

  @AfterEach
  void stopJoiner() {
    api.close();
    joiner.close();
  }

  @Test
  void reachesBothAddressesWithoutBecomingAPeerConnection() throws Exception {
    assertThat(probeAddresses(joiner.key, joiner.getAddress(), apiAddress)).isEqualTo(REACHED);
    assertThat(joiner.connected).isEmpty();
  }

  @Test
  void failsIfNothingListensOnTheApiAddress() throws Exception {
    try (Socket reserved = new Socket()) {
      reserved.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String address = "localhost:" + reserved.getLocalPort();
      assertThat(probeAddresses(joiner.key, joiner.getAddress(), address))
          .contains(address, "refused");
    }
  }

  @Test
  void failsIfAnAddressServesTheOtherProtocol() throws Exception {
    assertThat(probeAddresses(joiner.key, apiAddress, apiAddress)).contains("swapped");
    assertThat(probeAddresses(joiner.key, joiner.getAddress(), joiner.getAddress()))
        .contains("swapped");
  }

  @Test
  void failsIfAnotherReplicaHasTheAddress() throws Exception {
    PublicKey otherKey = Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(random));
    assertThat(probeAddresses(otherKey, joiner.getAddress(), apiAddress))
        .contains("another replica has that address");
  }

  private String probeAddresses(PublicKey identityKey, String peerAddress, String clientAddress)
      throws Exception {
    CompletableFuture<String> result = new CompletableFuture<>();
    prober.probeAddresses(
        new Member("joiner", identityKey, peerAddress, clientAddress),
        () -> result.complete(REACHED),
        result::complete);
    return result.get(1, TimeUnit.MINUTES);
  }
}
