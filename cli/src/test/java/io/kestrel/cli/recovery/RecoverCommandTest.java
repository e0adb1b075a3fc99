package io.kestrel.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.SoftHsmToken;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.Signer;
import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.LoggedEntryPool;
import io.kestrel.storage.RecoverySource;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.log.LogRecovery;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/**
 * One region's disks are saved three times: {@code early} after one payment, {@code late} after a
 * second, and {@code forked} after another second payment that continued from {@code early}.
 */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
@ResourceLock(SoftHsmToken.RESOURCE)
class RecoverCommandTest {
  private static final List<String> NAMES = List.of("lagos-1", "lagos-2", "lagos-3", "lagos-4");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private EmbeddedNetwork old;
  private long keptPosition;
  private long lostPosition;

  @BeforeAll
  void saveDisks(@TempDir Path directory) throws Exception {
    old = new EmbeddedNetwork(directory);
    old.start("lagos");
    old.admitBank(7, "bank", "lagos", "--account=1", "--count=2", "--credit-limit=unlimited");
    old.runApprovedCommand("auditor", "add", old.createKey("auditor"));
    old.writeProfile("auditor", "lagos", "");
    keptPosition = submitPayment(old, "kept");
    stopAndSave("early");
    startReplicas(old);
    Files.copy(old.getFile("bank.toml"), old.getFile("fork.toml"));
    addVoidCommand();
    submitPayment(old, "forked", "fork.toml");
    stopAndSave("forked");
    for (String name : NAMES) {
      PathUtils.cleanDirectory(old.getFile(name + "/data"));
      PathUtils.copyDirectory(old.getFile("early/" + name), old.getFile(name + "/data"));
    }
    startReplicas(old);
    addVoidCommand();
    lostPosition = submitPayment(old, "lost");
    assertThat(submitReturn(old, "return", 0)).returns(0, CommandResult::exitCode);
    assertThat(followLedger(old, old.getFile("ledger.jsonl")).exitCode()).isZero();
    stopAndSave("late");
  }

  /**
   * Takes the position of {@code recover resume}, so both networks pay at {@link #lostPosition}.
   */
  private void addVoidCommand() throws IOException {
    Files.deleteIfExists(old.getFile("operator.state"));
    EmbeddedNetwork.runCommand(old.addProfile("status", "--wait", "2m"));
    old.runApprovedCommand("bank", "resume", 7);
  }

  @AfterAll
  void stopNetwork() {
    old.close();
  }

  @Test
  void provesWhatTwoDisksOrAReceiptVouchFor() {
    Path disk = old.getFile("late/lagos-1");
    Path receipt = old.getFile("lost.receipt");

    assertThat(inspectSources(disk, disk).output()).contains("Unproved");
    assertThat(inspectSources(disk, old.getFile("late/lagos-2")).output())
        .contains("Proved")
        .doesNotContain("Unproved");
    assertThat(
            findNumber("Proved: the first ", inspectSources(disk, "--receipt", receipt).output()))
        .isGreaterThan(lostPosition);
    assertThat(inspectSources(old.getFile("early/lagos-1"), "--receipt", receipt).output())
        .contains("Lost receipt: " + receipt);
  }

  /** The log ends with the lock on the return's batch, as after a crash just after its receipt. */
  @Test
  void recoversABatchWhoseCertificateNoDiskHasSynced(@TempDir Path directory) throws IOException {
    List<Path> disks = NAMES.stream().map(directory::resolve).toList();
    for (Path disk : disks) {
      copyUntilLastLock(old.getFile("late/" + disk.getFileName()), disk);
    }
    String prefix = "any entry from position ";
    long expectedSize = lostPosition + 2;

    assertThat(findNumber(prefix, inspectSources(disks.toArray()).output()))
        .isEqualTo(expectedSize);
    assertThat(
            findNumber(
                prefix,
                inspectSources(disks.getFirst(), "--receipt", old.getFile("return.receipt"))
                    .output()))
        .isEqualTo(expectedSize);
  }

