package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.exchange.DeferredBatches.Entry;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ExpiringSet;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.Workers;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Appends the received batches of one chain in height order, each once it is proved: by its own
 * certificate, by a proved child, or by an appended batch that lists its hash. It logs only the
 * certificates that it has verified, so a correct replica never serves an invalid one.
 *
 * <p>A certificate counts only against the configuration at the chain's tip: a batch of a later
 * epoch must be offered again after the batch that starts that epoch, and one of an earlier epoch
 * is invalid.
 */
final class ChainVerifier {
  private static final int MAX_BUFFERED_COUNT = 1_024;
  private static final int MAX_BUFFERED_BYTES = 8 << 20;

  /** How long the batches of a peer that sent an invalid one are verified on arrival. */
  private static final long PENALTY_NANOS = 2 * TimingPolicy.DEFAULT.penaltyNanos();

  /** A certificate of this size takes about a millisecond, for which no vote should wait. */
  private static final int MIN_WORKER_SIGNATURE_COUNT = 16;

  private final int clusterId;
  private final SigningContext signing;
  private final ChainStore chains;
  private final BatchUrgency urgency;
  private final Scheduler scheduler;
  private final Workers workers;
  private final Diagnostics diagnostics;

  /** Verified batches above a gap. */
  private final NavigableMap<Long, CertifiedBatch> buffered = new TreeMap<>();

  private final DeferredBatches spread = new DeferredBatches();

  /** The answer to the open fetch. It is separate so that no other peer can displace it. */
  private final DeferredBatches fetched = new DeferredBatches();

  private final ExpiringSet<PublicKey> penalizedPeers;
  private int bufferedBytes;

  ChainVerifier(int clusterId, ExchangeContext context) {
    Environment environment = context.environment();
    this.clusterId = clusterId;
    this.signing = context.signing();
    this.chains = context.chains();
    this.urgency = context.urgency();
    this.penalizedPeers = new ExpiringSet<>(environment.scheduler(), PENALTY_NANOS);
    this.scheduler = environment.scheduler();
    this.workers = environment.workers();
    this.diagnostics = environment.diagnostics();
  }

  /** Returns whether a proved batch at {@code height} is appended or buffered. */
  boolean holdsHeight(long height) {
    return height <= chains.getHeight(clusterId) || buffered.containsKey(height);
  }

  /** Returns whether batches above the gap are dropped. */
  private boolean isBufferFull() {
    return buffered.size() >= MAX_BUFFERED_COUNT || bufferedBytes >= MAX_BUFFERED_BYTES;
  }

  /** Returns how far the newest verified batch is above the tip. */
  long countMissingBatches() {
    return buffered.isEmpty() ? 0 : buffered.lastKey() - chains.getHeight(clusterId);
  }

  /** Returns the height up to which nothing needs fetching, unless a deferred batch is invalid. */
  long getReceivedHeight() {
    return Math.max(chains.getHeight(clusterId), spread.getCertifiedHeight());
  }

  /** Returns the height of the next batch that can be deferred. */
  long getNextHeight() {
    return chains.getHeight(clusterId) + spread.getEntries().size() + 1;
  }

  /** Returns which of the {@code count} heights above the tip are buffered; bit 0 is the first. */
  BitSet findBufferedOffsets(int count) {
    long firstHeight = chains.getHeight(clusterId) + 1;
    BitSet offsets = new BitSet();
    buffered
        .subMap(firstHeight, firstHeight + count)
        .keySet()
        .forEach(height -> offsets.set((int) (height - firstHeight)));
    return offsets;
  }

  /** Appends or buffers a batch that is not held, or throws {@link VerificationException}. */
  void accept(CertifiedBatch batch) {
    Chain chain = chains.getChain(clusterId);
    BatchHeader header = batch.getHeader();
    boolean next = header.height() == chain.getHeight() + 1;
    if (batch.findCertificate() == null
        || (!next && (header.epoch() > chain.getConfiguration().epoch() || isBufferFull()))) {
      return;
    }
    diagnostics.countEvent("certificate_verified");
    batch.certificate().verify(signing, chain.getConfiguration(), header);
    buffered.put(header.height(), batch);
    bufferedBytes += batch.batch().getPayloadBytes().length;
    appendProved();
  }

