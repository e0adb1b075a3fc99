package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Unverified batches that follow a chain's tip, each linked to its parent by hash. Whatever proves
 * one of them therefore proves all before it. {@link #requiresCertificate} bounds their count and
 * size.
 */
final class DeferredBatches {
  /**
   * With {@link #MAX_PAYLOAD_BYTES}, this bounds what a replica buffers between two certificates in
   * a correct peer's log. All replicas must use the same two values.
   */
  private static final int CERTIFICATE_INTERVAL = 16;

  private static final int MAX_PAYLOAD_BYTES = 128 << 10;

  record Entry(CertifiedBatch certified, PublicKey sender, long arrivalNanos) {
    BatchHeader getHeader() {
      return certified.getHeader();
    }

    boolean hasCertificate() {
      return certified.findCertificate() != null;
    }

    Hash getHeaderHash() {
      return certified.batch().getHeaderHash();
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** Returns whether a remote {@code batch} may be appended only with a certificate of its own. */
  static boolean requiresCertificate(Batch batch) {
    BatchHeader header = batch.getHeader();
    return header.isCut()
        || header.nextConfigurationHash() != null
        || header.height() % CERTIFICATE_INTERVAL == 0
        || batch.getPayloadBytes().length > MAX_PAYLOAD_BYTES;
  }

  /** Returns the entries in ascending order of height. */
  List<Entry> getEntries() {
    return entries;
  }

  /** Returns whether an entry has both the header and the certificate of {@code batch}. */
  boolean contains(CertifiedBatch batch) {
    for (Entry entry : entries) {
      if (entry.getHeaderHash().equals(batch.batch().getHeaderHash())) {
        return entry.certified().certificate().equals(batch.certificate());
      }
    }
    return false;
  }

  /** Returns the height of the newest entry that has a certificate, or 0. */
  long getCertifiedHeight() {
    for (Entry entry : entries.reversed()) {
      if (entry.hasCertificate()) {
        return entry.getHeader().height();
      }
    }
    return 0;
  }

  /** Returns whether {@code header} follows the last entry, and names another parent. */
  boolean isContradictedBy(BatchHeader header) {
    return !entries.isEmpty()
        && header.height() == entries.getLast().getHeader().height() + 1
        && !entries.getLast().getHeaderHash().equals(header.parentHash());
  }

  /** Adds {@code entry} if it is the child of the last one, or of the tip if there is none. */
  boolean addChild(Chain chain, Entry entry) {
    BatchHeader header = entry.getHeader();
    boolean child =
        entries.isEmpty()
            ? chain.isExtendedBy(header)
            : header.height() == entries.getLast().getHeader().height() + 1
                && header.parentHash().equals(entries.getLast().getHeaderHash());
    return child && entries.add(entry);
  }
}
