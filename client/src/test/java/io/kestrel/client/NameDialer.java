package io.kestrel.client;

import io.kestrel.client.scripted.LoopbackNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.GrpcTransport;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.membership.HostPort;
import java.io.Closeable;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Dials a host name whose addresses drop packets, except for the loopback address, and prints the
 * stream's first event.
 */
final class NameDialer {
  /** A dial without a hedge needs 60 s for two addresses. */
  private static final long TIMEOUT_SECONDS = 55;

  private NameDialer() {}

  public static void main(String[] arguments) throws Exception {
    List<Closeable> sockets = new ArrayList<>();
    try (LoopbackNetwork loopback = new LoopbackNetwork(4);
        GrpcTransport transport = new GrpcTransport(loopback.getNetwork().getSigningContext())) {
      ScriptedReplica replica = loopback.getNetwork().getCluster(0).getVoters().get(0);
      loopback.startServer(0, replica.getIdentityKey());
      int port = HostPort.parse(replica.getMember().apiAddress()).port();
      for (InetAddress address : InetAddress.getAllByName(arguments[0])) {
        if (!address.equals(InetAddress.getLoopbackAddress())) {
          // Linux drops further SYN packets while two connections fill the backlog.
          sockets.add(new ServerSocket(port, 1, address));
          sockets.add(new Socket(address, port));
          sockets.add(new Socket(address, port));
        }
      }
      CompletableFuture<String> event = new CompletableFuture<>();
      FrameListener listener =
          new FrameListener() {
            @Override
            public void onFrame(ServerFrame frame) {
              event.complete("frame=" + frame.getBodyCase());
            }

            @Override
            public void onClosed(String reason) {
              event.complete("closed: " + reason);
            }
          };
      transport
          .getExecutor()
          .execute(() -> transport.connect(arguments[0] + ":" + port, null, listener));
      System.out.println(event.get(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    } finally {
      for (Closeable socket : sockets) {
        socket.close();
      }
    }
  }
}
