package io.kestrel.core.archive;

import io.kestrel.core.store.DepartureEvidence;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The mutable form of a {@link DepartureEvidence}. Used on the execution stage. */
final class Departure {
  final @Nullable Member member;
  final @Nullable PublicKey successorKey;
  long sequence;
  boolean isListed;
  boolean isDiskVerified;
  long verifiedArchiveSize;

  /** Whether a region that stores everything has confirmed the dropped prefix since. */
  boolean isPrefixStoredElsewhere;

  /** Whether a member of the shared departure cannot read the archive back itself. */
  boolean needsArchiveReadBack;

  /** When the read-back of the archive becomes due. */
  long archiveDueNanos = Long.MAX_VALUE;

  /** The other voters' last reports of their {@link #verifiedArchiveSize}. */
  final Map<PublicKey, Long> reportedSizes = new HashMap<>();

  Departure(DepartureEvidence evidence) {
    member = evidence.member();
    successorKey = evidence.successorKey();
    sequence = evidence.sequence();
    isListed = evidence.isListed();
    isDiskVerified = evidence.isDiskVerified();
    verifiedArchiveSize = evidence.verifiedArchiveSize();
  }

  DepartureEvidence toEvidence() {
    return new DepartureEvidence(
        member, sequence, isListed, successorKey, isDiskVerified, verifiedArchiveSize);
  }

  /** Returns null for a region change, and for the departure that unlisted members share. */
  @Nullable PublicKey findMemberKey() {
    return member == null ? null : member.identityKey();
  }

  boolean awaitsArchive() {
    return verifiedArchiveSize != DepartureEvidence.ALL_VERIFIED && !isPrefixStoredElsewhere;
  }
}
