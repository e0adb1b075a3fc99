package io.kestrel.cli.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.auditor.AuditOptions;
import io.kestrel.auditor.Finding;
import io.kestrel.auditor.StreamAudit;
import io.kestrel.auditor.SuffixAudit;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.command.ProofFiles;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.storage.JoinedLedger;
import io.kestrel.storage.LoggedEntryPool;
import io.kestrel.storage.RecoverySource;
import io.kestrel.storage.SurvivingEntries;
import io.kestrel.storage.SurvivingEntries.MissingEntryException;
import io.kestrel.storage.UncommittedEntries;
import io.kestrel.storage.entries.SegmentScanner.RangeScanner;
import io.kestrel.storage.entries.SegmentTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the longest surviving ledger, and the prefix of it that is proved.
 *
 * <ol>
 *   <li>Each source executes its own log, continues with its stored entries, and so claims a head.
 *   <li>The longest ledger that they yield together is audited: from a snapshot on which f + 1
 *       voters agree, or else from the genesis. Its earlier entries must have that root, and every
 *       other claim must be a prefix of it. If a checkpoint certifies all its entries, they are
 *       only replayed.
 *   <li>A prefix is proved by a certified checkpoint, or by the disks of f + 1 voters of one region
 *       that reach it. A disk counts for a voter only if it holds that voter's private epoch key.
 * </ol>
 */
final class PrefixProver {
  /** What a {@link SuffixAudit} may take per entry, with a margin for the collector. */
  private static final int HEAP_BYTES_PER_SUFFIX_ENTRY = 1024;

  private static final String RECEIPT_DESCRIPTION = "a valid receipt";

  /**
   * The trees of one segment's first entries, by their end, and the receipts that it contradicts.
   */
  private record HashedSegment(
      NavigableMap<Long, MerkleFrontier> subtrees, List<String> forkedNames) {}

  private record Claim(String name, TreeHead head, boolean isCertified) {}

  private record Disk(
      String name,
      Set<PublicKey> epochKeys,
      long snapshotSize,
      long size,
      @Nullable SnapshotCertificate certificate) {}

  private record ClaimedEntry(String name, ByteBuffer bytes) {}

  private final Genesis genesis;
  private final List<RecoverySource> sources = new ArrayList<>();
  private final List<Disk> disks = new ArrayList<>();
  private final PriorityQueue<Claim> claims =
      new PriorityQueue<>(Comparator.comparingLong(claim -> claim.head().size()));
  private final Map<Long, ClaimedEntry> claimedEntriesByPosition = new HashMap<>();
  private final List<Inspection.ReceiptRow> receipts = new ArrayList<>();

  /** The receipts whose signers only the audit can supply. */
  private final Map<Path, ReceiptFile> unverifiedReceipts = new LinkedHashMap<>();

  private final List<Path> directories;
  private final ArchiveEvidence archiveEvidence;
  private final CheckpointVerifier verifier;
  private final MerkleFrontier frontier = new MerkleFrontier();

  /** The audited state at the size of each claim. */
  private final NavigableMap<Long, Snapshot> snapshotsBySize = new TreeMap<>();

  private @Nullable JoinedLedger longest;

  /** The gap before which {@link #longest} was truncated. */
  private @Nullable MissingEntryException gap;

  private long certifiedSize;
  private long agreedSize;

  PrefixProver(Genesis genesis, List<Path> directories, ArchiveEvidence archiveEvidence) {
    this.archiveEvidence = archiveEvidence;
    this.genesis = genesis;
    this.directories = directories;
    verifier = new CheckpointVerifier(genesis, directories, snapshotsBySize.values());
  }

  private interface SourceStep {
    void readSource() throws IOException;
  }

