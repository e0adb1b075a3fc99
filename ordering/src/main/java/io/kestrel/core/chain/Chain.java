package io.kestrel.core.chain;

import io.kestrel.consensus.ChainTip;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The contiguous, verified part of one cluster's chain that this replica holds: a base header,
 * whose batch has executed, and every batch after it.
 */
public final class Chain {
  /** A live cluster certifies a batch at least once a second. */
  private static final long ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Covers a connection attempt that began just before the return, and the next one. */
  private static final long RETURN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final int clusterId;
  private final LinkArchive archive = new LinkArchive();

  /** The links after the archived ones. The last link is always among them. */
  private final List<ChainLink> links = new ArrayList<>();

  /** The newest tip that has a certificate, or else the first base. */
  private ChainTip certifiedTip;

  private long returnEndNanos = Long.MIN_VALUE;

  Chain(ChainLink base) {
    this.clusterId = base.getHeader().clusterId();
    certifiedTip = base.getTip();
    links.add(base);
  }

  public int getClusterId() {
    return clusterId;
  }

  public long getBaseHeight() {
    return links.getFirst().getHeader().height() - archive.getLinkCount();
  }

  public long getHeight() {
    return links.getLast().getHeader().height();
  }

  /**
   * Returns the height up to which a peer can prove the batches: by a certificate, or by a hash
   * that has had time to reach it.
   */
  long getProvableHeight(long nowNanos) {
    return nowNanos - getLastLink().getArrivalNanos() > ABSENCE_NANOS / 2
        ? getHeight()
        : Math.max(getBaseHeight(), certifiedTip.header().height());
  }

  /** Returns the leader in the view of the newest certificate. */
  public PublicKey getExpectedLeader() {
    return certifiedTip.getExpectedLeader();
  }

  public ChainLink getLastLink() {
    return links.getLast();
  }

  public ChainTip getTip() {
    return links.getLast().getTip();
  }

  /** Returns the configuration that certifies the next batch. */
  public Configuration getConfiguration() {
    return getTip().nextConfiguration();
  }

  /** Returns the configuration of {@code epoch}, or null if no held batch leads into that epoch. */
  public @Nullable Configuration findConfiguration(long epoch) {
    for (ChainLink link : links.reversed()) {
      if (link.getTip().nextConfiguration().epoch() == epoch) {
        return link.getTip().nextConfiguration();
      }
    }
    return archive.findConfiguration(epoch);
  }

  public boolean holdsHeight(long height) {
    return height >= getBaseHeight() && height <= getHeight();
  }

  public ChainLink getLink(long height) {
    if (!holdsHeight(height)) {
      throw new InvariantViolation(
          "clusterId=%d height=%d, expected %d to %d"
              .formatted(clusterId, height, getBaseHeight(), getHeight()));
    }
    int index = (int) (height - getBaseHeight());
    return index < archive.getLinkCount()
        ? archive.getLink(index)
        : links.get(index - archive.getLinkCount());
  }

  public BatchHeader getHeader(long height) {
    return getLink(height).getHeader();
  }

  /** Returns whether a batch above {@code fromHeight}, up to the held {@code toHeight}, has any. */
  public boolean hasLedgerRecordsBetween(long fromHeight, long toHeight) {
    return toHeight > fromHeight && getLink(toHeight).getLastLedgerHeight() > fromHeight;
  }

  /** Returns whether {@code header} is the child of the tip, under the tip's configuration. */
  public boolean isExtendedBy(BatchHeader header) {
    ChainTip tip = getTip();
    BatchHeader parent = tip.header();
    return header.height() == parent.height() + 1
        && header.parentHash().equals(tip.headerHash())
        && header.clusterId() == clusterId
        && header.networkId().equals(parent.networkId())
        && header.epoch() == tip.nextConfiguration().epoch()
        && header.configurationHash().equals(parent.getChildConfigurationHash());
  }

  /** Returns whether the chain has just resumed after an absence, so other regions may lack it. */
  public boolean isReturning(long nowNanos) {
    return nowNanos < returnEndNanos;
  }

  void append(ChainLink link) {
    if (link.getArrivalNanos() - getLastLink().getArrivalNanos() > ABSENCE_NANOS) {
      returnEndNanos = link.getArrivalNanos() + RETURN_NANOS;
    }
    certifiedTip = link.getTip().certificate() == null ? certifiedTip : link.getTip();
    links.add(link);
  }

  /** Compacts the links below {@code height}, and returns the objects that it has replaced. */
  List<ChainLink> archiveBelow(long height) {
    List<ChainLink> archived = takeUnarchivedBelow(height);
    archived.forEach(archive::addLink);
    return archived;
  }

  /** Removes the links below {@code height}, and returns those that may have cached payloads. */
  List<ChainLink> removeBelow(long height) {
    archive.removeFirstLinks(Math.clamp(height - getBaseHeight(), 0, archive.getLinkCount()));
    return takeUnarchivedBelow(height);
  }

  /**
   * Returns the links above the base, or none if execution has archived any, so that pruning will
   * advance.
   */
  List<ChainLink> listUnexecutedLinks() {
    return archive.getLinkCount() == 0 ? links.subList(1, links.size()) : List.of();
  }

  /** Returns the lowest log address that the batches above the base need. */
  long findLowestAddress() {
    long address = Long.MAX_VALUE;
    for (int index = 1; index < archive.getLinkCount(); index++) {
      address = Math.min(address, archive.getLogAddress(index));
    }
    for (ChainLink link : links.subList(archive.getLinkCount() == 0 ? 1 : 0, links.size())) {
      address = Math.min(address, link.getLocation().address());
    }
    return address;
  }

  private List<ChainLink> takeUnarchivedBelow(long height) {
    int count = Math.clamp(height - links.getFirst().getHeader().height(), 0, links.size());
    List<ChainLink> removed = new ArrayList<>(links.subList(0, count));
    links.subList(0, count).clear();
    return removed;
  }
}
