package io.kestrel.auditor;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation.AdmitBank;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.ReplicaOperation.ReplaceEpochKeys;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;

/**
 * A ledger of one region and one bank, which may be extended with batches that voters would refuse.
 */
final class SampleLedger {
  static final long TIMESTAMP_MILLIS = 1_800_000_000_000L;

  final Genesis genesis;
  final List<byte[]> entries = new ArrayList<>();
  private final SeededNetwork network = new SeededNetwork(Ed25519.INSTANCE, 1);
  private final PrivateKey bankKey = network.getBankKey(1);
  private final SigningContext signing;
  private final Ledger ledger;
  private long nextId;
  private long timestampMillis = TIMESTAMP_MILLIS;

  /** Creates a ledger whose one entry admits the bank and opens accounts 0 to 99. */
  SampleLedger() {
    SequencedMap<String, List<GenesisVoter>> voters = new LinkedHashMap<>();
    voters.put(
        "lagos",
        IntStream.range(0, 4)
            .mapToObj(index -> network.createMember("lagos-" + index, "peer:1", "api:1"))
            .map(network::createVoter)
            .toList());
    genesis =
        network.createGenesis(voters, AgreementEngines.DEFAULT_NAME, SnapshotInterval.DEFAULT);
    signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
    ledger =
        new Ledger(
            genesis,
            Ed25519.INSTANCE,
            (buffer, offset, length) ->
                entries.add(Arrays.copyOfRange(buffer, offset, offset + length)));
    List<Operation> setup =
        List.of(
            new AdmitBank(1, "bank-1", 0, Ed25519.INSTANCE.derivePublicKey(bankKey)),
            new OpenAccounts(1, 0, 100, "EUR", 1000));
    executeCommand(network.createCommandSigner(genesis).signCommand(Scope.NETWORK, setup));
  }

  /** Appends a request of transfers with new IDs. */
  void addTransfers(int count) {
    addRequest(LongStream.range(nextId, nextId + count).toArray(), TIMESTAMP_MILLIS);
    nextId += count;
  }

  void addRequest(long[] ids, long expiryMillis) {
    List<Transfer> transfers =
        LongStream.of(ids)
            .mapToObj(
                id ->
                    new Transfer(
                        new UUID(0, id), id % 100, (id + 1) % 100, 5, "EUR", new byte[] {'=', '1'}))
            .toList();
    executeRequest(transfers, expiryMillis, new BitSet());
  }

  /**
   * Appends a request of one transfer with marks on {@code recordedKeyIndexes}, and returns its
   * entry.
   */
  TransferEntry addTransfer(Transfer transfer, int... recordedKeyIndexes) {
    BitSet recordedKeys = new BitSet();
    IntStream.of(recordedKeyIndexes).forEach(recordedKeys::set);
    int position = entries.size();
    executeRequest(List.of(transfer), timestampMillis, recordedKeys);
    return (TransferEntry) Entry.fromBytes(entries.get(position));
  }

  /** Executes an empty batch at a later time. */
  void advanceTime(long millis) {
    timestampMillis += millis;
    executeBatch(List.of(), List.of(), null);
  }

  private void executeRequest(List<Transfer> transfers, long expiryMillis, BitSet recordedKeys) {
    Request request =
        Request.create(
            0,
            1,
            0,
            expiryMillis,
            transfers,
            message -> signing.sign(bankKey, Domain.REQUEST, message));
    executeBatch(List.of(MarkedRequest.create(request, recordedKeys)), List.of(), null);
  }

  /** Appends a voter's request for a new key, and the change of epoch that follows. */
  void changeEpoch() {
    Member member = ledger.listMembers(0).getFirst();
    Operation replacement =
        new ReplaceEpochKeys(
            List.of(Ed25519.INSTANCE.derivePublicKey(network.getAuditorKey())), true);
    Command command =
        new Command(new Scope.ReplicaScope(0, member.identityKey()), 0, List.of(replacement));
    executeCommand(
        SignedCommand.createSigned(
            signing, command, List.of(network.getIdentityKey(member.name()))));
    executeBatch(List.of(), List.of(), ledger.findDecidedConfiguration(0));
  }

