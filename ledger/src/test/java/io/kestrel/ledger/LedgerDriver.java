package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Drives one ledger as the cut executor does, and keeps its entries. Keys derive from names. */
final class LedgerDriver {
  /** A second replay is saved and resumed after each of this many last entries. */
  private static final int MAX_RESUME_COUNT = 32;

  static final SignatureScheme SCHEME = Ed25519.INSTANCE;
  static final Scope FRANKFURT = new Scope.RegionScope(0);

  private static final List<String> REGIONS = List.of("frankfurt", "lagos", "sydney");
  private static final Map<String, PrivateKey> PRIVATE_KEYS = new ConcurrentHashMap<>();
  private static final Map<String, PublicKey> PUBLIC_KEYS = new ConcurrentHashMap<>();

  final Genesis genesis;
  final SigningContext signing;
  final Ledger ledger;
  final List<byte[]> entries = new ArrayList<>();
  long timestampMillis = 1_800_000_000_000L;
  long networkTimeMillis;
  private int generatedKeyCount;

  /** Starts three regions. Frankfurt's voters are f0, f1, ...; the others have l0-l3 and s0-s3. */
  LedgerDriver(int frankfurtVoterCount) {
    this(frankfurtVoterCount, Rules.LATEST);
  }

  LedgerDriver(int frankfurtVoterCount, int rulesVersion) {
    List<GenesisCluster> clusters = new ArrayList<>();
    for (String region : REGIONS) {
      List<GenesisVoter> voters =
          IntStream.range(0, clusters.isEmpty() ? frankfurtVoterCount : 4)
              .mapToObj(index -> createMember(region.substring(0, 1) + index))
              .map(member -> new GenesisVoter(member, generateKeys(6)))
              .toList();
      OperatorSet operators = createOperators(new Scope.RegionScope(clusters.size()));
      clusters.add(new GenesisCluster(region, "linear", operators, voters));
    }
    genesis =
        Genesis.create(
            "test",
            rulesVersion,
            SnapshotInterval.DEFAULT,
            createOperators(Scope.NETWORK),
            clusters);
    signing = new SigningContext(SCHEME, genesis.getNetworkId());
    ledger =
        new Ledger(
            genesis,
            SCHEME,
            (buffer, offset, length) ->
                entries.add(Arrays.copyOfRange(buffer, offset, offset + length)));
  }

  static PrivateKey getPrivateKey(String name) {
    return PRIVATE_KEYS.computeIfAbsent(
        name,
        _ ->
            PrivateKey.fromSeed(
                Sha256.createDigest().digest(name.getBytes(StandardCharsets.UTF_8))));
  }

  static PublicKey getPublicKey(String name) {
    return PUBLIC_KEYS.computeIfAbsent(name, _ -> SCHEME.derivePublicKey(getPrivateKey(name)));
  }

  static Member createMember(String name) {
    return new Member(name, getPublicKey(name), name + ".test:7100", name + ".test:7200");
  }

  /** Returns two of the three keys named by the scope and 0, 1 or 2. */
  static OperatorSet createOperators(Scope scope) {
    return new OperatorSet(
        2, IntStream.range(0, 3).mapToObj(index -> getPublicKey(scope + "/" + index)).toList());
  }

  static RegistryOperation createAdmission(int bankId, int homeClusterId) {
    return new RegistryOperation.AdmitBank(
        bankId, "bank-" + bankId, homeClusterId, getPublicKey("bank-" + bankId));
  }

