package io.kestrel.protocol.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class EmptyFlushFilterTest {
  private int flushCount;

  @Test
  @SuppressWarnings("FutureReturnValueIgnored")
  void passesTheFirstFlushAndOneAfterEachWrite() {
    ChannelOutboundHandlerAdapter counter =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {
            flushCount++;
            context.flush();
          }
        };
    EmbeddedChannel channel = new EmbeddedChannel(counter, new EmptyFlushFilter());

    channel.flush().flush();
    assertThat(flushCount).isEqualTo(1);

    channel.write("frame");
    channel.flush().flush();
    assertThat(flushCount).isEqualTo(2);
    assertThat(channel.outboundMessages()).containsExactly("frame");
  }
}