  /**
   * Follows every {@link #addReceipt}.
   *
   * @param endsAtGap whether to use only the entries before the first one that no source has
   */
  void readDirectories(boolean keepsUncommitted, boolean endsAtGap) throws IOException {
    List<RecoverySource.StoredLock> locks = new ArrayList<>();
    for (Path directory : directories) {
      runStep(
          directory.toString(),
          () -> Optional.ofNullable(RecoverySource.findLock(directory)).ifPresent(locks::add));
    }
    Set<TreeHead> certifiedHeads = claims.stream().map(Claim::head).collect(Collectors.toSet());
    LoggedEntryPool pool = new LoggedEntryPool();
    for (Path directory : directories) {
      runStep(
          directory.toString(),
          () -> addSource(new RecoverySource(directory, genesis, locks, certifiedHeads, pool)));
    }
    longest = JoinedLedger.joinSources(genesis, sources, locks, certifiedHeads);
    gap = endsAtGap ? longest.findFirstGap() : null;
    if (gap != null) {
      longest = truncateAtGap(longest, gap);
    } else if (keepsUncommitted) {
      longest = longest.withUncommittedEntries();
    }
    addClaim(new Claim(longest.name(), longest.head(), false));
    Recovery recovery = genesis.findRecovery();
    if (recovery != null) {
      addClaim(new Claim("the recovery in the genesis", recovery.prefix(), true));
    }
  }

  private JoinedLedger truncateAtGap(JoinedLedger whole, MissingEntryException firstGap) {
    if (firstGap.hasArchiveFailed()) {
      throw createSourceFailure(whole.name(), firstGap);
    }
    JoinedLedger prefix = whole.truncateBefore(genesis, firstGap.getPosition());
    for (Claim claim : claims) {
      // False entries have ended the replay before the gap, and must not void a whole source's.
      long size = claim.head().size();
      if (size > prefix.head().size() && size <= firstGap.getPosition()) {
        throw createForkFailure(claim.name(), size);
      }
    }
    return prefix;
  }

  private static void runStep(String name, SourceStep step) throws IOException {
    try {
      step.readSource();
    } catch (DecodeException
        | VerificationException
        | InvariantViolation
        | UncheckedIOException
        | ArchiveUnavailableException exception) {
      throw createSourceFailure(name, exception);
    }
  }

  private void addSource(RecoverySource source) {
    sources.add(source);
    String name = source.getName();
    disks.add(
        new Disk(
            name,
            source.readEpochKeys(),
            source.getSnapshotHead().size(),
            source.getHead().size(),
            source.findCertificate()));
    addClaim(new Claim(name, source.getSnapshotHead(), false));
    addClaim(new Claim(name, source.getHead(), false));
    source
        .listLaterCheckpoints()
        .forEach(later -> addClaim(new Claim(name, later.statement().getTreeHead(), false)));
  }

  void addReceipt(Path file) throws IOException {
    ReceiptFile proof =
        ProofFiles.verifyFile(
            file,
            RECEIPT_DESCRIPTION,
            ReceiptFile::decode,
            decoded -> {
              try {
                if (isOfThisNetwork(decoded)) {
                  verifier.verifyReceipt(decoded);
                }
              } catch (CheckpointVerifier.UnknownSignersException _) {
                unverifiedReceipts.put(file, decoded);
              }
              return decoded;
            });
    if (!isOfThisNetwork(proof)) {
      // An earlier recovery has decided its entries, and its checkpoint may cover void ones.
      return;
    }
    Receipt receipt = proof.receipt();
    TreeHead head = receipt.checkpoint().statement().getTreeHead();
    addClaim(new Claim(file.toString(), head, !unverifiedReceipts.containsKey(file)));
    long position = receipt.range().firstPosition();
    for (byte[] entry : receipt.range().entries()) {
      claimedEntriesByPosition.put(
          position++, new ClaimedEntry(file.toString(), ByteBuffer.wrap(entry)));
    }
    receipts.add(new Inspection.ReceiptRow(file, position, head.size()));
  }

  /** Throws {@link VerificationException} if an earlier recovery has voided {@code receipt}. */
  private boolean isOfThisNetwork(ReceiptFile receipt) {
    return receipt.selectGenesis(genesis).getNetworkId().equals(genesis.getNetworkId());
  }

  /** A receipt beyond {@code size} proves nothing, so it needs no known signers. */
  private void verifyLateReceipt(Path file, ReceiptFile receipt, long size) {
    long claimedSize = receipt.receipt().checkpoint().statement().size();
    if (claimedSize <= size) {
      try {
        verifier.verifyReceipt(receipt);
      } catch (VerificationException | CheckpointVerifier.UnknownSignersException exception) {
        throw new CommandFailure(
            "%s is not %s: %s".formatted(file, RECEIPT_DESCRIPTION, exception.getMessage()),
            exception);
      }
      certifiedSize = Math.max(certifiedSize, claimedSize);
    }
  }

