package io.kestrel.core.pool;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.transfer.Request;
import java.util.List;

/**
 * The message of {@link Topic#REQUESTS}.
 *
 * @param checked whether the sender has found the requests valid and new
 * @param spread whether every voter receives the bundle, ahead of a proposal that names its digests
 */
public record RequestBundle(List<Request> requests, boolean checked, boolean spread)
    implements Encodable {
  public static final int VERSION = 3;

  public RequestBundle(List<Request> requests, boolean checked) {
    this(requests, checked, /* spread= */ false);
  }

  public static RequestBundle decode(ByteReader reader) {
    reader.expectVersion("request bundle", VERSION);
    return new RequestBundle(
        reader.readList(Payload.MAX_REQUEST_COUNT, Request::decode),
        reader.readBoolean(),
        reader.readBoolean());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeList(requests).writeBoolean(checked).writeBoolean(spread);
  }
}
