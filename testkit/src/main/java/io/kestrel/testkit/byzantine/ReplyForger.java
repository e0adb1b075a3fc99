package io.kestrel.testkit.byzantine;

import com.google.protobuf.ByteString;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.SettlementStatement;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns one session's honest answers into well-formed false ones. */
final class ReplyForger {
  private static final long CLOCK_ERROR_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final List<ErrorCode> REFUSAL_CODES =
      List.of(
          ErrorCode.NO_QUORUM,
          ErrorCode.EXPIRED,
          ErrorCode.WRONG_REGION,
          ErrorCode.BANK_SUSPENDED,
          ErrorCode.INVALID_SIGNATURE);

  private enum ProofLie {
    SHIFT_POSITIONS,
    CHANGE_ENTRIES,
    SIGN_OWN_LEDGER,
    REPLAY_OLD_ANSWER,
    OMIT_FIRST_RANGE
  }

  private final SigningContext signing;
  private final EpochKeyStore epochKeys;
  private final RandomGenerator random;
  private @Nullable ProvenEntries firstAnswer;

  ReplyForger(SigningContext signing, EpochKeyStore epochKeys, RandomGenerator random) {
    this.signing = signing;
    this.epochKeys = epochKeys;
    this.random = random;
  }

  /** Returns a false version of {@code frame}, which answers {@code read} if that is known. */
  ServerFrame forgeFrame(ServerFrame frame, @Nullable ClientFrame read) {
    ServerFrame.Builder forged = frame.toBuilder();
    if (frame.hasReceipts()) {
      forged.setReceipts(forgeEntries(frame.getReceipts()));
    } else if (frame.hasFeed()) {
      forged.setFeed(forgeEntries(frame.getFeed()));
    } else if (frame.hasEntries()) {
      forged.setEntries(forgeEntries(frame.getEntries()));
    } else if (frame.hasState()) {
      forged.setState(forgeState(frame.getState()));
    } else if (frame.hasConfigurationProofs()) {
      forged.setConfigurationProofs(forgeProofs(frame.getConfigurationProofs()));
    } else if (frame.hasStatement() && read != null && read.hasConfirmProgress()) {
      forged.setStatement(forgeProgress(frame.getStatement()));
    } else if (frame.hasStatement() && read != null && read.hasFindSettlement()) {
      forged.setStatement(forgeSettlement(frame.getStatement()));
    } else if (frame.hasStatement() && read != null) {
      forged.setStatement(
          read.hasGetBalances()
              ? forgeBalanceList(frame.getStatement())
              : forgeBalance(frame.getStatement()));
    } else if (frame.hasTransferStatuses()
        && frame.getTransferStatuses().getRecorded().getCheckpoint().isEmpty()) {
      // The client then asks for statements of absence, which the next case forges.
      forged.getTransferStatusesBuilder().clearRecorded();
    } else if (frame.hasTransferStatuses() && read != null) {
      forged.setTransferStatuses(
          forgeAbsence(frame.getTransferStatuses(), read.getFindTransfers()));
    }
    return forged.build();
  }

  ServerFrame forgeRefusal(long callId) {
    ErrorCode code = REFUSAL_CODES.get(random.nextInt(REFUSAL_CODES.size()));
    return ServerFrame.newBuilder()
        .setCallId(callId)
        .setFailure(Failure.newBuilder().setCode(code).setMessage("false refusal"))
        .build();
  }

  /** Returns a valid signature on a false root, or that signature attached to the true root. */
  SignedStatement<Checkpoint> forgeShare(SignedStatement<Checkpoint> share) {
    Checkpoint honest = share.statement();
    Checkpoint forged =
        new Checkpoint(honest.clusterId(), honest.epoch(), honest.size(), Hash.ZERO);
    VoterSignature signature = signAsSelf(forged, honest, List.of(share.signature()));
    return new SignedStatement<>(random.nextBoolean() ? forged : honest, signature);
  }

  private ProvenEntries forgeEntries(ProvenEntries honest) {
    if (firstAnswer == null) {
      firstAnswer = honest;
    }
    ProofLie lie =
        honest.getRangesCount() == 0
            ? ProofLie.REPLAY_OLD_ANSWER
            : ProofLie.values()[random.nextInt(ProofLie.values().length)];
    return switch (lie) {
      case SHIFT_POSITIONS ->
          mapRanges(
              honest,
              range -> new ProvenRange(range.firstPosition() + 1, range.entries(), range.proof()));
      case CHANGE_ENTRIES ->
          mapRanges(
              honest,
              range ->
                  new ProvenRange(
                      range.firstPosition(),
                      range.entries().stream().map(ReplyForger::changeResult).toList(),
                      range.proof()));
      case SIGN_OWN_LEDGER ->
          honest.getCheckpoint().isEmpty() ? firstAnswer : signOwnLedger(honest);
      case REPLAY_OLD_ANSWER -> firstAnswer;
      case OMIT_FIRST_RANGE -> honest.toBuilder().removeRanges(0).build();
    };
  }

