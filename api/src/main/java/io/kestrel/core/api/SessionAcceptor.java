package io.kestrel.core.api;

import io.kestrel.core.api.call.FrameSink;

/** The entry point of the client protocol in api.proto, free of any transport. */
public interface SessionAcceptor {
  /** The largest serialized frame, in either direction. */
  int MAX_FRAME_BYTES = 4 << 20;

  /**
   * Starts a session, on the API's thread. Frames may reach {@code sink} before this returns; a
   * replica with too many sessions sends a failure and closes it at once.
   */
  Session openSession(FrameSink sink);
}
