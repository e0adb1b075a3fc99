package io.kestrel.testkit.disk;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.Arrays;

/** Creates entries that have only what the ID index reads. */
final class TransferEntries {
  private static final int TRAILING_BYTES = 64;
  private static final byte[] PREFIX = createPrefix();

  private TransferEntries() {}

  static byte[] createEntry(TransferKey key) {
    byte[] entry = Arrays.copyOf(PREFIX, PREFIX.length + TRAILING_BYTES);
    BigEndian.putInt(entry, PREFIX.length - Integer.BYTES, key.bankId());
    BigEndian.putLong(entry, PREFIX.length, key.idHigh());
    BigEndian.putLong(entry, PREFIX.length + Long.BYTES, key.idLow());
    // Without links, it would be a credit copy, which records no key.
    Arrays.fill(
        entry,
        PREFIX.length + TransferLayout.getSize(entry, PREFIX.length) + 1,
        entry.length,
        (byte) 1);
    return entry;
  }

  private static byte[] createPrefix() {
    ByteWriter writer = new ByteWriter();
    EntryLayout.writeTransferPrefix(writer, new EntryOrigin(0, 0, 0), 0);
    return writer.toByteArray();
  }
}
