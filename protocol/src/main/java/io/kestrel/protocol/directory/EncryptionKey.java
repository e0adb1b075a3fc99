package io.kestrel.protocol.directory;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.HexFormat;

/**
 * The X25519 public key to which other banks encrypt their messages to one bank.
 *
 * @param number from 1, and higher for each new key of the bank
 */
public record EncryptionKey(int number, String publicKeyHex) implements Encodable {
  private static final int SIZE = 32;

  public EncryptionKey {
    if (number < 1 || !publicKeyHex.matches("[0-9a-f]{" + 2 * SIZE + "}")) {
      throw new IllegalArgumentException(
          "encryption key number=%d, expected at least 1 and a key of %d bytes"
              .formatted(number, SIZE));
    }
  }

  public static EncryptionKey create(int number, byte[] publicKey) {
    return new EncryptionKey(number, HexFormat.of().formatHex(publicKey));
  }

  public static EncryptionKey decode(ByteReader reader) {
    return reader.readValidated(() -> create(reader.readInt(), reader.readRaw(SIZE)));
  }

  public byte[] toPublicKeyBytes() {
    return HexFormat.of().parseHex(publicKeyHex);
  }

  /** Returns what {@code bankId} signs to publish this key. */
  public Encodable createSignedMessage(int bankId) {
    return writer -> writer.writeInt(bankId).write(this);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(number).writeRaw(toPublicKeyBytes());
  }
}
