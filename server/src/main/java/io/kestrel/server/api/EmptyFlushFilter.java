package io.kestrel.server.api;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Drops each flush that follows no write. HTTP/2 flushes after every read, and TLS would allocate a
 * buffer and call its engine for that. Used on the connection's thread.
 */
final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  /** Writes may have preceded this handler. */
  private boolean hasUnflushedWrite = true;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasUnflushedWrite = true;
    var _ = context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasUnflushedWrite) {
      hasUnflushedWrite = false;
      context.flush();
    }
  }
}
