package io.kestrel.protocol;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation.AddMember;
import io.kestrel.protocol.command.MemberOperation.CancelChange;
import io.kestrel.protocol.command.MemberOperation.RemoveMember;
import io.kestrel.protocol.command.MemberOperation.ReplaceMember;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation.AddRegion;
import io.kestrel.protocol.command.RegionOperation.CancelRegion;
import io.kestrel.protocol.command.RegionOperation.RetireRegion;
import io.kestrel.protocol.command.RegistryOperation.AddAuditor;
import io.kestrel.protocol.command.RegistryOperation.AddBankKey;
import io.kestrel.protocol.command.RegistryOperation.AdmitBank;
import io.kestrel.protocol.command.RegistryOperation.LimitBank;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.RegistryOperation.RemoveAuditor;
import io.kestrel.protocol.command.RegistryOperation.ResumeBank;
import io.kestrel.protocol.command.RegistryOperation.RevokeBankKey;
import io.kestrel.protocol.command.RegistryOperation.SetCreditLimit;
import io.kestrel.protocol.command.RegistryOperation.SuspendBank;
import io.kestrel.protocol.command.ReplicaOperation.RegisterEpochKeys;
import io.kestrel.protocol.command.ReplicaOperation.ReplaceEpochKeys;
import io.kestrel.protocol.command.ReplicaOperation.ReportComplete;
import io.kestrel.protocol.command.ReplicaOperation.ReportKeysErased;
import io.kestrel.protocol.command.ReplicaOperation.ReportReady;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetOperators;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ConfigurationStatement;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.receipt.SessionChallenge;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The values whose bytes docs/format-vectors.txt pins. */
final class FormatExamples {
  private static final long TIMESTAMP_MILLIS = 1_800_000_000_000L;
  private static final EntryOrigin ORIGIN = new EntryOrigin(0, 0, TIMESTAMP_MILLIS);

  /** A value with the decoder of its format. */
  record Example(String name, Encodable value, Function<ByteReader, Encodable> decoder) {
    @Override
    public String toString() {
      return name;
    }
  }

  private final List<Example> examples = new ArrayList<>();
  private final OperatorSet operators = new OperatorSet(1, List.of(getPublicKey(1)));
  private final Genesis genesis = createGenesis(operators);
  private final SigningContext signing =
      new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
  private final Configuration firstConfiguration = genesis.getConfigurations().get(0);
  private final Configuration nextConfiguration = createNextConfiguration();
  private final Request request =
      Request.create(
          new RequestHeader(0, 7, 0, TIMESTAMP_MILLIS + 1000, 2),
          List.of(createTransfer(1), createTransfer(2)),
          message -> signing.sign(getPrivateKey(2), Domain.REQUEST, message));
  private final SignedCommand regionCommand =
      signCommand(
          1,
          new Scope.RegionScope(0),
          new AddMember(createMember(4)),
          new RemoveMember("r0", true),
          new ReplaceMember("r1", createMember(5)),
          new CancelChange("r4"));

  private FormatExamples() {}

  static List<Example> listExamples() {
    FormatExamples builder = new FormatExamples();
    builder.addDefinitions();
    builder.addCommands();
    builder.addReceipt(builder.addEntries(), builder.addBatch());
    builder.addStatements();
    builder.examples.addAll(TransferExamples.listExamples());
    return builder.examples;
  }

  static Transfer createTransfer(long idLow) {
    return new Transfer(
        new UUID(0x0011223344556677L, idLow), 100, 200, 1250, "EUR", new byte[] {'r', 'e', 'f'});
  }

  private void addDefinitions() {
    addExample("genesis", genesis, Genesis::decode);
    addExample(
        "genesis_version_2",
        Genesis.create(
            "example", Rules.V4, genesis.getSnapshotInterval(), operators, genesis.getClusters()),
        Genesis::decode);
    addExample("network_id", genesis.getNetworkId(), Hash::decode);
    addExample("configuration", firstConfiguration, Configuration::decode);
    addExample("configuration_hash", firstConfiguration.computeHash(), Hash::decode);
    addExample("transfer", createTransfer(1), Transfer::decode);
    addExample("request", request, Request::decode);
  }

