package io.kestrel.protocol.directory;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Signature;
import java.util.HexFormat;

/** An encryption key with the signature of its bank's key {@code signingKeyId}. */
public record SignedEncryptionKey(EncryptionKey key, int signingKeyId, Signature signature)
    implements Encodable {
  public static SignedEncryptionKey decode(ByteReader reader) {
    return new SignedEncryptionKey(
        EncryptionKey.decode(reader),
        reader.readNonNegativeInt("signingKeyId"),
        Signature.decode(reader));
  }

  /** Parses the result of {@link #formatHex}, or throws IllegalArgumentException. */
  public static SignedEncryptionKey parseHex(String hex) {
    try {
      return ByteReader.decode(HexFormat.of().parseHex(hex), SignedEncryptionKey::decode);
    } catch (DecodeException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "the signed key is malformed (%s), expected the output of 'kestrel inbox create-key'"
              .formatted(exception.getMessage()),
          exception);
    }
  }

  public String formatHex() {
    return HexFormat.of().formatHex(toBytes());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(key).writeInt(signingKeyId).write(signature);
  }
}
