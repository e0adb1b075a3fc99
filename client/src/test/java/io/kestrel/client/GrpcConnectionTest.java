package io.kestrel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.scripted.LoopbackNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.GrpcTransport;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the SDK on its own threads, over gRPC and TLS. */
class GrpcConnectionTest {
  private static final int BANK_ID = 1;

  @Test
  void savesTransfersSubmittedFromManyThreads() throws IOException {
    try (LoopbackNetwork loopback = new LoopbackNetwork(4);
        RegionConnection connection = startAndConnect(loopback)) {
      BankClient bank =
          connection.openBank(BANK_ID, 0, loopback.getNetwork().getBankSigner(BANK_ID, 0));
      connection.awaitReady().join();

      List<CompletableFuture<Outcome>> outcomes =
          IntStream.range(0, 2000)
              .parallel()
              .mapToObj(index -> bank.submit(createTransfer(index)))
              .toList();

      assertThat(
              outcomes.stream()
                  .map(outcome -> ((Outcome.Saved) outcome.join()).receipt().getPosition()))
          .doesNotHaveDuplicates();
      assertThat(bank.getBalance(100).join().value().balance()).isEqualTo(-2000);
    }
  }

  @Test
  void rejectsServersWithAnotherIdentityKey() throws IOException {
    try (LoopbackNetwork loopback = new LoopbackNetwork(4)) {
      for (int index = 0; index < 4; index++) {
        loopback.startServer(index, PrivateKey.generate(new SplittableRandom(100 + index)));
      }
      try (RegionConnection connection = connect(loopback)) {
        BankClient bank =
            connection.openBank(BANK_ID, 0, loopback.getNetwork().getBankSigner(BANK_ID, 0));

        assertThat(bank.submit(createTransfer(0)).join())
            .isInstanceOfSatisfying(
                Outcome.Refused.class,
                refused -> assertThat(refused.detail()).contains("identity"));
      }
    }
  }

  @Test
  void reportsAHostThatGrpcRejectsAsAFailedConnection() throws Exception {
    CompletableFuture<String> closeReason = new CompletableFuture<>();
    FrameListener listener = createListener(closeReason);
    try (GrpcTransport transport =
        new GrpcTransport(new SigningContext(Ed25519.INSTANCE, Hash.ZERO))) {
      CompletableFuture.runAsync(
              () -> transport.connect("frankfurt_5.localhost:7200", null, listener),
              transport.getExecutor())
          .join();
      assertThat(closeReason.get(1, TimeUnit.MINUTES)).contains("invalid host");
    }
  }

  @Test
  void endsASessionWhoseReplicaReadsNothing() throws Exception {
    CompletableFuture<String> closeReason = new CompletableFuture<>();
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    frame.getSubmitBuilder().setRequest(ByteString.copyFrom(new byte[1 << 20]));
    try (ServerSocket replica = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        GrpcTransport transport =
            new GrpcTransport(new SigningContext(Ed25519.INSTANCE, Hash.ZERO))) {
      transport
          .getExecutor()
          .execute(
              () -> {
                var stream =
                    transport.connect(
                        "127.0.0.1:" + replica.getLocalPort(), null, createListener(closeReason));
                IntStream.range(0, 64).forEach(index -> stream.send(frame.build()));
              });

      assertThat(closeReason.get(1, TimeUnit.MINUTES)).contains("has not read the last");
    }
  }

  @Test
  void endsASessionAtAFrameAbove16Mebibytes() throws Exception {
    CompletableFuture<String> closeReason = new CompletableFuture<>();
    ServerFrame.Builder frame = ServerFrame.newBuilder();
    frame.getHelloBuilder().setChallenge(ByteString.copyFrom(new byte[16 << 20]));
    try (LoopbackNetwork loopback = new LoopbackNetwork(4);
        GrpcTransport transport = new GrpcTransport(loopback.getNetwork().getSigningContext())) {
      ScriptedReplica replica = loopback.getNetwork().getCluster(0).getVoters().get(0);
      replica.filterOutput(original -> frame.build());
      loopback.startServer(0, replica.getIdentityKey());

      transport
          .getExecutor()
          .execute(
              () ->
                  transport.connect(
                      replica.getMember().apiAddress(), null, createListener(closeReason)));

      assertThat(closeReason.get(1, TimeUnit.MINUTES)).contains("exceeds maximum size 16777216");
    }
  }

  /** A JVM reads its hosts file from a property at its start. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void reachesTheThirdAddressOfANameWhoseFirstTwoDropPackets(@TempDir Path directory)
      throws Exception {
    Path hostsFile =
        Files.writeString(
            directory.resolve("hosts"), "127.0.0.2 voter\n127.0.0.3 voter\n127.0.0.1 voter\n");
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djdk.net.hosts.file=" + hostsFile,
                "-cp",
                System.getProperty("java.class.path"),
                NameDialer.class.getName(),
                "voter")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("frame=HELLO");
  }

  private static FrameListener createListener(CompletableFuture<String> closeReason) {
    return new FrameListener() {
      @Override
      public void onFrame(ServerFrame frame) {}

      @Override
      public void onClosed(String reason) {
        closeReason.complete(reason);
      }
    };
  }

  private static RegionConnection startAndConnect(LoopbackNetwork loopback) throws IOException {
    loopback.startAllServers();
    return connect(loopback);
  }

  private static RegionConnection connect(LoopbackNetwork loopback) {
    return RegionConnection.builder(loopback.getNetwork().getGenesis(), "region-0").open();
  }

  private static Transfer createTransfer(int index) {
    return new Transfer(new UUID(0, index), 100, 200, 1, "EUR", new byte[0]);
  }
}
