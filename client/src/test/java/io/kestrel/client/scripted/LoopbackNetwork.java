package io.kestrel.client.scripted;

import io.grpc.Server;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.GrpcTransport;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.KestrelGrpc;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.tls.TlsIdentity;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** One scripted cluster behind real gRPC servers with TLS, on loopback ports and one thread. */
public final class LoopbackNetwork implements AutoCloseable {
  /** Supplies the scripted replicas' thread and timers; it opens no stream. */
  private final GrpcTransport thread =
      new GrpcTransport(new SigningContext(Ed25519.INSTANCE, Hash.ZERO));

  private final List<ServerSocket> reservedPorts = new ArrayList<>();
  private final List<Server> servers = new ArrayList<>();
  private final ScriptedNetwork network;

  public LoopbackNetwork(int voterCount) throws IOException {
    for (int index = 0; index < voterCount; index++) {
      reservedPorts.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    }
    network =
        new ScriptedNetwork(
            thread.createScheduler(),
            index -> "127.0.0.1:" + reservedPorts.get(index).getLocalPort(),
            voterCount);
  }

  /** Returns the network, which only its own thread may change once a client has connected. */
  public ScriptedNetwork getNetwork() {
    return network;
  }

  /** Serves a voter's address, with a certificate that is bound to {@code identityKey}. */
  public void startServer(int voterIndex, PrivateKey identityKey) throws IOException {
    TlsIdentity identity = TlsIdentity.generate(network.getSigningContext(), identityKey);
    SslContext tls =
        GrpcSslContexts.configure(
                SslContextBuilder.forServer(identity.privateKey(), identity.certificate()))
            .build();
    ServerSocket reserved = reservedPorts.get(voterIndex);
    reserved.close();
    servers.add(
        NettyServerBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), reserved.getLocalPort()))
            .sslContext(tls)
            .executor(thread.getExecutor())
            .addService(new Service(network.getCluster(0).getVoters().get(voterIndex)))
            .build()
            .start());
  }

  public void startAllServers() throws IOException {
    List<ScriptedReplica> voters = network.getCluster(0).getVoters();
    for (int index = 0; index < voters.size(); index++) {
      startServer(index, voters.get(index).getIdentityKey());
    }
  }

  @Override
  public void close() throws IOException {
    servers.forEach(Server::shutdown);
    for (ServerSocket reserved : reservedPorts) {
      reserved.close();
    }
    thread.close();
  }

  private static final class Service extends KestrelGrpc.KestrelImplBase {
    private final ScriptedReplica replica;

    Service(ScriptedReplica replica) {
      this.replica = replica;
    }

    @Override
    public StreamObserver<ClientFrame> openSession(StreamObserver<ServerFrame> replies) {
      ((ServerCallStreamObserver<ServerFrame>) replies).setOnCancelHandler(() -> {});
      ScriptedSession session =
          replica.openSession(
              new FrameListener() {
                @Override
                public void onFrame(ServerFrame frame) {
                  replies.onNext(frame);
                }

                @Override
                public void onClosed(String reason) {
                  replies.onCompleted();
                }
              });
      return new StreamObserver<>() {
        @Override
        public void onNext(ClientFrame frame) {
          session.handleCall(frame);
        }

        @Override
        public void onError(Throwable cause) {
          session.close();
        }

        @Override
        public void onCompleted() {
          session.close();
        }
      };
    }
  }
}