  @Test
  void voidsAnUncommittedCutOnlyByAnExplicitDecision(@TempDir Path directory) throws IOException {
    Path disk = directory.resolve("disk");
    copyUntilLastLock(old.getFile("late/lagos-1"), disk);

    try (EmbeddedNetwork next = createSuccessor(old, directory.resolve("next"))) {
      assertFailure(
          prepareRecovery(old, next, disk),
          "entries up to size=%d that lost replicas may have confirmed"
              .formatted(lostPosition + 2));
    }
    String output =
        inspectSources(disk, old.getFile("early/lagos-2"), "--keep-uncommitted").output();
    assertThat(findNumber("any entry from position ", output)).isEqualTo(lostPosition + 2);
    assertThat(findNumber("Proved: the first ", output)).isLessThan(lostPosition + 2);
    assertThat(output).doesNotContain("may have confirmed");
  }

  private static void copyUntilLastLock(Path source, Path target) throws IOException {
    List<LogRecord> records = new ArrayList<>();
    LogRecovery.scanRecords(
        new FileSystemDirectory(source.resolve("log")),
        (_, bytes) -> records.add(ByteReader.decode(bytes, LogRecord::decode)));
    int index = records.size() - 1;
    while (!hasRequest(records.get(index))) {
      index--;
    }
    Stream<LogRecord> votes =
        records.stream().skip(index + 1).takeWhile(LogRecord.VoteState.class::isInstance);
    try (FileStorage files = FileStorage.open(target, Runnable::run, _ -> {})) {
      WriteAheadLog log = files.getStorage().log();
      var _ = log.replay((_, _) -> {});
      Stream.concat(records.stream().limit(index + 1), votes).forEach(log::append);
      log.sync(() -> {});
    }
    PathUtils.copyDirectory(source.resolve("epoch-keys"), target.resolve("epoch-keys"));
  }

  static boolean hasRequest(LogRecord record) {
    Batch batch =
        switch (record) {
          case LogRecord.ProposedBatch proposed -> proposed.batch();
          case LogRecord.ReceivedBatch received -> received.batch().batch();
          default -> null;
        };
    return batch != null
        && !ByteReader.decode(batch.getPayloadBytes(), Payload::decode).requests().isEmpty();
  }

  @Test
  void namesForkedSourcesAndReceipts() {
    Path forked = old.getFile("forked/lagos-2");

    assertFailure(
        inspectSources(old.getFile("late/lagos-1"), forked), "have forked", forked.toString());
    assertFailure(
        inspectSources(forked, "--receipt", old.getFile("lost.receipt")),
        "have forked",
        "lost.receipt");
  }

  @Test
  void reportsADamagedLog(@TempDir Path directory) throws IOException {
    PathUtils.copyDirectory(old.getFile("late/lagos-1"), directory);
    assertThat(inspectSources(directory).output()).doesNotContain("damaged");
    try (Stream<Path> files = Files.list(directory.resolve("log"))) {
      Path file = files.sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      Arrays.fill(bytes, 1024, 1088, (byte) 1);
      Files.write(file, bytes);
    }

    assertThat(inspectSources(directory, old.getFile("late/lagos-2")).output())
        .contains("the log of " + directory + " is damaged");
  }

  @Test
  void keepsAndProvesTheStoredEntriesOfADiskWithoutItsLog(@TempDir Path directory)
      throws IOException {
    PathUtils.copyDirectory(old.getFile("late/lagos-1"), directory);
    PathUtils.deleteDirectory(directory.resolve("log"));

    String output = inspectSources(directory, "--receipt", old.getFile("return.receipt")).output();

    assertThat(findNumber("Proved: the first ", output)).isEqualTo(lostPosition + 2);
    assertThat(output).doesNotContain("Lost receipt");
  }

  @Test
  void preparesOnlyByAnExplicitDecisionIfADiskHasLostItsLogFiles(@TempDir Path directory)
      throws IOException {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    PathUtils.copyDirectory(old.getFile("late/lagos-1"), disk);
    FileSystemDirectory log = new FileSystemDirectory(disk.resolve("log"));
    log.listFiles(".log").forEach(log::delete);
    String warning = "the log of " + disk + " is damaged";

    assertThat(inspectSources(disk).output()).contains(warning);
    try (EmbeddedNetwork next = createSuccessor(old, directory.resolve("next"))) {
      assertFailure(prepareRecovery(old, next, disk), warning, "--accept-loss");
      assertFailure(
          prepareRecovery(
              old, next, old.getFile("early/lagos-1"), "--receipt=" + old.getFile("lost.receipt")),
          "lost.receipt",
          "--accept-loss");
      assertThat(prepareRecovery(old, next, disk, "--accept-loss").output())
          .contains(warning, "Wrote");
    }
  }