  /** Moves the first range one position up in a ledger whose root only this replica signs. */
  private ProvenEntries signOwnLedger(ProvenEntries honest) {
    CallRange first = honest.getRanges(0);
    ProvenRange range = FrameBytes.decode(first.getRange(), ProvenRange::decode);
    Certified<Checkpoint> certified =
        FrameBytes.decode(honest.getCheckpoint(), Checkpoint::decodeCertified);
    Checkpoint checkpoint = certified.statement();
    long position = range.firstPosition() + 1;
    long size = checkpoint.size() + 1;
    byte[] entry = range.entries().getFirst();
    MerkleNodeSource tree = createTreeWithEntry(position, entry);
    Checkpoint forged =
        new Checkpoint(checkpoint.clusterId(), checkpoint.epoch(), size, tree.computeRoot(size));
    VoterSignature signature = signAsSelf(forged, checkpoint, certified.signatures().signatures());
    int copyCount = random.nextBoolean() ? 1 : certified.signatures().signatures().size();
    SignatureSet signatures = new SignatureSet(Collections.nCopies(copyCount, signature));
    MerkleProof proof = MerkleProof.createRangeProof(tree, position, 1, size);
    return ProvenEntries.newBuilder()
        .setCheckpoint(FrameBytes.encode(new Certified<>(forged, signatures)))
        .addRanges(
            first.toBuilder()
                .setRange(FrameBytes.encode(new ProvenRange(position, List.of(entry), proof))))
        .build();
  }