  /** Appends a certification of {@code run} by two voters, unless execution drops it. */
  void certifyRun(IdRun run) {
    IdRunStatement statement = new IdRunStatement(0, 0, List.of(run));
    SignatureSet signatures = signByTwoVoters(Domain.ID_RUN_STATEMENT, statement);
    Member member = ledger.listMembers(0).getFirst();
    Command command =
        new Command(
            new Scope.ReplicaScope(0, member.identityKey()),
            0,
            List.of(new ReplicaOperation.CertifyIdRuns(statement, signatures)));
    executeCommand(
        SignedCommand.createSigned(
            signing, command, List.of(network.getIdentityKey(member.name()))));
  }

  void addCommand(Operation... operations) {
    long sequence = ledger.findOperatorState(Scope.NETWORK).nextSequence();
    executeCommand(
        network
            .createCommandSigner(genesis)
            .signCommand(new Command(Scope.NETWORK, sequence, List.of(operations))));
  }

  /** Writes a backup of all entries, with a checkpoint of two voters if {@code isCertified}. */
  void writeBackup(Path directory, boolean isCertified) throws IOException {
    try (FileStorage storage = FileStorage.open(directory, Runnable::run, Assertions::fail)) {
      EntryStore store = storage.getStorage().entries();
      store.reset(new MerkleFrontier());
      entries.forEach(entry -> store.append(entry, 0, entry.length));
      MerkleFrontier frontier = store.copyFrontier();
      Snapshot snapshot =
          Snapshot.createWithoutChains(timestampMillis, frontier, ledger.captureSnapshot());
      storage.getStorage().snapshots().write(snapshot.sequence(), snapshot.toBytes());
      if (isCertified) {
        Checkpoint checkpoint = new Checkpoint(0, 0, frontier.getSize(), frontier.getRoot());
        storage
            .getStorage()
            .snapshots()
            .writeCertificate(
                snapshot.sequence(),
                new SnapshotCertificate(
                    new Certified<>(checkpoint, signByTwoVoters(Domain.CHECKPOINT, checkpoint)),
                    List.of(),
                    MerkleProof.EMPTY));
      }
    }
  }

  private SignatureSet signByTwoVoters(Domain domain, Encodable statement) {
    return new SignatureSet(
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    new VoterSignature(
                        index,
                        signing.sign(
                            network.getEpochKeys("lagos-" + index).getFirst(), domain, statement)))
            .toList());
  }

  /** Returns an action that restores the current entries and state. */
  Runnable createSavepoint() {
    List<byte[]> savedEntries = List.copyOf(entries);
    byte[] state = ledger.captureSnapshot().toBytes();
    return () -> {
      entries.clear();
      entries.addAll(savedEntries);
      ledger.restore(LedgerSnapshot.decode(new ByteReader(state)));
    };
  }

  Snapshot createSnapshot(long sequence, MerkleFrontier frontier) {
    return new Snapshot(
        sequence,
        timestampMillis,
        ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations()),
        frontier,
        ledger.captureSnapshot());
  }

  TreeHead computeTreeHead() {
    MerkleFrontier frontier = new MerkleFrontier();
    entries.forEach(frontier::append);
    return frontier.getTreeHead();
  }

  /** Writes {@code genesis.toml} and the data directory {@code data}. */
  void writeFiles(Path directory) throws IOException {
    GenesisFile.write(directory.resolve("genesis.toml"), genesis);
    try (FileStorage storage =
        FileStorage.open(directory.resolve("data"), Runnable::run, Assertions::fail)) {
      EntryStore store = storage.getStorage().entries();
      store.reset(new MerkleFrontier());
      Snapshot first =
          new Snapshot(
              1,
              TIMESTAMP_MILLIS,
              ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations()),
              new MerkleFrontier(),
              new Ledger(genesis, Ed25519.INSTANCE, (_, _, _) -> {}).captureSnapshot());
      storage.getStorage().snapshots().write(first.sequence(), first.toBytes());
      entries.forEach(entry -> store.append(entry, 0, entry.length));
    }
  }

  private void executeCommand(SignedCommand command) {
    executeBatch(List.of(), List.of(command.toEncodedCommand()), null);
  }

  private void executeBatch(
      List<MarkedRequest> requests, List<EncodedCommand> commands, @Nullable Configuration next) {
    BatchHeader header =
        new BatchHeader(
            genesis.getNetworkId(),
            0,
            ledger.getConfiguration(0).epoch(),
            Hash.ZERO,
            1,
            Hash.ZERO,
            timestampMillis,
            Hash.ZERO,
            null,
            ChainHeights.EMPTY,
            MergeFields.INITIAL);
    ledger.executeBatch(
        header, new Payload(requests, commands, List.of(), List.of(), next), timestampMillis, 0);
  }
}
