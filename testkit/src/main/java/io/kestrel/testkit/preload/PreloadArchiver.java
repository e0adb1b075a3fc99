package io.kestrel.testkit.preload;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.archive.RunObjects;
import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.command.VoterStatement;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.testkit.fixture.CommandSigner;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Uploads and deletes the ranges of a ledger while it is built, so that the disk holds only what a
 * voter retains. The records follow at the ledger's end. Calls must not overlap.
 */
final class PreloadArchiver {
  private static final int RANGE_SEGMENT_COUNT = 64;

  private final PreloadArchive archive;
  private final ReplicaStorage storage;
  private final EntryStore entries;
  private final long rangeEntryCount;
  private final List<ArchivedRange> ranges = new ArrayList<>();
  private final List<IdRun> archivedRuns = new ArrayList<>();
  private final RandomGenerator random = new SecureRandom();

  PreloadArchiver(PreloadArchive archive, ReplicaStorage storage) {
    this.archive = archive;
    this.storage = storage;
    entries = storage.entries();
    rangeEntryCount = (long) RANGE_SEGMENT_COUNT * entries.getSegmentEntryCount();
  }

  /** Returns how many ranges a ledger of {@code size} need not retain. */
  long countExpiredRanges(long size) {
    return Math.max(0, size - archive.retainedEntryCount()) / rangeEntryCount;
  }

  /** Moves the next range, whose entries are flushed and whose ID runs are merged. */
  void archiveNextRange() {
    byte[] seed = new byte[Hash.SIZE];
    random.nextBytes(seed);
    long start = ranges.size() * rangeEntryCount;
    var range = new ArchivedRange(start, start + rangeEntryCount, Hash.fromBytes(seed));
    CompletableFuture<?> balances = CompletableFuture.runAsync(() -> indexBalances(range.end()));
    int level = Integer.numberOfTrailingZeros(entries.getSegmentEntryCount());
    List<ArchiveStore.CreatedObject> objects =
        LongStream.range(start >>> level, range.end() >>> level)
            .parallel()
            .mapToObj(index -> uploadSegment(range, level, index))
            .collect(Collectors.toCollection(ArrayList::new));
    IdStore index = storage.idIndex();
    for (IdRun run : index.listLocalRuns()) {
      if (run.end() == range.end() && run.end() - run.start() == index.getFinalRangeEntryCount()) {
        objects.addAll(uploadRun(new RunObjects(range, requireNonNull(index.findManifest(run)))));
        index.deleteBlocks(run);
        archivedRuns.add(run);
      }
    }
    ranges.add(archive.store().finishUpload(range, objects));
    balances.join();
    entries.setRetentionFloor(range.end());
    entries.deleteFilesBelow(entries.pinRootsBelowRetentionFloor(start, RANGE_SEGMENT_COUNT));
  }

  /** Executes the commands with which the voters would have recorded the uploads. */
  void recordRanges(HistoryExecutor executor, SigningContext signing, long timestampMillis) {
    List<Operation> operations = new ArrayList<>();
    Configuration voters = executor.getLedger().getConfiguration(0);
    for (IdRun run :
        Stream.concat(archivedRuns.stream(), storage.idIndex().listLocalRuns().stream()).toList()) {
      var statement = new IdRunStatement(0, 0, List.of(run));
      operations.add(
          new ReplicaOperation.CertifyIdRuns(statement, signStatement(signing, voters, statement)));
    }
    for (int sequence = 1; sequence <= ranges.size(); sequence++) {
      ArchivedRange range = ranges.get(sequence - 1);
      var statement = new HistoryStatement(0, 0, sequence, range, entries.computeRoot(range.end()));
      operations.add(
          new ReplicaOperation.CertifyHistory(
              statement, signStatement(signing, voters, statement)));
    }
    executor.executeCommand(archive.setArchiveCommand(), timestampMillis);
    Member submitter = voters.voters().getFirst().member();
    for (Operation operation : operations) {
      long sequence =
          requireNonNull(executor.getLedger().findMember(0, submitter.identityKey()))
              .getNextSequence();
      Command command =
          new Command(
              new Scope.ReplicaScope(0, submitter.identityKey()), sequence, List.of(operation));
      executor.executeCommand(
          SignedCommand.createSigned(
                  signing,
                  CommandSigner.addRequiredExpiry(command, executor.getLedger().getRulesVersion()),
                  List.of(archive.keys().getIdentityKey(submitter.name())))
              .toEncodedCommand(),
          timestampMillis);
    }
  }

  private SignatureSet signStatement(
      SigningContext signing, Configuration voters, VoterStatement statement) {
    List<VoterSignature> signatures = new ArrayList<>();
    for (Voter voter : voters.voters().subList(0, voters.getWeakQuorumSize())) {
      PrivateKey key = archive.keys().getEpochKeys(voter.member().name()).getFirst();
      signatures.add(
          new VoterSignature(
              signatures.size(), signing.sign(key, statement.getDomain(), statement)));
    }
    return new SignatureSet(signatures);
  }

  private void indexBalances(long size) {
    while (storage.balanceIndex().getIndexedSize() < size) {
      InvariantViolation.check(
          storage.balanceIndex().indexEntries(), "the balance index lacks a flushed entry");
    }
  }

  private ArchiveStore.CreatedObject uploadSegment(ArchivedRange range, int level, long index) {
    try (ArchiveStore.SegmentUpload upload = archive.store().startUpload(range, index)) {
      upload.addEntries(
          entries.readEntries(
              new PositionRange(index << level, (index + 1) << level), Integer.MAX_VALUE));
      return upload.createObject(entries.getNode(level, index));
    }
  }

  private List<ArchiveStore.CreatedObject> uploadRun(RunObjects run) {
    String manifestKey = RunObjects.formatManifestKey(run.manifest().getRun());
    return Stream.concat(
            Stream.of(
                archive.store().createObject(run.range(), manifestKey, run.manifest().toBytes())),
            IntStream.range(0, run.getGroupCount())
                .parallel()
                .mapToObj(group -> uploadGroup(run, group)))
        .toList();
  }

  private ArchiveStore.CreatedObject uploadGroup(RunObjects run, int group) {
    ByteWriter content = new ByteWriter();
    for (int partition = run.getFirstPartition(group);
        partition < run.getFirstPartition(group + 1);
        partition++) {
      content.writeRaw(
          requireNonNull(storage.idIndex().readPartition(run.manifest().getRun(), partition)));
    }
    return archive
        .store()
        .createObject(run.range(), run.formatGroupKey(group), content.toByteArray());
  }
}
