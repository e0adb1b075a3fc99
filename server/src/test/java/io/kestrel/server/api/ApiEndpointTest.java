package io.kestrel.server.api;

import static io.kestrel.server.Await.takeNext;
import static io.kestrel.server.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.api.session.HolderTable;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.KestrelGrpc;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.Submit;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.grpc.SessionMethod;
import io.kestrel.protocol.tls.IdentityTrustManager;
import io.kestrel.server.RecordingDiagnostics;
import io.kestrel.server.monitoring.LibraryLogHandler;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.ReplicaThread;
import io.kestrel.server.transport.TlsContexts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApiEndpointTest {
  private static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  private static final long FAILING_CALL_ID = -1;

  /** This and each lower call ID authenticates another principal. */
  private static final long AUTHENTICATING_CALL_ID = -2;

  private final EventLoops loops = new EventLoops();
  private final ReplicaThread thread = new ReplicaThread(loops.getReplicaLoop());
  private final BlockingQueue<EchoSession> sessions = new LinkedBlockingQueue<>();
  private final RecordingDiagnostics diagnostics = new RecordingDiagnostics();
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final PrivateKey key = PrivateKey.generate(new Random(1));
  private ApiEndpoint endpoint;
  private ManagedChannel channel;

  @BeforeEach
  void startEndpoint() throws Exception {
    LibraryLogHandler.install(diagnostics);

    endpoint =
        new ApiEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new TlsContexts(SIGNING, key).createApiContext(),
            loops,
            thread,
            EchoSession::new,
            diagnostics);
    channel = openChannel();
  }

  private ManagedChannel openChannel() throws SSLException {
    var trustManager = new IdentityTrustManager(SIGNING, Ed25519.INSTANCE.derivePublicKey(key));
    channels.add(
        NettyChannelBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort()))
            .sslContext(
                GrpcSslContexts.forClient()
                    .trustManager(trustManager)
                    .endpointIdentificationAlgorithm(null)
                    .build())
            .flowControlWindow(64 << 10)
            .build());
    return channels.getLast();
  }

  @AfterEach
  void stopEndpoint() {
    channels.forEach(ManagedChannel::shutdownNow);
    endpoint.close();
    loops.close();
  }

  /** Makes every later connection run on the API thread. */
  private void fillStageLoop() throws Exception {
    for (int count = 0; count < ApiLoopGroup.MAX_STAGE_LOOP_CONNECTION_COUNT; count++) {
      new Stream(openChannel(), CallOptions.DEFAULT).send(1, 10);
      takeNext(sessions);
    }
  }

  @Test
  void connectionOnApiThreadCompletesHandshakeWhileReplicaThreadIsBlocked() throws Exception {
    fillStageLoop();
    // A timer of the replica loop resumes accepting. One more connection shows that it has run.
    new Stream(openChannel(), CallOptions.DEFAULT).send(1, 10);
    takeNext(sessions);
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    thread.execute(unblocked::join);
    try {
      waitUntil(() -> channel.getState(true) == ConnectivityState.READY);
    } finally {
      unblocked.complete(null);
    }

    new Stream().send(1, 10);
    EchoSession session = takeNext(sessions);
    channel.shutdownNow();
    waitUntil(() -> session.closed);
    assertThat(thread.getTermination()).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsReadingCallsWhileClientReadsNoAnswers(boolean usesApiThread) throws Exception {
    if (usesApiThread) {
      fillStageLoop();
    }
    int callCount = 200;
    Stream stream = new Stream();
    for (int callId = 1; callId <= callCount; callId++) {
      stream.send(callId, 100_000);
    }
    EchoSession session = takeNext(sessions);
    waitUntil(() -> session.frameCount.get() >= 16);
    waitUntil(() -> !thread.submitQuery(session.sink::isWritable).join());

    Stream otherStream = new Stream();
    otherStream.call.request(1);
    otherStream.send(1, 10);
    takeNext(otherStream.frames);
    assertThat(session.frameCount.get()).isLessThanOrEqualTo(48);

    stream.call.request(callCount);
    for (int callId = 1; callId <= callCount; callId++) {
      assertThat(takeNext(stream.frames).getCallId()).isEqualTo(callId);
    }
  }

  @Test
  void endsOnlyTheStreamThatSendsAnOversizedFrame() throws Exception {
    Stream stream = new Stream();
    stream.call.request(1);

    stream.send(1, SessionAcceptor.MAX_FRAME_BYTES + 1);

    assertThat(takeNext(stream.statuses).isOk()).isFalse();
    EchoSession session = takeNext(sessions);
    waitUntil(() -> session.closed);
    assertThat(session.frameCount).hasValue(0);
    assertThat(diagnostics.awaitEvent("library_warning")).contains("exceeds maximum size");
    Stream nextStream = new Stream();
    nextStream.call.request(1);
    nextStream.send(2, 10);
    assertThat(takeNext(nextStream.frames).getCallId()).isEqualTo(2);
  }

  @Test
  void endsStreamThatSendsTooManyFields() throws Exception {
    Stream stream = new Stream();
    stream.call.request(1);
    List<ByteString> ids =
        Collections.nCopies(SessionMethod.MAX_CLIENT_FIELD_COUNT, ByteString.EMPTY);

    stream.call.sendMessage(
        ClientFrame.newBuilder()
            .setFindTransfers(FindTransfers.newBuilder().addAllTransferIds(ids))
            .build());

    assertThat(takeNext(stream.statuses).isOk()).isFalse();
    assertThat(takeNext(sessions).frameCount).hasValue(0);
    assertThat(thread.getTermination()).isNotDone();
  }

  @Test
  void refusesCompressedStream() throws Exception {
    Stream stream = new Stream(channel, CallOptions.DEFAULT.withCompression("gzip"));

    assertThat(takeNext(stream.statuses).getCode()).isEqualTo(Status.Code.UNIMPLEMENTED);
    assertThat(sessions).isEmpty();
  }

  @Test
  void closesConnectionThatResetsManyStreams() throws Exception {
    Stream openStream = new Stream();
    openStream.call.request(1);
    openStream.send(1, 10);
    takeNext(openStream.frames);

    for (int count = 0; count <= 100 && openStream.statuses.isEmpty(); count++) {
      Stream stream = new Stream();
      stream.call.request(1);
      stream.send(1, 10);
      waitUntil(() -> !stream.frames.isEmpty() || !stream.statuses.isEmpty());
      stream.call.cancel("reset by the test", null);
    }

    assertThat(takeNext(openStream.statuses).isOk()).isFalse();
  }

  /** The unread answers of the first 11 streams and of the last 15 together exceed 96 MiB. */
  @Test
  void connectionWithoutPrincipalCannotHoldBuffersOfOthers() throws Exception {
    fillBuffers(openChannel(), 11, 1);

    List<Stream> authenticatedStreams = fillBuffers(channel, 15, AUTHENTICATING_CALL_ID);

    for (Stream stream : authenticatedStreams) {
      stream.call.request(1);
      assertThat(takeNext(stream.frames).getCallId()).isEqualTo(AUTHENTICATING_CALL_ID);
    }
    waitUntil(() -> endpoint.getConnectionCount() == 1);
  }

  /**
   * The other principal has the largest connection, and the one that passes the limit. A call
   * counts three times while it arrives, so that principal peaks at 41 MB, well below half of the
   * limit.
   */
  @Test
  void evictsFromThePrincipalThatHoldsTheMostBuffers() throws Exception {
    for (int count = 0; count < 19; count++) {
      fillBuffers(openChannel(), 1, AUTHENTICATING_CALL_ID - 1);
    }

    List<Stream> otherStreams = fillBuffers(channel, 8, AUTHENTICATING_CALL_ID);

    assertThat(diagnostics.awaitEvent("api_connection_evicted")).contains("principal-3");
    for (Stream stream : otherStreams) {
      stream.call.request(1);
      assertThat(takeNext(stream.frames).getCallId()).isEqualTo(AUTHENTICATING_CALL_ID);
    }
  }

  @Test
  void closingASessionReleasesItsUnreadAnswers() throws Exception {
    new Stream().send(AUTHENTICATING_CALL_ID, 4_000_000);
    EchoSession session = takeNext(sessions);
    waitUntil(() -> session.frameCount.get() == 1 && endpoint.getBufferBytes() > 3_000_000);

    thread.execute(session.sink::close);

    waitUntil(() -> endpoint.getBufferBytes() == 0 && endpoint.getConnectionCount() == 0);
  }

  @Test
  void readsOnlyTheFirstCallsOfAPausedSession() throws Exception {
    Stream stream = new Stream();
    stream.call.request(100);
    EchoSession session = takeNext(sessions);
    session.pauseNanos = TimeUnit.HOURS.toNanos(1);

    for (int callId = 1; callId <= 100; callId++) {
      stream.send(callId, 10);
    }
    // The client may write a later stream ahead of calls that it queued while it connected.
    waitUntil(() -> session.frameCount.get() >= 16);
    Stream laterStream = new Stream();
    laterStream.call.request(1);
    laterStream.send(1, 10);
    takeNext(laterStream.frames);

    assertThat(session.frameCount).hasValue(16);
  }

  /** Opens streams that each leave an answer of almost 4 MiB unread. */
  private List<Stream> fillBuffers(ManagedChannel connection, int streamCount, long callId)
      throws Exception {
    List<Stream> streams = new ArrayList<>();
    while (streams.size() < streamCount) {
      streams.add(new Stream(connection, CallOptions.DEFAULT));
      streams.getLast().send(callId, 4_000_000);
      EchoSession session = takeNext(sessions);
      waitUntil(() -> session.frameCount.get() == 1);
    }
    return streams;
  }

  @Test
  void closesSessionWhenClientDisconnects() throws Exception {
    new Stream().send(1, 10);
    EchoSession session = takeNext(sessions);
    assertThat(endpoint.getConnectionCount()).isEqualTo(1);

    channel.shutdownNow();

    waitUntil(() -> session.closed && endpoint.getConnectionCount() == 0);
  }

  /** gRPC copies 1,000 consecutive small frames to the heap, and releases their buffers. */
  @Test
  void countsAnIncompleteCallThatArrivesInSmallFrames() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(
        null,
        new TrustManager[] {
          new IdentityTrustManager(SIGNING, Ed25519.INSTANCE.derivePublicKey(key))
        },
        null);
    try (SSLSocket socket =
        (SSLSocket)
            tls.getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), endpoint.getPort())) {
      RawStream stream = new RawStream(socket);
      stream.writeData(ByteBuffer.allocate(1_000).putInt(1, 4 << 20).array());
      for (int count = 1; count < 1_000; count++) {
        stream.writeData(new byte[1_000]);
      }
      stream.awaitPingAnswer();

      assertThat(endpoint.getBufferBytes()).isBetween(1_000_000L, 1_500_000L);
    }
    waitUntil(() -> endpoint.getBufferBytes() == 0);
  }

  @Test
  void countsLargeHeadersWhileTheirStreamLasts() throws Exception {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("padding", Metadata.ASCII_STRING_MARSHALLER), "x".repeat(7_000));
    Stream stream =
        new Stream(
            ClientInterceptors.intercept(
                channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
            CallOptions.DEFAULT);
    takeNext(sessions);

    assertThat(thread.submitQuery(endpoint::getBufferBytes).join()).isGreaterThan(6_000);
    stream.call.cancel("ended by the test", null);
    waitUntil(() -> endpoint.getBufferBytes() == 0);
  }

  @Test
  void stopsReplicaWhenSessionThrows() {
    new Stream().send(FAILING_CALL_ID, 10);

    waitUntil(() -> thread.getTermination().isDone());

    assertThat(thread.getTermination().exceptionNow()).hasMessage("a defect");
  }

  private final class EchoSession implements Session {
    private final FrameSink sink;
    private final AtomicInteger frameCount = new AtomicInteger();
    private volatile boolean closed;
    private String holderName = HolderTable.ANONYMOUS;
    private volatile long pauseNanos;

    EchoSession(FrameSink sink) {
      this.sink = sink;
      sessions.add(this);
    }

    @Override
    public void onFrame(ClientFrame frame) {
      if (frame.getCallId() == FAILING_CALL_ID) {
        throw new IllegalStateException("a defect");
      }
      assertThat(loops.getReplicaLoop().inEventLoop()).isTrue();
      if (frame.getCallId() <= AUTHENTICATING_CALL_ID) {
        holderName = "principal" + frame.getCallId();
      }
      frameCount.incrementAndGet();
      sink.send(
          ServerFrame.newBuilder()
              .setCallId(frame.getCallId())
              .setStatement(frame.getSubmit().getRequest())
              .build());
    }

    @Override
    public String getHolderName() {
      return holderName;
    }

    @Override
    public long getPauseNanos() {
      return pauseNanos;
    }

    @Override
    public void onWritable() {}

    @Override
    public void close() {
      closed = true;
    }
  }

  /** A client's stream, which reads only the frames that the test requests. */
  private final class Stream extends ClientCall.Listener<ServerFrame> {
    private final ClientCall<ClientFrame, ServerFrame> call;
    private final BlockingQueue<ServerFrame> frames = new LinkedBlockingQueue<>();
    private final BlockingQueue<Status> statuses = new LinkedBlockingQueue<>();

    Stream() {
      this(channel, CallOptions.DEFAULT);
    }

    Stream(Channel connection, CallOptions options) {
      call = connection.newCall(KestrelGrpc.getOpenSessionMethod(), options);
      call.start(this, new Metadata());
    }

    void send(long callId, int sizeBytes) {
      Submit.Builder body =
          Submit.newBuilder().setRequest(ByteString.copyFrom(new byte[sizeBytes]));
      call.sendMessage(ClientFrame.newBuilder().setCallId(callId).setSubmit(body).build());
    }

    @Override
    public void onMessage(ServerFrame frame) {
      frames.add(frame);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      statuses.add(status);
    }
  }
}
