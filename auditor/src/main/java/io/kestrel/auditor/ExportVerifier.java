package io.kestrel.auditor;

import io.kestrel.command.CommandFailure;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.entries.SegmentScanner;
import io.kestrel.support.InputException;
import java.nio.file.Path;

/** Passes on the entries of a scan, and fails unless they are the whole ledger of the genesis. */
final class ExportVerifier implements SegmentScanner.EntryVisitor {
  private static final String NEXT_ACTION =
      "; let the replica run until it has fetched them again, or export from another replica";

  private final Genesis genesis;
  private final TreeHead snapshotHead;
  private final SegmentScanner.EntryVisitor output;
  private final MerkleFrontier frontier = new MerkleFrontier();

  private ExportVerifier(DirectorySource source, SegmentScanner.EntryVisitor output) {
    this.genesis = source.genesis();
    this.snapshotHead = source.snapshotHead();
    this.output = output;
  }

  /** Returns the number of entries. */
  static long scanEntries(Genesis genesis, Path dataDirectory, SegmentScanner.EntryVisitor output) {
    DirectorySource source;
    try {
      source = DirectorySource.open(genesis, dataDirectory);
    } catch (AuditFailure failure) {
      throw new CommandFailure(failure.getFinding().reason(), failure);
    }
    ExportVerifier verifier = new ExportVerifier(source, output);
    long entryCount = source.scanEntries(new PositionRange(0, Long.MAX_VALUE), verifier);
    if (entryCount < verifier.snapshotHead.size()) {
      throw new CommandFailure(
          "the entries end at position=%d, expected at least the snapshot's size=%d%s"
              .formatted(entryCount, verifier.snapshotHead.size(), NEXT_ACTION));
    }
    return entryCount;
  }

  @Override
  public void visitEntry(long position, byte[] entry) {
    if (position == 0) {
      verifyNetwork(entry);
    }
    frontier.append(entry);
    if (snapshotHead.size() == frontier.getSize()
        && !snapshotHead.root().equals(frontier.getRoot())) {
      throw new CommandFailure(
          "the entries have %s, expected the snapshot's %s; export from another replica"
              .formatted(frontier.getTreeHead(), snapshotHead));
    }
    output.visitEntry(position, entry);
  }

  @Override
  public void visitUnreadableBytes(String fileName, long position, long byteCount) {
    throw new CommandFailure(
        "the last %d bytes of %s, with the entries from position=%d, fail their checksum%s"
            .formatted(byteCount, fileName, position, NEXT_ACTION));
  }

  /** A copy of the entries alone has no label, but its first entry is signed for one network. */
  private void verifyNetwork(byte[] firstEntry) {
    try {
      new EntryReplayer(genesis, Ed25519.INSTANCE).replayEntry(firstEntry);
    } catch (VerificationException exception) {
      throw new InputException(
          "the first entry is invalid in networkId=%s (%s); use the genesis of the ledger's network"
              .formatted(genesis.getNetworkId(), exception.getMessage()),
          exception);
    }
  }
}