  private void addCommands() {
    List<Member> members = IntStream.range(4, 8).mapToObj(FormatExamples::createMember).toList();
    SignedCommand networkCommand =
        signCommand(
            1,
            Scope.NETWORK,
            new AdmitBank(7, "bank", 0, getPublicKey(2)),
            new SuspendBank(7),
            new ResumeBank(7),
            new LimitBank(7, "EUR", 10, 20),
            new AddBankKey(7, getPublicKey(3)),
            new RevokeBankKey(7, 1),
            new OpenAccounts(7, 100, 2, "EUR", 50),
            new SetCreditLimit(100, 60),
            new AddAuditor(getPublicKey(3)),
            new RemoveAuditor(getPublicKey(3)),
            new SetOperators(new Scope.RegionScope(0), operators),
            new AddRegion("tokyo", "pbft", operators, members),
            new CancelRegion(1),
            new RetireRegion(1, 0));
    SignedCommand replicaCommand =
        signCommand(
            10,
            new Scope.ReplicaScope(0, getPublicKey(10)),
            new RegisterEpochKeys(List.of(getPublicKey(3))),
            new ReplaceEpochKeys(List.of(getPublicKey(4)), false),
            new ReportReady(),
            new ReportComplete(),
            new ReportKeysErased());
    addExample("network_command", networkCommand, SignedCommand::decode);
    addExample(
        "expiring_command",
        new Command(
            Scope.NETWORK,
            5,
            4096,
            1_800_000_000_000L,
            List.of(
                new WithdrawCommand(Hash.ZERO),
                new ActivateRules(
                    3,
                    List.of(
                        new RulesReport(
                            1,
                            PublicKey.parseHex("11".repeat(32)),
                            4,
                            Signature.fromBytes(new byte[Signature.SIZE])))))),
        Command::decode);
    addExample("region_command", regionCommand, SignedCommand::decode);
    addExample("replica_command", replicaCommand, SignedCommand::decode);
  }

  private List<byte[]> addEntries() {
    RequestSignature signature =
        new RequestSignature(
            request.getHeader(),
            Signature.decode(
                new ByteReader(request.getBuffer(), request.getSignatureOffset(), Signature.SIZE)),
            List.of(
                new RequestSignature.Duplicate(
                    1, TransferLayout.computeHash(createTransfer(2).toBytes(), 0))));
    Map<String, Entry> entries = new LinkedHashMap<>();
    entries.put(
        "transfer_entry",
        new TransferEntry(
            ORIGIN,
            7,
            createTransfer(1),
            ResultCode.OK,
            new TransferLinks(1, 200, 3, 4, 8),
            signature));
    entries.put(
        "failed_transfer_entry",
        new TransferEntry(
            ORIGIN,
            7,
            createTransfer(3),
            ResultCode.INSUFFICIENT_FUNDS,
            new TransferLinks(1, 0, 1, 0, 7),
            null));
    entries.put(
        "command_entry", new CommandEntry(ORIGIN, regionCommand, ResultCode.TOO_FEW_VOTERS, 1));
    entries.put(
        "membership_entry", new MembershipEntry(ORIGIN, Entry.NO_POSITION, nextConfiguration));
    entries.put(
        "topology_entry",
        new TopologyEntry(
            ORIGIN,
            new ClusterSet(1, List.of(0, 2)),
            List.of(new TopologyEntry.Addition("lagos", firstConfiguration)),
            List.of(new TopologyEntry.Retirement(1, 0))));
    entries.forEach((name, entry) -> addExample(name, entry, Entry::decode));
    return entries.values().stream().map(Entry::toBytes).toList();
  }

  private ConfigurationProof addBatch() {
    Complaint complaint =
        new Complaint(
            0,
            3,
            signAsVoter(
                0, 0, Domain.COMPLAINT, Complaint.createSignedMessage(firstConfiguration, 0, 3)));
    Payload payload =
        new Payload(
            List.of(new MarkedRequest(request, BitSet.valueOf(new long[] {0b10}))),
            List.of(regionCommand.toEncodedCommand()),
            List.of(complaint),
            List.of(new RestartNonce(1, 2)),
            nextConfiguration,
            List.of(Hash.ZERO));
    BatchHeader header =
        new BatchHeader(
            genesis.getNetworkId(),
            0,
            0,
            firstConfiguration.computeHash(),
            9,
            Hash.ZERO,
            TIMESTAMP_MILLIS,
            Hash.compute(Domain.BATCH_PAYLOAD, payload.toBytes()),
            nextConfiguration.computeHash(),
            ChainHeights.create(new TreeMap<>(Map.of(1, 8L))),
            new MergeFields(0, 2, 3, new CutId(0, 2, 0, 9), new CutId(0, 1, 1, 7)));
    Vote vote = new Vote(0, 0, 9, 4, header.computeHash());
    ConfigurationProof proof =
        new ConfigurationProof(
            header,
            new Certificate(4, signAsVoters(0, 3, Domain.COMMIT_VOTE, vote)),
            nextConfiguration);
    addExample("complaint", complaint, Complaint::decode);
    addExample("payload", payload, Payload::decode);
    PublicKey zeroKey = PublicKey.fromBytes(new byte[PublicKey.SIZE]);
    ReadinessProof readinessProof =
        new ReadinessProof(
            zeroKey,
            new Member("a", zeroKey, "a:1", "a:2"),
            5,
            Signature.fromBytes(new byte[Signature.SIZE]));
    addExample(
        "payload_version_2",
        new Payload(
            List.of(), List.of(), List.of(), List.of(), null, List.of(), List.of(readinessProof)),
        Payload::decode);
    addExample("batch_header", header, BatchHeader::decode);
    addExample("vote", vote, Vote::decode);
    addExample(
        "prepare_vote",
        new SignedVote(Phase.PREPARE, vote, signAsVoter(0, 0, Domain.PREPARE_VOTE, vote)),
        SignedVote::decode);
    addExample("configuration_proof", proof, ConfigurationProof::decode);
    return proof;
  }

