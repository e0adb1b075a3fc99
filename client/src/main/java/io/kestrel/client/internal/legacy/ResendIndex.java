package io.kestrel.client.internal.legacy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.file.AtomicFiles;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of a bank's pacs.008 payments from before its migration for which the ledger
 * lacks the UETR or the TxId, sorted by content (docs/upgrades.md). No look-up by ID finds a resend
 * of one that keeps only the unrecorded identifier. Thread-safe.
 */
public final class ResendIndex {
  /** Writes results of {@link #encodeRecord} in unsigned lexicographic order. */
  public interface RecordWriter {
    void writeRecords(OutputStream output) throws IOException;
  }

  private static final int CONTENT_BYTES = 3 * Long.BYTES + 3;
  public static final int RECORD_BYTES = CONTENT_BYTES + 3 * Long.BYTES;

  private final Path file;
  private final Hash networkId;
  private final int bankId;

  /** Mapped at first use, since the bank may migrate while its client runs. */
  private @Nullable ByteBuffer mappedRecords;

  public ResendIndex(Path file, Hash networkId, int bankId) {
    this.file = file;
    this.networkId = networkId;
    this.bankId = bankId;
  }

  public static byte[] encodeRecord(Transfer payment, long position) {
    return encodeContent(payment).writeLong(position).writeUuid(payment.id()).toByteArray();
  }

  private static ByteWriter encodeContent(Transfer payment) {
    return new ByteWriter()
        .writeLong(payment.payerAccount())
        .writeLong(payment.payeeAccount())
        .writeLong(payment.amount())
        .writeRaw(payment.currency().getBytes(US_ASCII));
  }

  /** Replaces the file atomically. */
  public void writeFile(RecordWriter writer) throws IOException {
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), "resend", ".tmp");
    try {
      try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(temporaryFile))) {
        MessageDigest digest = createDigest();
        writer.writeRecords(new DigestOutputStream(output, digest));
        output.write(digest.digest());
      }
      AtomicFiles.replaceFile(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /**
   * Describes the payments that {@code transfer} may resend, or returns null if there are none. A
   * cancellation has no content, so it matches all payments.
   */
  public @Nullable String describeMatches(Transfer transfer) throws IOException {
    ByteBuffer records = mapRecords();
    byte[] prefix =
        transfer.getKind() == TransferKind.CANCELLATION
            ? new byte[0]
            : encodeContent(transfer).toByteArray();
    int endIndex = countPrecedingRecords(records, prefix, /* includesEqual= */ true);
    int matchCount = endIndex - countPrecedingRecords(records, prefix, /* includesEqual= */ false);
    if (matchCount == 0) {
      return null;
    }
    ByteBuffer last = records.duplicate().position((endIndex - 1) * RECORD_BYTES + CONTENT_BYTES);
    return "the payment at position %d with the ID %s%s"
        .formatted(
            last.getLong(),
            new UUID(last.getLong(), last.getLong()),
            matchCount == 1 ? "" : " or one of %d others".formatted(matchCount - 1));
  }

  private static int countPrecedingRecords(
      ByteBuffer records, byte[] prefix, boolean includesEqual) {
    byte[] key = new byte[prefix.length];
    int lowIndex = 0;
    int highIndex = records.limit() / RECORD_BYTES;
    while (lowIndex < highIndex) {
      int index = (lowIndex + highIndex) >>> 1;
      records.get(index * RECORD_BYTES, key);
      int order = Arrays.compareUnsigned(key, prefix);
      if (order < 0 || (order == 0 && includesEqual)) {
        lowIndex = index + 1;
      } else {
        highIndex = index;
      }
    }
    return lowIndex;
  }

  private synchronized ByteBuffer mapRecords() throws IOException {
    if (mappedRecords != null) {
      return mappedRecords;
    }
    try (FileChannel channel = FileChannel.open(file)) {
      long sizeBytes = channel.size();
      if (sizeBytes < Hash.SIZE || sizeBytes > Integer.MAX_VALUE) {
        throw new IOException(
            "%s has %d bytes, expected 32 to 2^31 - 1".formatted(file, sizeBytes));
      }
      ByteBuffer content = channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes);
      ByteBuffer records = content.slice(0, content.limit() - Hash.SIZE);
      MessageDigest digest = createDigest();
      digest.update(records.duplicate());
      if (!content.position(records.limit()).equals(ByteBuffer.wrap(digest.digest()))) {
        throw new IOException(file + " is corrupt, or belongs to another bank or network");
      }
      mappedRecords = records;
      return records;
    }
  }

  private MessageDigest createDigest() {
    MessageDigest digest = Sha256.createDigest();
    digest.update(new ByteWriter().write(networkId).writeInt(bankId).toByteArray());
    return digest;
  }
}