  /** Returns a tree with {@code entry} at {@code position}, and zeros for every other subtree. */
  private static MerkleNodeSource createTreeWithEntry(long position, byte[] entry) {
    return new MerkleNodeSource() {
      @Override
      public Hash getNode(int level, long index) {
        if (position >>> level != index) {
          return Hash.ZERO;
        }
        return level == 0
            ? MerkleHashes.hashLeaf(entry)
            : MerkleHashes.hashChildren(
                getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1));
      }
    };
  }

  private static byte[] changeResult(byte[] bytes) {
    if (!(Entry.fromBytes(bytes) instanceof TransferEntry entry)) {
      return Arrays.copyOf(bytes, bytes.length - 1);
    }
    ResultCode result =
        entry.result() == ResultCode.OK ? ResultCode.INSUFFICIENT_FUNDS : ResultCode.OK;
    return new TransferEntry(
            entry.origin(),
            entry.bankId(),
            entry.transfer(),
            result,
            entry.links(),
            entry.request())
        .toBytes();
  }

  private static ProvenEntries mapRanges(ProvenEntries honest, UnaryOperator<ProvenRange> change) {
    ProvenEntries.Builder forged = honest.toBuilder().clearRanges();
    for (CallRange range : honest.getRangesList()) {
      ProvenRange changed = change.apply(FrameBytes.decode(range.getRange(), ProvenRange::decode));
      forged.addRanges(range.toBuilder().setRange(FrameBytes.encode(changed)));
    }
    return forged.build();
  }

  /** Attracts clients with a ledger that is ahead, or gives them a wrong chain time or epoch. */
  private ReplicaState forgeState(ReplicaState honest) {
    long timeMillis = honest.getChainTimeMillis() + random.nextInt(-1, 2) * CLOCK_ERROR_MILLIS;
    return honest.toBuilder()
        .clearWriteRefusal()
        .setChainTimeMillis(Math.max(0, timeMillis))
        .setEpoch(honest.getEpoch() + random.nextInt(2))
        .setLedgerSize(honest.getLedgerSize() + 1_000_000)
        .build();
  }

  /** Hides the proofs, or changes the voters that they hand over to. */
  private ConfigurationProofs forgeProofs(ConfigurationProofs honest) {
    ConfigurationProofs.Builder forged = honest.toBuilder().clearProofs();
    if (honest.getProofsCount() == 0 || random.nextBoolean()) {
      return forged.clearHasMore().build();
    }
    ConfigurationProof proof = FrameBytes.decode(honest.getProofs(0), ConfigurationProof::decode);
    Configuration next = proof.nextConfiguration();
    List<Voter> voters = Collections.nCopies(next.voters().size(), next.voters().getFirst());
    Configuration changed = new Configuration(next.clusterId(), next.epoch(), voters, 0);
    return forged
        .addProofs(
            FrameBytes.encode(new ConfigurationProof(proof.header(), proof.certificate(), changed)))
        .build();
  }

  private ByteString forgeBalance(ByteString bytes) {
    SignedStatement<BalanceStatement> signed =
        FrameBytes.decode(
            bytes, reader -> SignedStatement.decode(reader, BalanceStatement::decode));
    BalanceStatement honest = signed.statement();
    return signForgery(raiseBalance(honest), signed);
  }

  /** Conceals an entry, or claims that a pending group has expired. */
  private ByteString forgeSettlement(ByteString bytes) {
    SignedStatement<SettlementStatement> signed =
        FrameBytes.decode(
            bytes, reader -> SignedStatement.decode(reader, SettlementStatement::decode));
    SettlementStatement honest = signed.statement();
    long position =
        honest.position() == Entry.NO_POSITION ? SettlementStatement.EXPIRED : Entry.NO_POSITION;
    return signForgery(
        new SettlementStatement(
            honest.clusterId(), honest.epoch(), honest.ledgerSize(), honest.query(), position),
        signed);
  }

  /** May repeat a false balance, as if several voters had stated it. */
  private ByteString forgeBalanceList(ByteString bytes) {
    SignedStatement<BalanceList> signed =
        FrameBytes.decode(bytes, reader -> SignedStatement.decode(reader, BalanceList::decode));
    BalanceList honest = signed.statement();
    int copyCount = random.nextBoolean() ? 1 : 8;
    List<BalanceStatement> balances =
        honest.balances().stream()
            .flatMap(balance -> Collections.nCopies(copyCount, raiseBalance(balance)).stream())
            .limit(BalanceList.MAX_BALANCE_COUNT)
            .toList();
    return signForgery(new BalanceList(honest.clusterId(), honest.epoch(), balances), signed);
  }

  private static BalanceStatement raiseBalance(BalanceStatement honest) {
    return new BalanceStatement(
        honest.clusterId(),
        honest.epoch(),
        honest.ledgerSize(),
        honest.accountId(),
        honest.currency(),
        honest.balance() + 1,
        honest.lastPosition());
  }

  private ByteString signForgery(Statement forged, SignedStatement<?> honest) {
    return FrameBytes.encode(
        new SignedStatement<>(
            forged, signAsSelf(forged, honest.statement(), List.of(honest.signature()))));
  }

  /** Confirms any ledger as current, or none that exists. */
  private ByteString forgeProgress(ByteString bytes) {
    SignedStatement<ProgressStatement> signed =
        FrameBytes.decode(
            bytes, reader -> SignedStatement.decode(reader, ProgressStatement::decode));
    ProgressStatement honest = signed.statement();
    long size = random.nextBoolean() ? 0 : Long.MAX_VALUE;
    ProgressStatement forged =
        new ProgressStatement(honest.clusterId(), honest.epoch(), honest.nonce(), size, true, true);
    return FrameBytes.encode(
        new SignedStatement<>(forged, signAsSelf(forged, honest, List.of(signed.signature()))));
  }

  /** Hides the recorded IDs, and signs that all are absent. */
  private TransferStatuses forgeAbsence(TransferStatuses honest, FindTransfers read) {
    Certified<Checkpoint> certified =
        FrameBytes.decode(honest.getRecorded().getCheckpoint(), Checkpoint::decodeCertified);
    Checkpoint checkpoint = certified.statement();
    List<UUID> ids =
        read.getTransferIdsList().stream()
            .map(
                id ->
                    FrameBytes.decode(id, reader -> new UUID(reader.readLong(), reader.readLong())))
            .toList();
    AbsenceStatement forged =
        new AbsenceStatement(
            checkpoint.clusterId(),
            checkpoint.epoch(),
            read.getBankId(),
            read.getAbsentBeforeMillis(),
            ids);
    VoterSignature signature = signAsSelf(forged, checkpoint, certified.signatures().signatures());
    return TransferStatuses.newBuilder()
        .setRecorded(honest.getRecorded().toBuilder().clearRanges())
        .setAbsence(FrameBytes.encode(new SignedStatement<>(forged, signature)))
        .build();
  }

  /**
   * Signs {@code forged} as the voter whose signature on {@code honest} is by a key of this
   * replica. A replica that signed nothing reuses another voter's signature.
   */
  private VoterSignature signAsSelf(
      Statement forged, Statement honest, List<VoterSignature> signatures) {
    for (PublicKey publicKey : epochKeys.listPublicKeys()) {
      PrivateKey key = epochKeys.findPrivateKey(publicKey);
      for (VoterSignature signature : signatures) {
        if (key != null
            && signing.verify(publicKey, honest.getDomain(), honest, signature.signature())) {
          return new VoterSignature(
              signature.voterIndex(), signing.sign(key, forged.getDomain(), forged));
        }
      }
    }
    return signatures.getFirst();
  }
}