  /** Like {@link #accept}, for a batch that a later one may prove, or a worker verify. */
  void acceptSpread(PublicKey sender, CertifiedBatch batch) {
    if (!penalizedPeers.contains(sender)
        && (spread.contains(batch) || defer(spread, sender, batch))) {
      resolveDeferred();
    } else {
      accept(batch);
    }
  }

  /**
   * Like {@link #accept}, for a batch in the answer to the open fetch. A correct peer may have
   * logged it without a certificate, so a later batch or a cut may prove it.
   *
   * @param verifiesNow whether to try its certificate first, so that the caller can pass it on
   */
  void acceptFetched(PublicKey sender, CertifiedBatch batch, boolean verifiesNow) {
    if (!defer(fetched, sender, batch)) {
      if (fetched.isContradictedBy(batch.getHeader())) {
        reject(fetched.getEntries().getLast(), "the answer's next batch has another parentHash");
      }
      accept(batch);
    } else if (verifiesNow && hasValidCertificate(fetched.getEntries().getLast())) {
      appendFirst(fetched, fetched.getEntries().size(), /* verified= */ true);
    }
    appendProved();
  }

  /** Appends the deferred batches that can be proved, and drops the others. */
  void verifyDeferred() {
    verifyNewest(fetched);
    verifyNewest(spread);
    appendProved();
  }

  /**
   * Appends what is proved, and verifies the newest batch from a relay if something waits for it.
   */
  void resolveDeferred() {
    appendProved();
    List<Entry> entries = spread.getEntries();
    if (!entries.isEmpty()
        && entries.getLast().hasCertificate()
        && !urgency.isVerifying(clusterId)
        && urgency.isVerificationDue(
            entries.getLast().getHeader(),
            scheduler.getMonotonicNanos() - entries.getFirst().arrivalNanos())) {
      if (chains.getChain(clusterId).getConfiguration().getQuorumSize()
          < MIN_WORKER_SIGNATURE_COUNT) {
        verifyNewest(spread);
        appendProved();
      } else {
        verifyOnWorker(entries.getLast());
      }
    }
  }

  /** No deferred batch ends an epoch, so the tip's configuration is that of {@code entry}. */
  private void verifyOnWorker(Entry entry) {
    Configuration configuration = chains.getChain(clusterId).getConfiguration();
    diagnostics.countEvent("certificate_verified");
    urgency.startVerification(entry.getHeader());
    workers.submit(
        Workers.Pool.CERTIFICATES,
        () -> findCertificateError(entry.certified(), configuration),
        error -> finishVerification(entry, error));
  }

  /** Meanwhile the entry may have been proved or dropped, or its chain retired. */
  private void finishVerification(Entry entry, Optional<String> error) {
    urgency.finishVerification(clusterId);
    if (chains.findChain(clusterId) == null) {
      return;
    }
    List<Entry> entries = spread.getEntries();
    int index = entries.indexOf(entry);
    if (error.isEmpty()) {
      appendFirst(spread, index + 1, /* verified= */ true);
    } else {
      reject(entry, error.get());
      entries.subList(index < 0 ? entries.size() : index, entries.size()).clear();
      verifyNewest(spread);
    }
    resolveDeferred();
  }

  /** The chain may keep the unverified certificate, so it must be no larger than a valid one. */
  private boolean defer(DeferredBatches deferred, PublicKey sender, CertifiedBatch batch) {
    Chain chain = chains.getChain(clusterId);
    int signatureCount = batch.certificate().signatures().signatures().size();
    return clusterId != chains.getOwnClusterId()
        && !DeferredBatches.requiresCertificate(batch.batch())
        && signatureCount <= chain.getConfiguration().voters().size()
        && deferred.addChild(chain, new Entry(batch, sender, scheduler.getMonotonicNanos()));
  }