  @Test
  void doesNotKeepAReceiptByItsPositionAmongUnprovedEntries(@TempDir Path directory)
      throws IOException {
    ReceiptFile receipt =
        ByteReader.decode(Files.readAllBytes(old.getFile("lost.receipt")), ReceiptFile::decode);
    try (EmbeddedNetwork next = createSuccessor(old, directory)) {
      assertThat(prepareRecovery(old, next, old.getFile("forked/lagos-1")))
          .returns(0, CommandResult::exitCode);
      Genesis proposed = GenesisFile.readUnverified(next.getFile("recovery/proposal.toml"));
      Recovery recovery = proposed.findRecovery();
      // The forked disk may have reached a certified snapshot after its payment.
      Genesis genesis =
          proposed.withRecovery(
              new Recovery(
                  recovery.prefix(),
                  recovery.previous(),
                  recovery.stateHash(),
                  recovery.successors(),
                  recovery.operators(),
                  List.of(),
                  Math.min(recovery.provedSize(), lostPosition)));

      assertThat(receipt.isLost(genesis)).isFalse();
      assertThatThrownBy(
              () ->
                  receipt.verify(
                      new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId()), genesis))
          .hasMessageContaining("unproved entry");
    }
  }

  @Test
  void rejectsAForeignSource(@TempDir Path directory) throws IOException {
    try (EmbeddedNetwork next = createSuccessor(old, directory)) {
      assertFailure(
          CommandResult.runCommand(
              "recover",
              "inspect",
              "--genesis",
              next.getFile("regions.toml"),
              old.getFile("late/lagos-1")),
          "holds the data of networkId=");
      assertFailure(inspectSources(directory), "holds no ledger");
    }
  }

  @Test
  void keepsOneCopyOfAnEntryThatSeveralLogsHave(@TempDir Path directory) throws IOException {
    Genesis genesis = GenesisFile.read(old.getGenesisFile());
    LoggedEntryPool pool = new LoggedEntryPool();
    List<byte[]> entries = new ArrayList<>();
    for (String name : NAMES.subList(0, 2)) {
      copyUntilLastLock(old.getFile("late/" + name), directory.resolve(name));
      new RecoverySource(directory.resolve(name), genesis, List.of(), Set.of(), pool)
          .openEntries()
          .scanRange(new PositionRange(0, 1), (_, entry) -> entries.add(entry));
    }

    assertThat(entries.getLast()).isSameAs(entries.getFirst());
  }

  private List<byte[]> readEntries(long size) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    Genesis genesis = GenesisFile.read(old.getGenesisFile());
    new RecoverySource(
            old.getFile("late/lagos-1"), genesis, List.of(), Set.of(), new LoggedEntryPool())
        .openEntries()
        .scanRange(new PositionRange(0, size), (_, entry) -> entries.add(entry));
    return entries;
  }

  /** The entry ends with its bank's signature. */
  private static void forgeSignature(byte[] entry) {
    entry[entry.length - 20] ^= 1;
  }

  private void writeBackup(
      Path directory, List<byte[]> entries, List<SnapshotCertificate> certificates)
      throws IOException {
    Genesis genesis = GenesisFile.read(old.getGenesisFile());
    try (FileStorage files = FileStorage.open(directory, Runnable::run, _ -> {})) {
      EntryStore store = files.getStorage().entries();
      store.reset(new MerkleFrontier());
      entries.forEach(entry -> store.append(entry, 0, entry.length));
      LedgerSnapshot state =
          new Ledger(genesis, Ed25519.INSTANCE, (_, _, _) -> {}).captureSnapshot();
      var snapshots = files.getStorage().snapshots();
      snapshots.write(
          Snapshot.BACKUP_SEQUENCE,
          Snapshot.createWithoutChains(0, store.copyFrontier(), state).toBytes());
      certificates.forEach(
          certificate -> snapshots.writeCertificate(Snapshot.BACKUP_SEQUENCE, certificate));
    }
  }

  /** Only an audit needs temporary files, so an unusable directory for them shows that none ran. */
  @Test
  void onlyReplaysABackupWhoseCertificateIsValid(@TempDir Path directory) throws IOException {
    var checkpoint =
        ByteReader.decode(Files.readAllBytes(old.getFile("lost.receipt")), ReceiptFile::decode)
            .receipt()
            .checkpoint();
    var certificates = List.of(new SnapshotCertificate(checkpoint, List.of(), MerkleProof.EMPTY));
    List<byte[]> entries = readEntries(checkpoint.statement().size());
    Path genuine = directory.resolve("genuine");
    Path forged = directory.resolve("forged");
    writeBackup(genuine, entries, certificates);
    forgeSignature(entries.get((int) lostPosition));
    writeBackup(forged, entries, certificates);
    String option = "--temporary-directory=" + old.getGenesisFile();

    assertThat(inspectSources(option, genuine).output())
        .contains("Proved: the first %d entries".formatted(entries.size()));
    assertThat(inspectSources(option, "--full-audit", genuine).exitCode()).isNotZero();
    assertFailure(inspectSources(forged), forged + " is damaged, incomplete or forged");
  }

  @Test
  void rejectsAForgedOrDamagedSource(@TempDir Path directory) throws IOException {
    List<byte[]> entries = readEntries(lostPosition + 1);
    forgeSignature(entries.getLast());
    writeBackup(directory, entries, List.of());

    assertFailure(
        inspectSources(directory),
        directory + " is damaged, incomplete or forged",
        "is not signed by");
    PathUtils.cleanDirectory(directory.resolve("entries"));
    assertFailure(
        inspectSources(directory),
        "the ledger of " + directory,
        "no source has an intact entry at position=0");
  }

  @Test
  void continuesTheLedgerBesideTheOldNetworkAndRecoversAgain(@TempDir Path directory)
      throws Exception {
    Map<Path, ByteBuffer> expectedSources = readFiles(old.getFile("early"));
    Path[] sources = NAMES.stream().map(name -> old.getFile("early/" + name)).toArray(Path[]::new);
    try (EmbeddedNetwork second = createSuccessor(old, directory.resolve("second"))) {
      startReplicas(old);
      submitPayment(old, "lost");
      assertFailure(
          prepareRecovery(old, second, (Object[]) sources), "the old network still commits");
      Signer unknownKey = Signer.create(KeyFiles.readPrivateKey(old.getFile("bank.key")));
      assertThatThrownBy(
              () ->
                  OldNetworkCheck.requireNoCommits(
                      new OldNetworkContacts(GenesisFile.read(old.getGenesisFile())), unknownKey))
          .hasMessageContaining("may still commit");
      assertSignerFailurePreventsRecovery();
      NAMES.forEach(old::stopReplica);
      recoverLedger(old, second, (Object[]) sources);
      startReplicas(old);
      submitPayment(old, "after-recovery");

      assertAdoption(second);
      assertThat(submitPayment(second, "kept")).isEqualTo(keptPosition);
      long position = submitPayment(second, "lost");
      assertThat(position).isEqualTo(lostPosition);
      assertThat(submitReturn(second, "return", 0).toString()).contains("ROLLED_BACK");
      assertFollowerResumes(second);
      assertWipedVoterReturns(second);
      assertThat(runAsBank(second, "account", "balance", 2).output()).contains("3.00");
      assertThat(submitReturn(second, "new-return", 1)).returns(0, CommandResult::exitCode);
      assertThat(readFiles(old.getFile("early"))).isEqualTo(expectedSources);

      NAMES.forEach(old::stopReplica);
      NAMES.forEach(second::stopReplica);
      assertPreparedLedgerJoinsLaterEntries(second, directory.resolve("entries-only"));
      try (EmbeddedNetwork third = createSuccessor(second, directory.resolve("third"))) {
        recoverLedger(
            second, third, second.getFile("lagos-3/data"), second.getFile("lagos-4/data"));
        assertThat(runAsBank(third, "recover", "adopt", old.getFile("lost.receipt")).output())
            .contains("Lost: ");
        assertFailure(
            runAsBank(third, "feed", "--from", lostPosition + 1), "position=" + (lostPosition - 1));
        assertThat(submitPayment(third, "lost")).isEqualTo(position);
        assertThat(EmbeddedNetwork.runCommand("audit", "--profile", third.getFile("auditor.toml")))
            .contains("Audit passed");
      }
    }
  }

  /** The only snapshot is the state from before the recovery. */
  private static void assertPreparedLedgerJoinsLaterEntries(EmbeddedNetwork network, Path copy)
      throws IOException {
    Path disk = network.getFile("lagos-3/data");
    PathUtils.copyDirectory(network.getFile("recovery/ledger"), copy);
    PathUtils.cleanDirectory(copy.resolve("entries"));
    PathUtils.copyDirectory(disk.resolve("entries"), copy.resolve("entries"));
    String output =
        EmbeddedNetwork.runCommand(
            "recover", "inspect", "--genesis", network.getGenesisFile(), copy);

    assertThat(findNumber("any entry from position ", output))
        .isEqualTo(FileStorage.scanEntries(disk, (_, _) -> {}));
  }

  private void assertSignerFailurePreventsRecovery() {
    Genesis genesis = GenesisFile.read(old.getGenesisFile());
    Signer failingSigner =
        new Signer() {
          @Override
          public PublicKey getPublicKey() {
            return genesis.getOperators().keys().getFirst();
          }

          @Override
          public Signature sign(byte[] message) {
            throw new IllegalStateException("the token is not present");
          }
        };
    assertThatThrownBy(
            () -> OldNetworkCheck.requireNoCommits(new OldNetworkContacts(genesis), failingSigner))
        .hasMessageContainingAll("cannot check", "the token is not present");
  }

  private void assertAdoption(EmbeddedNetwork network) throws Exception {
    Path kept = old.getFile("kept.receipt");
    Path lost = old.getFile("lost.receipt");
    assertFailure(runAsBank(network, "account", "balance", 2), "kestrel recover adopt");

    String output = runAsBank(network, "recover", "adopt", kept, lost).output();

    assertThat(output).contains("Kept: " + kept, "Lost: " + lost, "had verified them up to");
    long firstVoidPosition = findNumber("from position ", output);
    submitPayment(network, "kept");
    assertThat(runAsBank(network, "receipt", "verify", kept).output()).startsWith("Valid");
    assertThat(
            EmbeddedNetwork.runCommand(
                "receipt", "verify", kept, "--genesis", network.getGenesisFile()))
        .startsWith("Valid");
    assertFailure(runAsBank(network, "receipt", "verify", lost), "lost in a recovery");
    assertFailure(
        runAsBank(network, "receipt", "verify", old.getFile("after-recovery.receipt")),
        "lost in a recovery");
    assertFailure(
        runAsBank(network, "feed", "--from", lostPosition + 1),
        "ROLLED_BACK",
        "position=" + firstVoidPosition);
    assertThat(runAsBank(network, "feed", "--from", firstVoidPosition).exitCode()).isZero();
    assertFailure(runAsBank(network, "feed", "--from", lostPosition + 1), "ROLLED_BACK");
    assertThat(
            runAsBank(network, "feed", "--from", lostPosition + 1, "--recovery-count=1")
                .errorOutput())
        .doesNotContain("ROLLED_BACK");
    assertFailure(runAsBank(network, "reservation", "commit", lostPosition), "ROLLED_BACK");
  }

  private CommandResult submitReturn(EmbeddedNetwork network, String id, int recoveryCount) {
    return runAsBank(
        network,
        "return",
        "submit",
        lostPosition,
        "--recovery-count=" + recoveryCount,
        "--id",
        UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)),
        "--receipt-file",
        network.getFile(id + ".receipt"));
  }

  private void assertFollowerResumes(EmbeddedNetwork network) throws IOException {
    Path file = old.getFile("ledger.jsonl");
    int firstVoidPosition =
        (int)
            findNumber(
                "voided the entries from position=", followLedger(network, file).errorOutput());
    List<String> lines = Files.readAllLines(file);
    Files.write(file, lines.subList(0, firstVoidPosition));
    Files.writeString(file, lines.getLast().substring(0, 40), StandardOpenOption.APPEND);

    assertThat(followLedger(network, file).exitCode()).isZero();

    assertThat(Files.readAllLines(file)).hasSizeGreaterThan(firstVoidPosition);
    assertThat(
            EmbeddedNetwork.runCommand(
                "ledger", "follow", "--once", "--profile", network.getFile("auditor.toml")))
        .startsWith(Files.readString(file).strip());
    assertFailure(followLedger(network, network.getFile("bank.toml")), "has other content");
    String networkId = GenesisFile.read(network.getGenesisFile()).getNetworkId().toString();
    assertFailure(
        CommandResult.runCommand(
            "ledger",
            "follow",
            "--once",
            "--after=999999:" + networkId.substring(0, 16),
            "--profile",
            network.getFile("auditor.toml")),
        "expected one below the current ledger_size");
  }

  private static CommandResult followLedger(EmbeddedNetwork network, Path file) {
    return CommandResult.runCommand(
        "ledger",
        "follow",
        "--once",
        "--output",
        file,
        "--profile",
        network.getFile("auditor.toml"));
  }

  /** The last payment needs the wiped voter for its quorum. */
  private static void assertWipedVoterReturns(EmbeddedNetwork network) throws Exception {
    network.stopReplica("lagos-1");
    PathUtils.cleanDirectory(network.getFile("lagos-1/data"));
    network.startReplica("lagos-1");
    EmbeddedNetwork.runCommand(network.addProfile("status", "--wait", "2m"));
    network.stopReplica("lagos-2");
    submitPayment(network, "after-wipe");
    network.startReplica("lagos-2");
  }

  static List<String> listReplicaNames(List<String> regions) {
    return regions.stream()
        .flatMap(region -> Stream.of(1, 2, 3, 4).map(number -> region + "-" + number))
        .toList();
  }

  static EmbeddedNetwork createSuccessor(EmbeddedNetwork previous, Path directory)
      throws IOException {
    return createSuccessor(previous, directory, List.of("lagos"));
  }

  static EmbeddedNetwork createSuccessor(
      EmbeddedNetwork previous, Path directory, List<String> regions) throws IOException {
    EmbeddedNetwork next = new EmbeddedNetwork(Files.createDirectories(directory));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            previous.getFile(""), "{*.key,bank.toml*,auditor.toml,operator.toml}")) {
      for (Path file : files) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
    List<Object> arguments =
        new ArrayList<>(
            List.of("genesis", "--name", "next", "--output", next.getFile("regions.toml")));
    GenesisFile.read(previous.getGenesisFile())
        .getOperators()
        .keys()
        .forEach(key -> arguments.add("--operator=" + key));
    listReplicaNames(regions)
        .forEach(
            name ->
                arguments.add(
                    next.createReplica(
                        name.substring(0, name.indexOf('-')), name, "--first-voter")));
    EmbeddedNetwork.runCommand(arguments.toArray());
    return next;
  }

  static CommandResult prepareRecovery(
      EmbeddedNetwork previous, EmbeddedNetwork next, Object... sources) {
    return runCommand(
        List.of(
            previous.addProfile(
                "recover",
                "prepare",
                "--regions",
                next.getFile("regions.toml"),
                "--output",
                next.getFile("recovery"),
                "--unproved=keep")),
        sources);
  }

  private static void recoverLedger(
      EmbeddedNetwork previous, EmbeddedNetwork next, Object... sources) throws IOException {
    startRecoveredNetwork(previous, next, sources);
    EmbeddedNetwork.runCommand(next.addProfile("recover", "adopt"));
    EmbeddedNetwork.runCommand(next.addProfile("status", "--wait", "2m"));
    next.runApprovedCommand("recover", "resume");
  }

  static void startRecoveredNetwork(
      EmbeddedNetwork previous, EmbeddedNetwork next, Object... sources) throws IOException {
    startRecoveredRegions(previous, next, List.of("lagos"), sources);
  }

  static void startRecoveredRegions(
      EmbeddedNetwork previous, EmbeddedNetwork next, List<String> regions, Object... sources)
      throws IOException {
    assertThat(prepareRecovery(previous, next, sources)).returns(0, CommandResult::exitCode);
    Path proposal = next.getFile("recovery/proposal.toml");
    assertFailure(
        CommandResult.runCommand(
            "recover", "sign", proposal, "--sign-with", next.getFile("bank.key")),
        "expected that of a network operator");
    EmbeddedNetwork.runCommand(
        "recover",
        "sign",
        proposal,
        "--sign-with",
        next.getFile("operator.key"),
        "--sign-with",
        next.getFile("operator.key"));
    assertThatThrownBy(() -> GenesisFile.read(proposal)).hasMessageContaining("lacks 1 of");
    Path keyFile = next.getFile("cosigner.key");
    String key =
        Files.exists(SoftHsmToken.MODULE)
            ? new SoftHsmToken(keyFile.getParent()).importKey(keyFile)
            : keyFile.toString();
    EmbeddedNetwork.runCommand("recover", "sign", proposal, "--sign-with", key);
    Files.copy(next.getFile("recovery/genesis.toml"), next.getGenesisFile());
    assertThatThrownBy(() -> next.startReplica("lagos-1"))
        .hasMessageContaining("kestrel recover install");
    for (String name : listReplicaNames(regions)) {
      EmbeddedNetwork.runCommand(
          "recover", "install", next.getFile("recovery"), "--config", next.getFile(name));
      next.startReplica(name);
    }
  }

  private void stopAndSave(String label) throws Exception {
    Genesis genesis = GenesisFile.read(old.getGenesisFile());
    assertThat(
            Polling.waitUntil(
                () ->
                    NAMES.stream()
                            .map(
                                name ->
                                    Uncheck.get(
                                            () ->
                                                new RecoverySource(
                                                    old.getFile(name + "/data"),
                                                    genesis,
                                                    List.of(),
                                                    Set.of(),
                                                    new LoggedEntryPool()))
                                        .getHead())
                            .distinct()
                            .count()
                        == 1,
                TIMEOUT))
        .isTrue();
    NAMES.forEach(old::stopReplica);
    for (String name : NAMES) {
      PathUtils.copyDirectory(
          old.getFile(name + "/data"), Files.createDirectories(old.getFile(label + "/" + name)));
    }
  }

  private static void startReplicas(EmbeddedNetwork network) throws IOException {
    for (String name : NAMES) {
      network.startReplica(name);
    }
  }

  private static long submitPayment(EmbeddedNetwork network, String id)
      throws InterruptedException {
    return submitPayment(network, id, "bank.toml");
  }

  /** Repeats the payment while the network starts, and returns its position. */
  private static long submitPayment(EmbeddedNetwork network, String id, String profileName)
      throws InterruptedException {
    List<Object> arguments =
        List.of(
            "transfer",
            "submit",
            "--from=1",
            "--to=2",
            "--amount=1.00",
            "--currency=EUR",
            "--id",
            id,
            "--profile",
            network.getFile(profileName));
    assertThat(
            Polling.waitUntil(
                () -> CommandResult.runCommand(arguments.toArray()).exitCode() == 0, TIMEOUT))
        .isTrue();
    Path receipt = network.getFile(id + ".receipt");
    return findNumber(
        "Saved at position ",
        runCommand(
                arguments,
                Files.exists(receipt) ? new Object[0] : new Object[] {"--receipt-file", receipt})
            .output());
  }

  private CommandResult inspectSources(Object... arguments) {
    return runCommand(List.of("recover", "inspect", "--genesis", old.getGenesisFile()), arguments);
  }

  private static CommandResult runAsBank(EmbeddedNetwork network, Object... arguments) {
    return runCommand(List.of(arguments), new Object[] {"--profile", network.getFile("bank.toml")});
  }

  private static CommandResult runCommand(List<Object> arguments, Object[] furtherArguments) {
    return CommandResult.runCommand(
        Stream.concat(arguments.stream(), Stream.of(furtherArguments)).toArray());
  }

  private static void assertFailure(CommandResult result, String... expectedParts) {
    assertThat(result.errorOutput()).as("%s", result).contains(expectedParts);
    assertThat(result.exitCode()).isNotZero();
  }

  private static long findNumber(String prefix, String output) {
    Matcher matcher = Pattern.compile(prefix + "(\\d+)").matcher(output);
    assertThat(matcher.find()).as(output).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  private static Map<Path, ByteBuffer> readFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .collect(
              Collectors.toMap(
                  path -> path,
                  path -> ByteBuffer.wrap(Uncheck.get(() -> Files.readAllBytes(path)))));
    }
  }
}