  /** Describes everything that shows, or may hide, entries from position {@code size} on. */
  private List<String> listLossEvidence(long size, @Nullable LedgerSnapshot lastState) {
    List<String> evidence = new ArrayList<>();
    if (gap != null) {
      evidence.add("all entries after a gap are void: " + gap.getMessage());
    }
    String format = "%s shows entries up to size=%d";
    for (RecoverySource source : sources) {
      long end =
          source.listLaterCheckpoints().stream()
              .mapToLong(later -> later.statement().size())
              .reduce(source.getStoredEnd(), Math::max);
      if (end > size) {
        evidence.add(format.formatted(source.getName(), end));
      }
      if (source.readArchiveEnd() >= Math.max(1, size)) {
        evidence.add(
            "%s is from an archive of %d entries, which the ledger had passed before it archived them"
                .formatted(source.getName(), source.readArchiveEnd()));
      }
      if (source.hasDamagedLog() && !requireNonNull(longest).endsAtIntactLog()) {
        evidence.add(Inspection.describeDamagedLog(source.getName()));
      }
    }
    evidence.addAll(
        archiveEvidence.listEvidence(requireNonNull(longest).queryLaterArchivedEntries(lastState)));
    for (UncommittedEntries suffix : requireNonNull(longest).uncommitted()) {
      if (VoidEntries.hasClientEntry(suffix, size)) {
        evidence.add(
            "the log of %s has entries up to size=%d that lost replicas may have confirmed; pass a receipt that proves them, or --keep-uncommitted"
                .formatted(suffix.sourceName(), suffix.getEnd()));
      }
    }
    for (String name : requireNonNull(longest).unexecutedCutSources()) {
      evidence.add(
          "the log of %s has a cut whose batches no source has executed, so lost replicas may have confirmed further entries"
              .formatted(name));
    }
    receipts.stream()
        .filter(receipt -> receipt.certifiedSize() > size)
        .forEach(
            receipt -> evidence.add(format.formatted(receipt.file(), receipt.certifiedSize())));
    return evidence;
  }

  private void addClaim(Claim claim) {
    if (claim.head().size() > 0) {
      claims.add(claim);
    }
  }

