package io.kestrel.storage;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Names the owner of a directory. A field is null while any value fits: a backup has only a
 * network, and a first voter's new directory only an identity, since it precedes the genesis.
 */
record DataLabel(
    @Nullable Hash networkId, @Nullable Integer clusterId, @Nullable PublicKey identityKey)
    implements Encodable {
  private static final String FILE_NAME = "label";
  static final String TEMPORARY_NAME = "label.incomplete";
  private static final int VERSION = 1;

  /** Returns a label without any field if the file is absent, as in version 0.1.0, or damaged. */
  static DataLabel read(Directory root) {
    byte[] content = root.readFile(FILE_NAME);
    ByteReader reader = content == null ? null : Frames.decode(content, 0, 0);
    if (reader == null) {
      return new DataLabel(null, null, null);
    }
    reader.expectVersion("data label", VERSION);
    return new DataLabel(
        reader.readBoolean() ? Hash.decode(reader) : null,
        reader.readBoolean() ? reader.readShort() : null,
        reader.readBoolean() ? PublicKey.decode(reader) : null);
  }

  /** Replaces the label atomically and durably. */
  void writeTo(Directory root) {
    FileReplacement.replaceFile(
        root, FILE_NAME, TEMPORARY_NAME, file -> file.write(0, Frames.encode(0, this)));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeOptional(networkId).writeBoolean(clusterId != null);
    if (clusterId != null) {
      writer.writeShort(clusterId);
    }
    writer.writeOptional(identityKey);
  }
}
