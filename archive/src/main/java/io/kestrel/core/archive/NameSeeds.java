package io.kestrel.core.archive;

import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A name seed starts with a tag of its uploader, and is otherwise random. */
final class NameSeeds {
  private static final int TAG_BYTES = 8;

  private NameSeeds() {}

  static Hash createSeed(PublicKey uploader, RandomGenerator random) {
    byte[] bytes = new byte[Hash.SIZE];
    random.nextBytes(bytes);
    System.arraycopy(uploader.toBytes(), 0, bytes, 0, TAG_BYTES);
    return Hash.fromBytes(bytes);
  }

  static boolean isUploadedBy(ArchivedRange range, PublicKey uploader) {
    return Arrays.equals(
        range.nameSeed().toBytes(), 0, TAG_BYTES, uploader.toBytes(), 0, TAG_BYTES);
  }
}
