package io.kestrel.command.profile;

import io.kestrel.client.transport.GrpcTransport;
import io.kestrel.protocol.api.ApiProto;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import java.security.SecureRandom;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Initializes the libraries of a connection in parallel, while the main thread parses the arguments
 * and the profile. See journal/cli-start.md.
 *
 * <p>Two threads can deadlock in a library whose class initializers form a cycle. So each library
 * has one thread, and the main thread waits for all before it opens a connection.
 */
public final class LibraryPreloader {
  private static final Queue<CompletableFuture<Void>> LOADS = new ConcurrentLinkedQueue<>();

  private LibraryPreloader() {}

  public static void startLoading() {
    for (Runnable load :
        List.<Runnable>of(
            GrpcTransport::initializeLibraries,
            LibraryPreloader::initializeSignatures,
            LibraryPreloader::initializeFrames)) {
      LOADS.add(CompletableFuture.runAsync(load, Thread.ofPlatform().daemon()::start));
    }
  }

  /** Ignores a failure, which recurs with its proper message when the library is used. */
  static void waitUntilLoaded() {
    LOADS.forEach(load -> load.exceptionally(_ -> null).join());
  }

  private static void initializeSignatures() {
    var _ = Ed25519.INSTANCE.sign(PrivateKey.generate(new SecureRandom()), new byte[1]);
  }

  private static void initializeFrames() {
    var _ = ApiProto.getDescriptor();
    var _ = ClientFrame.newBuilder().setCallId(1).build().toByteArray();
  }
}
