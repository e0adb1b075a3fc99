package io.kestrel.client.mailbox;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.kestrel.client.KestrelException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.transport.GrpcTransport;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MailboxGrpc;
import io.kestrel.protocol.api.MailboxReply;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.MessageAddresses;
import io.kestrel.protocol.api.NoticeQuery;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.api.SealedMessages;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.membership.HostPort;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls one region's mailbox at any of its addresses. A call fails with {@link KestrelException}.
 * Thread-safe.
 */
public final class MailboxConnection implements AutoCloseable {
  public static final int MAX_ENVELOPE_BYTES = (64 << 10) + 512;
  public static final int MAX_ADDRESS_COUNT = 128;

  /** Allows for a message's other fields in a batch, and for its row in a quota. */
  public static final int MESSAGE_OVERHEAD_BYTES = 256;

  private static final int MAX_REPLY_BYTES =
      2 * MAX_ADDRESS_COUNT * (MAX_ENVELOPE_BYTES + MESSAGE_OVERHEAD_BYTES);
  private static final int MAX_OPEN_BATCH_COUNT = 16;
  private static final long ATTEMPT_TIMEOUT_MILLIS = 5_000;
  private static final long LOGIN_RENEWAL_MILLIS = 60_000;

  private final MailboxEntry mailbox;
  private final SslContext sslContext;
  private final Function<PublicKey, MailboxLogin> createLogin;
  private final WriteBatcher<SealedMessage> batcher =
      new WriteBatcher<>(MAX_OPEN_BATCH_COUNT, this::storeMessages);

  // Guarded by this.
  private @Nullable ManagedChannel channel;
  private @Nullable MailboxLogin login;
  private int addressIndex;
  private boolean isClosed;

  /** {@code createLogin} takes the mailbox's identity key. */
  public MailboxConnection(
      SigningContext signing, MailboxEntry mailbox, Function<PublicKey, MailboxLogin> createLogin) {
    this.mailbox = mailbox;
    this.createLogin = createLogin;
    this.sslContext = GrpcTransport.createSslContext(signing, mailbox.identityKey());
    this.addressIndex = ThreadLocalRandom.current().nextInt(mailbox.addresses().size());
  }

  public MailboxEntry getMailbox() {
    return mailbox;
  }

  /** Stores {@code message} in one call with concurrent ones. */
  public CompletableFuture<Void> storeMessage(SealedMessage message) {
    return batcher.addWrite(message, message.getEnvelope().size() + MESSAGE_OVERHEAD_BYTES);
  }

  public CompletableFuture<MailboxReply> storeMessages(List<SealedMessage> messages) {
    return callMailbox(
        MailboxGrpc.getStoreMessagesMethod(),
        SealedMessages.newBuilder().addAllMessages(messages).build());
  }

  public CompletableFuture<SealedMessages> fetchMessages(List<MessageAddress> addresses) {
    return callMailbox(
        MailboxGrpc.getFetchMessagesMethod(),
        MessageAddresses.newBuilder().addAllAddresses(addresses).build());
  }

  public CompletableFuture<SealedMessages> listNotices(int skipCount) {
    return callMailbox(
        MailboxGrpc.getListNoticesMethod(),
        NoticeQuery.newBuilder().setSkipCount(skipCount).build());
  }

  public CompletableFuture<MailboxReply> acknowledgeNotices(List<MessageAddress> addresses) {
    return callMailbox(
        MailboxGrpc.getAcknowledgeNoticesMethod(),
        MessageAddresses.newBuilder().addAllAddresses(addresses).build());
  }

  /** Every call is idempotent. The further attempt covers a connection that broke while idle. */
  private <Q, R> CompletableFuture<R> callMailbox(MethodDescriptor<Q, R> method, Q request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    startAttempt(method, request, mailbox.addresses().size(), result);
    return result;
  }

  private <Q, R> void startAttempt(
      MethodDescriptor<Q, R> method, Q request, int retryCount, CompletableFuture<R> result) {
    ManagedChannel target;
    Metadata headers = new Metadata();
    try {
      target = openChannel();
      headers.put(MailboxLogin.HEADER, getLogin().toBytes());
    } catch (KestrelException exception) {
      result.completeExceptionally(exception);
      return;
    }
    ClientCalls.asyncUnaryCall(
        createCall(target, headers, method),
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(R reply) {
            result.complete(reply);
          }

          @Override
          public void onError(Throwable failure) {
            Status status = Status.fromThrowable(failure);
            if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
              result.completeExceptionally(createFailure(ErrorCode.QUOTA_EXCEEDED, status));
              return;
            }
            discardChannel(target);
            if (retryCount > 0) {
              startAttempt(method, request, retryCount - 1, result);
            } else {
              result.completeExceptionally(createFailure(ErrorCode.UNREACHABLE, status));
            }
          }

          @Override
          public void onCompleted() {
            if (!result.isDone()) {
              onError(Status.INTERNAL.withDescription("the call has no reply").asException());
            }
          }
        });
  }

  /**
   * A batch outlives the gRPC call of the server that may have started it, so it has no context.
   */
  private static <Q, R> ClientCall<Q, R> createCall(
      ManagedChannel target, Metadata headers, MethodDescriptor<Q, R> method) {
    Context previous = Context.ROOT.attach();
    try {
      return ClientInterceptors.intercept(
              target, MetadataUtils.newAttachHeadersInterceptor(headers))
          .newCall(
              method,
              CallOptions.DEFAULT.withDeadlineAfter(ATTEMPT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    } finally {
      Context.ROOT.detach(previous);
    }
  }

  private KestrelException createFailure(ErrorCode code, Status status) {
    Throwable cause = status.getCause();
    return new KestrelException(
        Failures.create(
            code,
            "the mailbox at %s failed with %s: %s"
                .formatted(
                    String.join(", ", mailbox.addresses()),
                    status.getCode(),
                    Failures.sanitizeText(
                        String.valueOf(
                            cause == null ? status.getDescription() : cause.getMessage())))));
  }

  private synchronized MailboxLogin getLogin() {
    if (login == null
        || Math.abs(System.currentTimeMillis() - login.issuedMillis()) > LOGIN_RENEWAL_MILLIS) {
      login = createLogin.apply(mailbox.identityKey());
    }
    return login;
  }

  private synchronized ManagedChannel openChannel() {
    if (isClosed) {
      throw new KestrelException(
          Failures.create(ErrorCode.UNREACHABLE, "the connection to the mailbox is closed"));
    }
    if (channel == null) {
      HostPort address = HostPort.parse(mailbox.addresses().get(addressIndex));
      channel =
          NettyChannelBuilder.forAddress(address.host(), address.port())
              .sslContext(sslContext)
              .overrideAuthority("kestrel")
              .disableRetry()
              .disableServiceConfigLookUp()
              .maxInboundMessageSize(MAX_REPLY_BYTES)
              .build();
    }
    return channel;
  }

  /** A new channel resolves the next address at once, where gRPC would back off for minutes. */
  private synchronized void discardChannel(ManagedChannel failed) {
    if (failed.equals(channel)) {
      failed.shutdown();
      channel = null;
      login = null;
      addressIndex = (addressIndex + 1) % mailbox.addresses().size();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (channel != null) {
      channel.shutdown();
    }
  }
}
