package io.kestrel.core.pool;

import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.Request;
import java.util.List;

/**
 * The message of {@link Topic#REQUESTS}: requests that their sender has found valid and new.
 *
 * @param verify whether the sender names this voter as a verifier
 * @param spread whether every voter receives the bundle. Otherwise it is a small one for the
 *     leader, which verifies it and then acts as the receiver of its requests.
 */
public record RequestBundle(List<Request> requests, boolean verify, boolean spread)
    implements Encodable {
  public static final int VERSION = 3;

  private static final int FLAG_BYTES = 2;

  public RequestBundle(List<Request> requests, boolean verify) {
    this(requests, verify, /* spread= */ false);
  }

  public static RequestBundle decode(ByteReader reader) {
    reader.expectVersion("request bundle", VERSION);
    return new RequestBundle(
        reader.readList(Payload.MAX_REQUEST_COUNT, Request::decode),
        reader.readBoolean(),
        reader.readBoolean());
  }

  /** Returns the digest of an encoded bundle, which depends on its requests alone. */
  public static Hash computeDigest(byte[] message) {
    return Hash.compute(Domain.REQUEST_BUNDLE, message, 0, message.length - FLAG_BYTES);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeList(requests).writeBoolean(verify).writeBoolean(spread);
  }
}