  List<PublicKey> generateKeys(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> getPublicKey("epoch-key-" + generatedKeyCount++))
        .toList();
  }

  EncodedCommand signCommand(Command command, String... signerNames) {
    List<PrivateKey> keys = Stream.of(signerNames).map(LedgerDriver::getPrivateKey).toList();
    return SignedCommand.createSigned(signing, command, keys).toEncodedCommand();
  }

  Command createCommand(Scope scope, Operation... operations) {
    long sequence = requireNonNull(ledger.findOperatorState(scope)).nextSequence();
    long expiryMillis =
        ledger.getRulesVersion() == Rules.V1 ? Command.NO_EXPIRY : Command.NO_EXPIRY - 1;
    return new Command(scope, sequence, 1, expiryMillis, List.of(operations));
  }

  EncodedCommand signAsOperators(Scope scope, Operation... operations) {
    return signCommand(createCommand(scope, operations), scope + "/0", scope + "/1");
  }

  EncodedCommand signAsMember(String name, Operation... operations) {
    Scope scope = new Scope.ReplicaScope(getClusterOf(name).getClusterId(), getPublicKey(name));
    return signCommand(
        new Command(scope, getMember(name).getNextSequence(), List.of(operations)), name);
  }

  ResultCode runCommand(Scope scope, Operation... operations) {
    return executeCommand(signAsOperators(scope, operations));
  }

  ResultCode runReport(String memberName, Operation... operations) {
    return executeCommand(signAsMember(memberName, operations));
  }

  ResultCode reportReady(String memberName) {
    return runReport(
        memberName,
        new ReplicaOperation.RegisterEpochKeys(generateKeys(6)),
        new ReplicaOperation.ReportReady());
  }

  ResultCode reportComplete(String memberName) {
    return runReport(memberName, new ReplicaOperation.ReportComplete());
  }

  /**
   * Executes a command in a cut of its own, and checks that the dry runs predicted the outcome.
   * Returns the entry's result, or why there is no entry.
   */
  ResultCode executeCommand(EncodedCommand command) {
    executeBatch(getFirstClusterId(), Payload.EMPTY);
    CommandError dropReason = ledger.findCommandError(command);
    CommandError error =
        dropReason != null
            ? dropReason
            : ledger.findOperationError(SignedCommand.fromEncodedCommand(command).command());
    ResultCode predicted = error == null ? ResultCode.OK : error.code();
    int position = entries.size();
    executeCommands(command);
    if (dropReason != null) {
      assertThat(entries).hasSize(position);
    } else {
      assertThat(((CommandEntry) getEntry(position)).result()).isEqualTo(predicted);
    }
    return predicted;
  }

  void executeCommands(EncodedCommand... commands) {
    executeBatch(
        getFirstClusterId(), new Payload(List.of(), List.of(commands), List.of(), List.of(), null));
    ledger.finishCut();
  }

  /** Executes the batch that ends the cluster's epoch with the decided configuration. */
  Configuration endEpoch(int clusterId) {
    Configuration next = requireNonNull(ledger.findDecidedConfiguration(clusterId));
    endEpoch(next);
    return next;
  }

  void endEpoch(Configuration next) {
    executeBatch(next.clusterId(), new Payload(List.of(), List.of(), List.of(), List.of(), next));
    ledger.finishCut();
  }

  Request signRequest(int clusterId, int bankId, int keyId, List<Transfer> transfers) {
    PrivateKey key = getPrivateKey("bank-" + bankId);
    Bank bank = ledger.findBank(bankId);
    boolean isLegacy =
        (bank == null || !bank.isMigrated()) && transfers.stream().allMatch(Transfer::isPlain);
    return Request.create(
        new RequestHeader(
            clusterId,
            bankId,
            keyId,
            timestampMillis + 1000,
            transfers.size(),
            isLegacy ? null : Generations.create(bank == null ? 0 : bank.homeGeneration(), 0)),
        transfers,
        message -> signing.sign(key, Domain.REQUEST, message));
  }

  /** Returns the entries of the request. */
  List<TransferEntry> executeRequest(Request request, BitSet duplicates) {
    List<MarkedRequest> requests = List.of(new MarkedRequest(request, duplicates));
    long firstPosition =
        executeBatch(
            request.getHeader().clusterId(),
            new Payload(requests, List.of(), List.of(), List.of(), null));
    ledger.finishCut();
    return LongStream.range(firstPosition, entries.size())
        .mapToObj(position -> (TransferEntry) getEntry(position))
        .toList();
  }

  Transfer createTransfer(long payerAccount, long payeeAccount, long amount) {
    return new Transfer(
        new UUID(0, entries.size()), payerAccount, payeeAccount, amount, "EUR", new byte[0]);
  }

  /** Executes one transfer in euros under the bank's first key, in its home cluster. */
  ResultCode runTransfer(int bankId, long payerAccount, long payeeAccount, long amount) {
    int clusterId = requireNonNull(ledger.findBank(bankId)).homeClusterId();
    return runTransfer(clusterId, bankId, 0, createTransfer(payerAccount, payeeAccount, amount));
  }

  ResultCode runTransfer(int clusterId, int bankId, int keyId, Transfer transfer) {
    Request request = signRequest(clusterId, bankId, keyId, List.of(transfer));
    return executeRequest(request, new BitSet()).getFirst().result();
  }

  Entry getEntry(long position) {
    return Entry.fromBytes(entries.get((int) position));
  }

  Account getAccount(long number) {
    return requireNonNull(ledger.findAccount(number));
  }

  ClusterState getCluster(int clusterId) {
    return ledger.getClusters().get(clusterId);
  }

  MemberState getMember(String name) {
    return requireNonNull(getClusterOf(name).findMemberByName(name));
  }

  /** Checks that the entries alone, and a snapshot's bytes alone, each reproduce the state. */
  void assertReproducible() {
    byte[] expected = ledger.captureSnapshot().toBytes();
    EntryReplayer replayer = new EntryReplayer(genesis, SCHEME);
    EntryReplayer resumed = new EntryReplayer(genesis, SCHEME);
    for (byte[] entry : entries) {
      assertThat(replayer.replayEntry(entry).toBytes()).isEqualTo(entry);
      resumed.replayEntry(entry);
      if (!resumed.isInsideRequest()
          && entries.size() - resumed.getLedger().getSize() < MAX_RESUME_COUNT) {
        Encodable state = resumed::encodeState;
        resumed = EntryReplayer.resumeReplay(genesis, SCHEME, new ByteReader(state.toBytes()));
      }
    }
    assertThat(((Encodable) resumed::encodeState).toBytes())
        .isEqualTo(((Encodable) replayer::encodeState).toBytes());
    assertThat(replayer.getLedger().captureSnapshot().toBytes()).isEqualTo(expected);
    assertThat(ByteReader.decode(expected, LedgerSnapshot::decode).toBytes()).isEqualTo(expected);
  }

  BatchHeader createHeader(int clusterId) {
    return new BatchHeader(
        genesis.getNetworkId(),
        clusterId,
        ledger.getConfiguration(clusterId).epoch(),
        Hash.ZERO,
        1,
        Hash.ZERO,
        timestampMillis,
        Hash.ZERO,
        null,
        ChainHeights.EMPTY,
        MergeFields.INITIAL);
  }

  private ClusterState getClusterOf(String memberName) {
    return ledger.getClusters().stream()
        .filter(cluster -> cluster.findMemberByName(memberName) != null)
        .findFirst()
        .orElseThrow();
  }

  private int getFirstClusterId() {
    return ledger.getTopology().clusterIds().getFirst();
  }

  long executeBatch(int clusterId, Payload payload) {
    return ledger.executeBatch(
        createHeader(clusterId), payload, networkTimeMillis, networkTimeMillis);
  }
}
