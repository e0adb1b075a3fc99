package io.kestrel.core.api;

import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.api.session.HolderTable;
import io.kestrel.protocol.api.ClientFrame;

/** The transport's handle on one client stream. Used on the API's thread. */
public interface Session {
  /** Handles one call. Invalid input is answered with a failure and never throws. */
  void onFrame(ClientFrame frame);

  /** Returns whom the stream's resources are charged to, or {@link HolderTable#ANONYMOUS}. */
  String getHolderName();

  /**
   * Returns for how long the transport must read no call, because too many were wasted or the bank
   * ignores its share.
   */
  long getPauseNanos();

  /** Reports that {@link FrameSink#isWritable} has turned true. */
  void onWritable();

  /** Reports that the stream has ended, and releases the session's state. Idempotent. */
  void close();
}