  /** Appends every batch that needs no further signature check, however the tip has moved. */
  private void appendProved() {
    if (spread.getEntries().isEmpty() && fetched.getEntries().isEmpty() && buffered.isEmpty()) {
      return;
    }
    long height;
    do {
      height = chains.getHeight(clusterId);
      appendListed(spread);
      appendListed(fetched);
      while (!buffered.isEmpty() && buffered.firstKey() <= chains.getHeight(clusterId) + 1) {
        CertifiedBatch batch = Objects.requireNonNull(buffered.pollFirstEntry()).getValue();
        bufferedBytes -= batch.batch().getPayloadBytes().length;
        appendIfChild(batch);
      }
    } while (chains.getHeight(clusterId) > height);
  }

  /** Compares the deferred batches with the hashes that are proved for their heights. */
  private void appendListed(DeferredBatches deferred) {
    List<Entry> entries = deferred.getEntries();
    int index = 0;
    while (index < entries.size()) {
      Entry entry = entries.get(index++);
      Hash expected = findProvedHash(entry.getHeader().height());
      if (expected == null) {
        continue;
      }
      if (expected.equals(entry.getHeaderHash())) {
        appendFirst(deferred, index, /* verified= */ false);
        index = 0;
      } else {
        reject(entry, "headerHash=%s, expected %s".formatted(entry.getHeaderHash(), expected));
        entries.subList(index - 1, entries.size()).clear();
        verifyNewest(deferred);
      }
    }
    // A snapshot may have moved the chain past them.
    if (!entries.isEmpty()
        && !chains.getChain(clusterId).isExtendedBy(entries.getFirst().getHeader())) {
      entries.clear();
    }
  }

  private @Nullable Hash findProvedHash(long height) {
    CertifiedBatch child = buffered.get(height + 1);
    return child == null
        ? chains.findHeaderHash(clusterId, height)
        : child.getHeader().parentHash();
  }

  /** Appends up to the newest batch with a valid certificate, and drops those after it. */
  private void verifyNewest(DeferredBatches deferred) {
    List<Entry> entries = deferred.getEntries();
    while (!entries.isEmpty() && !hasValidCertificate(entries.getLast())) {
      entries.removeLast();
    }
    appendFirst(deferred, entries.size(), /* verified= */ true);
  }

  /** Appends {@code count} batches. The last keeps its certificate if that is {@code verified}. */
  private void appendFirst(DeferredBatches deferred, int count, boolean verified) {
    List<Entry> proved = deferred.getEntries().subList(0, count);
    for (int index = 0; index < count; index++) {
      CertifiedBatch batch = proved.get(index).certified();
      appendIfChild(
          verified && index == count - 1 ? batch : CertifiedBatch.create(null, batch.batch()));
    }
    proved.clear();
  }

  private void appendIfChild(CertifiedBatch batch) {
    if (chains.getChain(clusterId).isExtendedBy(batch.getHeader())) {
      chains.append(batch);
    }
  }

  private boolean hasValidCertificate(Entry entry) {
    if (!entry.hasCertificate()) {
      return false;
    }
    diagnostics.countEvent("certificate_verified");
    Optional<String> error =
        findCertificateError(entry.certified(), chains.getChain(clusterId).getConfiguration());
    error.ifPresent(reason -> reject(entry, reason));
    return error.isEmpty();
  }

  /** Runs on any thread. */
  private Optional<String> findCertificateError(CertifiedBatch batch, Configuration configuration) {
    try {
      batch.certificate().verify(signing, configuration, batch.getHeader());
      return Optional.empty();
    } catch (VerificationException exception) {
      return Optional.of(String.valueOf(exception.getMessage()));
    }
  }

  private void reject(Entry entry, String reason) {
    penalizedPeers.add(entry.sender());
    diagnostics.recordRejection(
        "invalid_deferred_batch",
        "peer=%s clusterId=%d height=%d: %s",
        entry.sender(),
        clusterId,
        entry.getHeader().height(),
        reason);
  }
}
