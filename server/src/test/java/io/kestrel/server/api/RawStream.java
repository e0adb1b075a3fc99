package io.kestrel.server.api;

import io.kestrel.protocol.grpc.SessionMethod;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** A session whose HTTP/2 DATA frames the test chooses. It ignores flow control. */
final class RawStream {
  private static final int STREAM_ID = 1;

  private final DataInputStream input;
  private final OutputStream output;

  RawStream(SSLSocket socket) throws Exception {
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    input = new DataInputStream(socket.getInputStream());
    output = socket.getOutputStream();
    output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    writeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
    awaitFrame(Http2FrameTypes.SETTINGS);
    writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]);
    ByteBuf headers = Unpooled.buffer();
    new DefaultHttp2HeadersEncoder()
        .encodeHeaders(
            STREAM_ID,
            new DefaultHttp2Headers()
                .method("POST")
                .scheme("https")
                .authority("kestrel")
                .path("/" + SessionMethod.DESCRIPTOR.getFullMethodName())
                .add("content-type", "application/grpc")
                .add("te", "trailers"),
            headers);
    writeFrame(
        Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, STREAM_ID, ByteBufUtil.getBytes(headers));
  }

  void writeData(byte[] data) throws IOException {
    writeFrame(Http2FrameTypes.DATA, 0, STREAM_ID, data);
  }

  /** Returns once the server has handled all earlier frames. */
  void awaitPingAnswer() throws IOException {
    writeFrame(Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]);
    awaitFrame(Http2FrameTypes.PING);
  }

  private void writeFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
    output.write(
        ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length)
            .putInt(payload.length << Byte.SIZE | type)
            .put((byte) flags)
            .putInt(streamId)
            .put(payload)
            .array());
  }

  private void awaitFrame(byte type) throws IOException {
    int lengthAndType;
    do {
      lengthAndType = input.readInt();
      input.skipNBytes(
          Http2CodecUtil.FRAME_HEADER_LENGTH - Integer.BYTES + (lengthAndType >>> Byte.SIZE));
    } while ((byte) lengthAndType != type);
  }
}