  /**
   * With {@code agreed}, only the entries after it are replayed, if they fit in the heap. {@code
   * isFullAudit} also audits certified entries.
   */
  Inspection provePrefix(
      @Nullable Snapshot agreed, boolean isFullAudit, AuditOptions audit, OutputOptions output)
      throws IOException {
    JoinedLedger source = requireNonNull(longest);
    long size = source.head().size();
    if (size == 0 || !genesis.getGenesisAt(size).getNetworkId().equals(genesis.getNetworkId())) {
      throw new CommandFailure(
          Stream.concat(
                  Stream.of(
                      size == 0
                          ? "no source holds a ledger of this network; pass further disks or"
                              + " backups"
                          : "the sources end at size=%d, before this network's first entry; add the directory ledger/ that 'kestrel recover prepare' wrote for it"
                              .formatted(size)),
                  listLossEvidence(size, null).stream())
              .collect(Collectors.joining("\n  ")));
    }
    SurvivingEntries entries = source.entries();
    List<Finding> keyFindings = List.of();
    try {
      if (agreed != null
          && agreed.frontier().getSize() <= size
          && size - agreed.frontier().getSize()
              < Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SUFFIX_ENTRY) {
        addCheckpoints(audit.getCheckpoints(), size);
        keyFindings = auditSuffix(agreed, entries, size, output);
      } else if (!isFullAudit
          && disks.stream()
              .anyMatch(disk -> disk.certificate() != null && disk.snapshotSize() == size)) {
        addCheckpoints(audit.getCheckpoints(), size);
        replayCertifiedEntries(entries, size, output);
      } else {
        keyFindings =
            StreamAudit.auditEntries(
                genesis,
                size,
                visitor ->
                    entries.scanRange(
                        new PositionRange(0, size), (_, entry) -> visitor.accept(entry)),
                this::checkEntry,
                audit,
                output);
      }
    } catch (DecodeException
        | VerificationException
        | UncheckedIOException
        | ArchiveUnavailableException exception) {
      throw createSourceFailure(source.name(), exception);
    }
    for (Disk disk : disks) {
      runStep(disk.name(), () -> verifyCertificate(disk));
    }
    unverifiedReceipts.forEach((file, receipt) -> verifyLateReceipt(file, receipt, size));
    certifiedSize =
        sources.stream()
            .flatMap(each -> each.listLaterCheckpoints().stream())
            .filter(later -> later.statement().size() <= size && verifier.isCertified(later))
            .mapToLong(later -> later.statement().size())
            .reduce(certifiedSize, Math::max);
    Snapshot last = snapshotsBySize.lastEntry().getValue();
    List<ClusterState> clusters =
        last.ledgerState().getClusters().stream()
            .filter(cluster -> cluster.getStatus() == ClusterStatus.ACTIVE)
            .toList();
    List<Inspection.SourceRow> rows =
        disks.stream().map(disk -> identifyDisk(disk, clusters)).toList();
    long provedSize =
        clusters.stream()
            .mapToLong(cluster -> computeVouchedSize(cluster, rows, size))
            .reduce(certifiedSize, Math::max);
    Snapshot proved = snapshotsBySize.get(provedSize);
    List<String> lossEvidence = listLossEvidence(size, last.ledgerState());
    // An unproved entry with a repeated key may be a forger's replay of a bank's request.
    Finding unproved =
        keyFindings.stream()
            .filter(finding -> finding.position() >= provedSize)
            .min(Comparator.comparingLong(Finding::position))
            .orElse(null);
    if (unproved != null) {
      last = replayRequestsBefore(unproved.position(), agreedSize > 0 ? agreed : null, entries);
      lossEvidence.add(
          "%s has entries up to size=%d, but its audit failed at the unproved position=%d: %s; a receipt of a later entry would prove it"
              .formatted(source.name(), size, unproved.position(), unproved.reason()));
    }
    Map<Long, byte[]> receiptEntries = new HashMap<>();
    claimedEntriesByPosition.forEach(
        (position, claimed) -> receiptEntries.put(position, claimed.bytes().array()));
    return new Inspection(
        rows,
        entries,
        last,
        proved,
        gap == null ? null : source.readNewestSnapshot(),
        agreedSize,
        receipts,
        sources.stream()
            .filter(RecoverySource::hasDamagedLog)
            .map(RecoverySource::getName)
            .toList(),
        sources.stream().flatMap(each -> each.listDamagedFiles().stream()).toList(),
        lossEvidence,
        keyFindings.stream().filter(finding -> finding.position() < provedSize).toList(),
        new VoidEntries(source, receiptEntries));
  }

  /**
   * Returns the state after the last request that ends before the entry at {@code position}.
   *
   * @param start where the audit began; null for the genesis
   */
  private Snapshot replayRequestsBefore(
      long position, @Nullable Snapshot start, SurvivingEntries entries) {
    MerkleFrontier prefix = start == null ? new MerkleFrontier() : start.frontier().copy();
    long size = entries.extendHead(genesis, start, prefix.getTreeHead(), position).size();
    EntryReplayer replayer =
        start == null
            ? new EntryReplayer(genesis, Ed25519.INSTANCE)
            : start.createReplayer(genesis, Ed25519.INSTANCE);
    if (!snapshotsBySize.containsKey(size)) {
      entries.scanRange(
          new PositionRange(prefix.getSize(), size),
          (_, entry) -> {
            var _ = replayer.replayEntry(entry);
            prefix.append(entry);
            if (prefix.getSize() == size) {
              recordSnapshot(entry, prefix, replayer.getLedger());
            }
          });
    }
    return requireNonNull(snapshotsBySize.get(size));
  }

  private void addCheckpoints(List<TreeHead> checkpoints, long size) {
    for (TreeHead checkpoint : checkpoints) {
      if (checkpoint.size() > size) {
        throw new VerificationException(
            "the ledger ends at size=%d, but a checkpoint has size=%d"
                .formatted(size, checkpoint.size()));
      }
      addClaim(new Claim("--checkpoint", checkpoint, false));
    }
  }

