package io.kestrel.core.api.call;

import io.kestrel.protocol.api.ServerFrame;

/** Carries one session's frames to its client, in order. Used on the API's thread. */
public interface FrameSink {
  /** Queues {@code frame} without blocking. Has no effect once the stream has ended. */
  void send(ServerFrame frame);

  /**
   * Returns false while the client has a backlog of unread frames. The session then holds back
   * receipts, feeds and reads, and closes itself if the client keeps calling without reading.
   */
  boolean isWritable();

  /** Ends the stream after the frames already sent. */
  void close();
}