  private void addReceipt(List<byte[]> entries, ConfigurationProof proof) {
    MerkleFrontier tree = new MerkleFrontier();
    entries.forEach(tree::append);
    Checkpoint checkpoint = new Checkpoint(0, 1, tree.getSize(), tree.getRoot());
    Certified<Checkpoint> certified =
        new Certified<>(checkpoint, signAsVoters(1, 2, checkpoint.getDomain(), checkpoint));
    MerkleProof siblings =
        new MerkleProof(Stream.of(0, 3, 4).map(entries::get).map(MerkleHashes::hashLeaf).toList());
    Receipt receipt = new Receipt(certified, new ProvenRange(1, entries.subList(1, 3), siblings));
    addExample("certified_checkpoint", certified, Checkpoint::decodeCertified);
    addExample(
        "receipt_file",
        new ReceiptFile(genesis.getNetworkId(), receipt, List.of(proof)),
        ReceiptFile::decode);
  }

  private void addStatements() {
    Hash nonce = genesis.getNetworkId();
    addStatement(
        "signed_balance_statement",
        new BalanceStatement(0, 1, 5, 100, "EUR", -1250, 1),
        BalanceStatement::decode);
    addStatement(
        "signed_balance_list",
        new BalanceList(0, 1, List.of(new BalanceStatement(0, 1, 5, 100, "EUR", -1250, 1))),
        BalanceList::decode);
    addStatement(
        "signed_absence_statement",
        new AbsenceStatement(0, 1, 7, TIMESTAMP_MILLIS, List.of(createTransfer(1).id())),
        AbsenceStatement::decode);
    addStatement(
        "signed_configuration_statement",
        new ConfigurationStatement(0, 1, nonce),
        ConfigurationStatement::decode);
    addStatement(
        "signed_progress_statement",
        new ProgressStatement(0, 1, nonce, 7, true, false),
        ProgressStatement::decode);
    addExample(
        "session_signature",
        signing.sign(
            getPrivateKey(2), Domain.SESSION, new SessionChallenge(getPublicKey(10), nonce)),
        Signature::decode);
  }

  private <T extends Statement> void addStatement(
      String name, T statement, Function<ByteReader, T> decoder) {
    VoterSignature signature = signAsVoter(1, 0, statement.getDomain(), statement);
    addExample(
        name,
        new SignedStatement<>(statement, signature),
        reader -> SignedStatement.decode(reader, decoder));
  }

  private void addExample(String name, Encodable value, Function<ByteReader, Encodable> decoder) {
    examples.add(new Example(name, value, decoder));
  }

  private SignedCommand signCommand(int keyNumber, Scope scope, Operation... operations) {
    return SignedCommand.createSigned(
        signing, new Command(scope, 5, List.of(operations)), List.of(getPrivateKey(keyNumber)));
  }

  private SignatureSet signAsVoters(int epoch, int voterCount, Domain domain, Encodable message) {
    return new SignatureSet(
        IntStream.range(0, voterCount)
            .mapToObj(index -> signAsVoter(epoch, index, domain, message))
            .toList());
  }

  private VoterSignature signAsVoter(int epoch, int index, Domain domain, Encodable message) {
    return new VoterSignature(
        index, signing.sign(getPrivateKey(20 + 10 * epoch + index), domain, message));
  }

  private static Genesis createGenesis(OperatorSet operators) {
    List<GenesisVoter> voters =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    new GenesisVoter(
                        createMember(index),
                        List.of(getPublicKey(20 + index), getPublicKey(30 + index))))
            .toList();
    return new Genesis(
        "example",
        new SnapshotInterval(1_000_000, 30_000),
        operators,
        List.of(new GenesisCluster("lagos", "linear", operators, voters)));
  }

  /** The last voter is incomplete and has no key. */
  private static Configuration createNextConfiguration() {
    List<Voter> voters =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    new Voter(
                        createMember(index),
                        index < 3 ? getPublicKey(30 + index) : null,
                        index < 3))
            .toList();
    return new Configuration(0, 1, voters, 2);
  }

  private static Member createMember(int index) {
    String name = "r" + index;
    return new Member(name, getPublicKey(10 + index), name + ":7100", name + ":7200");
  }

  private static PrivateKey getPrivateKey(int number) {
    byte[] seed = new byte[PrivateKey.SIZE];
    Arrays.fill(seed, (byte) number);
    return PrivateKey.fromSeed(seed);
  }

  private static PublicKey getPublicKey(int number) {
    return Ed25519.INSTANCE.derivePublicKey(getPrivateKey(number));
  }
}