  /**
   * Computes the state, which no checkpoint signs. A correct voter has checked the bank signatures
   * and the keys, provided that {@link #verifyCertificate} follows. Its signers come from this
   * replay, which checks every command.
   */
  private void replayCertifiedEntries(RangeScanner entries, long size, OutputOptions output) {
    EntryReplayer replayer = new EntryReplayer(genesis, Ed25519.INSTANCE);
    try (ProgressBar progress = output.startProgressBar("replay")) {
      entries.scanRange(
          new PositionRange(0, size),
          (position, entry) -> {
            var _ = replayer.replayEntry(entry);
            checkEntry(entry, replayer.getLedger());
            progress.update(position + 1, size);
          });
    }
    if (replayer.isInsideRequest()) {
      throw new VerificationException("the ledger ends inside a request, at size=" + size);
    }
  }

  private List<Finding> auditSuffix(
      Snapshot agreed, RangeScanner entries, long size, OutputOptions output) {
    agreedSize = agreed.frontier().getSize();
    Deque<Claim> earlierClaims = new ArrayDeque<>();
    while (!claims.isEmpty() && claims.element().head().size() <= agreedSize) {
      earlierClaims.add(claims.remove());
    }
    if (agreedSize > 0) {
      earlierClaims.add(
          new Claim("the snapshot of f + 1 voters", agreed.frontier().getTreeHead(), true));
      entries.scanRange(
          new PositionRange(agreedSize - 1, agreedSize),
          (_, last) ->
              snapshotsBySize.put(
                  agreedSize,
                  Snapshot.createWithoutChains(
                      Entry.fromBytes(last).origin().timestampMillis(),
                      agreed.frontier(),
                      agreed.ledgerState())));
    }
    certifiedSize = agreedSize;
    frontier.appendSubtree(agreed.frontier());
    SuffixAudit audit = new SuffixAudit(genesis, agreed);
    if (size > agreedSize) {
      entries.scanRange(
          new PositionRange(agreedSize, size),
          (_, entry) -> {
            audit.addEntry(entry);
            checkEntry(entry, audit.getLedger());
          });
    }
    Set<Long> claimedSizes =
        earlierClaims.stream().map(claim -> claim.head().size()).collect(Collectors.toSet());
    MerkleFrontier prefix = new MerkleFrontier();
    try (ProgressBar progress = output.startProgressBar("verify")) {
      SegmentTasks.runTasks(
          SegmentTasks.splitRange(new PositionRange(0, agreedSize)),
          range -> hashSegment(entries, range, claimedSizes, audit),
          segment -> {
            appendSegment(prefix, segment, earlierClaims);
            progress.update(prefix.getSize(), agreedSize);
          });
    }
    return audit.finishAudit();
  }

  /** Runs on any thread. */
  private HashedSegment hashSegment(
      RangeScanner entries, PositionRange range, Set<Long> claimedSizes, SuffixAudit audit) {
    HashedSegment segment = new HashedSegment(new TreeMap<>(), new ArrayList<>());
    MerkleFrontier subtree = new MerkleFrontier();
    entries.scanRange(
        range,
        (position, entry) -> {
          subtree.append(entry);
          audit.compareEarlierEntry(position, entry);
          ClaimedEntry claimed = claimedEntriesByPosition.get(position);
          if (claimed != null && !claimed.bytes().equals(ByteBuffer.wrap(entry))) {
            segment.forkedNames().add(claimed.name());
          }
          if (claimedSizes.contains(position + 1)) {
            segment.subtrees().put(position + 1, subtree.copy());
          }
        });
    segment.subtrees().put(range.end(), subtree);
    return segment;
  }

  private void appendSegment(
      MerkleFrontier prefix, HashedSegment segment, Deque<Claim> remainingClaims) {
    long end = segment.subtrees().lastKey();
    while (!remainingClaims.isEmpty() && remainingClaims.element().head().size() <= end) {
      Claim claim = remainingClaims.remove();
      MerkleFrontier actual = prefix.copy();
      actual.appendSubtree(requireNonNull(segment.subtrees().get(claim.head().size())));
      if (!claim.head().equals(actual.getTreeHead())) {
        throw createForkFailure(claim.name(), actual.getSize());
      }
    }
    if (!segment.forkedNames().isEmpty()) {
      throw createForkFailure(segment.forkedNames().getFirst(), end);
    }
    prefix.appendSubtree(segment.subtrees().lastEntry().getValue());
  }

