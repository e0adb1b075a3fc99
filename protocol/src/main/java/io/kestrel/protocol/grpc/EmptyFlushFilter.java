package io.kestrel.protocol.grpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;

/**
 * Drops each flush that follows no write. HTTP/2 flushes after every read, and TLS would allocate a
 * buffer and call its engine for that. Used on the connection's thread.
 */
public final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  /** Writes may have preceded this handler. */
  private boolean hasUnflushedWrite = true;

  /** Inserts a filter above the TLS handler that gRPC will add to {@code pipeline}. */
  public static void installAboveTls(ChannelPipeline pipeline) {
    pipeline.addFirst(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object buffer) {
            ChannelHandlerContext tls = pipeline.context(SslHandler.class);
            if (tls != null) {
              pipeline.addAfter(tls.name(), null, new EmptyFlushFilter()).remove(this);
            }
            context.fireChannelRead(buffer);
          }
        });
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasUnflushedWrite = true;
    context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasUnflushedWrite) {
      hasUnflushedWrite = false;
      context.flush();
    }
  }
}