  /** Takes the signers from the audited state, since a source's own snapshot may be forged. */
  private void verifyCertificate(Disk disk) {
    Snapshot audited = snapshotsBySize.get(disk.snapshotSize());
    if (disk.certificate() != null && audited != null) {
      disk.certificate()
          .verifySnapshot(new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId()), audited);
      certifiedSize = Math.max(certifiedSize, disk.snapshotSize());
    }
  }

  private void checkEntry(byte[] entry, Ledger ledger) {
    ClaimedEntry claimed = claimedEntriesByPosition.get(frontier.getSize());
    frontier.append(entry);
    if (claimed != null && !claimed.bytes().equals(ByteBuffer.wrap(entry))) {
      throw createForkFailure(claimed.name(), frontier.getSize());
    }
    while (!claims.isEmpty() && claims.element().head().size() == frontier.getSize()) {
      Claim claim = claims.remove();
      if (!claim.head().equals(frontier.getTreeHead())) {
        throw createForkFailure(claim.name(), frontier.getSize());
      }
      certifiedSize = claim.isCertified() ? frontier.getSize() : certifiedSize;
      recordSnapshot(entry, frontier, ledger);
    }
  }

  private void recordSnapshot(byte[] lastEntry, MerkleFrontier tree, Ledger ledger) {
    snapshotsBySize.computeIfAbsent(
        tree.getSize(),
        _ ->
            Snapshot.createWithoutChains(
                Entry.fromBytes(lastEntry).origin().timestampMillis(),
                tree.copy(),
                ledger.captureSnapshot()));
  }

  private static Inspection.SourceRow identifyDisk(Disk disk, List<ClusterState> clusters) {
    for (ClusterState cluster : clusters) {
      for (Voter voter : cluster.getConfiguration().voters()) {
        if (voter.signingKey() != null && disk.epochKeys().contains(voter.signingKey())) {
          return new Inspection.SourceRow(
              disk.name(),
              cluster.getName(),
              voter.member().name(),
              disk.snapshotSize(),
              disk.size());
        }
      }
    }
    return new Inspection.SourceRow(disk.name(), null, null, disk.snapshotSize(), disk.size());
  }

  /**
   * Returns the largest size that f + 1 distinct voters of {@code cluster} reach, or 0. A disk that
   * ends beyond {@code auditedSize} does not count, since its root was not compared.
   */
  private static long computeVouchedSize(
      ClusterState cluster, List<Inspection.SourceRow> rows, long auditedSize) {
    return rows.stream()
        .filter(row -> cluster.getName().equals(row.region()) && row.size() <= auditedSize)
        .collect(
            Collectors.toMap(
                row -> requireNonNull(row.voter()), Inspection.SourceRow::size, Math::max))
        .values()
        .stream()
        .sorted(Comparator.reverseOrder())
        .skip(cluster.getConfiguration().getFaultTolerance())
        .findFirst()
        .orElse(0L);
  }

  private CommandFailure createForkFailure(String name, long size) {
    String audited = requireNonNull(longest).name();
    return name.equals(audited)
        ? createSourceFailure(
            name,
            new VerificationException(
                "its first %d entries do not have the root of its snapshot".formatted(size)))
        : new CommandFailure(
            "%s and %s have forked: their first %d entries differ; find the false one with the banks' receipts, and leave it out"
                .formatted(name, audited, size));
  }

  private static CommandFailure createSourceFailure(String name, Throwable cause) {
    if (cause instanceof MissingEntryException missing) {
      return new CommandFailure(
          "the ledger of %s has a gap: %s%s"
              .formatted(
                  name,
                  cause.getMessage(),
                  missing.hasArchiveFailed()
                      ? ""
                      : "\n"
                          + "If there is none, 'kestrel recover prepare --accept-loss' keeps the"
                          + " entries before the first gap."),
          cause);
    }
    return new CommandFailure(
        "%s is damaged, incomplete or forged: %s\nLeave it out, or use another copy of it."
            .formatted(name, cause.getMessage()),
        cause);
  }
}
