package io.kestrel.client.scripted;

import com.google.protobuf.ByteString;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.AdditionProofs;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ConfirmConfiguration;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.GetBalance;
import io.kestrel.protocol.api.GetBalances;
import io.kestrel.protocol.api.GetClosedDay;
import io.kestrel.protocol.api.GetConfigurationProofs;
import io.kestrel.protocol.api.GetLinkedEntries;
import io.kestrel.protocol.api.Hello;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.api.ScanFeed;
import io.kestrel.protocol.api.ScanStatement;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.ClosedDay;
import io.kestrel.protocol.receipt.ConfigurationStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.receipt.SessionChallenge;
import io.kestrel.protocol.receipt.Statement;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKey;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A replica's side of one stream. It answers as api.proto specifies. */
public final class ScriptedSession {
  private static final long STATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_PAGE_ENTRY_COUNT = 64;
  private static final int MAX_PAGE_PROOF_COUNT = 400;

  private final ScriptedNetwork network;
  private final ScriptedCluster cluster;
  private final ScriptedReplica replica;
  private final FrameListener client;
  private final Map<Integer, Long> feedCallIds = new HashMap<>();
  private boolean isAuthenticated;
  private boolean isClosed;

  ScriptedSession(
      ScriptedNetwork network,
      ScriptedCluster cluster,
      ScriptedReplica replica,
      FrameListener client) {
    this.network = network;
    this.cluster = cluster;
    this.replica = replica;
    this.client = client;
  }

  void start() {
    Hello.Builder hello =
        Hello.newBuilder().setProtocolVersion(1).setChallenge(FrameBytes.encode(Hash.ZERO));
    sendFrame(ServerFrame.newBuilder().setHello(hello));
    pushStates();
  }

  public void close() {
    isClosed = true;
    replica.getSessions().remove(this);
  }

  void reset() {
    close();
    client.onClosed("connection reset");
  }

  void sendFrame(ServerFrame.Builder frame) {
    ServerFrame filtered = isClosed ? null : replica.applyFilter(frame.build());
    if (filtered != null) {
      client.onFrame(filtered);
    }
  }

  void pushFeedEntry(int bankId, long position) {
    Long callId = feedCallIds.get(bankId);
    if (callId != null && position != Entry.NO_POSITION) {
      sendFrame(ServerFrame.newBuilder().setFeed(proveEntries(callId, 0, List.of(position))));
    }
  }

  private void pushStates() {
    if (isClosed) {
      return;
    }
    ReplicaState.Builder state =
        ReplicaState.newBuilder()
            .setChainTimeMillis(cluster.getChainTimeMillis())
            .setEpoch(cluster.getConfiguration().epoch())
            .setLedgerSize(getLedger().getSize())
            .setExecutedTimeMillis(cluster.getChainTimeMillis())
            .setNetworkEpoch(getLedger().getTopologyPositions().size());
    network
        .getClusters()
        .forEach(other -> state.addClusterEpochs(other.getConfiguration().epoch()));
    if (!cluster.hasQuorum()) {
      state.setWriteRefusal(Failures.create(ErrorCode.NO_QUORUM, "no batch is certified"));
    }
    sendFrame(ServerFrame.newBuilder().setState(state));
    network.getScheduler().schedule(STATE_INTERVAL_NANOS, this::pushStates);
  }

  public void handleCall(ClientFrame call) {
    if (isClosed) {
      return;
    }
    if (call.hasSubmit()) {
      replica
          .getReceivedRequests()
          .add(FrameBytes.decode(call.getSubmit().getRequest(), Request::decode));
    }
    ServerFrame override = replica.findOverride(call);
    ServerFrame.Builder reply;
    try {
      reply = override != null ? override.toBuilder() : answerCall(call);
    } catch (CallFailedException exception) {
      reply = ServerFrame.newBuilder().setFailure(exception.getFailure());
    }
    if ((reply.hasTransferStatuses() || reply.hasOperatorStatus())
        && !replica.getLookupDelay().isZero()) {
      ServerFrame.Builder delayed = reply.setCallId(call.getCallId());
      network.getScheduler().schedule(replica.getLookupDelay().toNanos(), () -> sendFrame(delayed));
    } else if (reply.getBodyCase() != ServerFrame.BodyCase.BODY_NOT_SET) {
      sendFrame(reply.setCallId(call.getCallId()));
    }
  }

  private ServerFrame.Builder answerCall(ClientFrame call) {
    if (!isAuthenticated && !call.hasAuthenticate()) {
      throw new CallFailedException(ErrorCode.UNAUTHENTICATED, "no principal");
    }
    if (call.getMinSize() > getLedger().getSize()) {
      throw new CallFailedException(ErrorCode.BEHIND, "min_size is above the ledger's size");
    }
    ServerFrame.Builder reply = ServerFrame.newBuilder();
    switch (call.getCallCase()) {
      case AUTHENTICATE -> reply.setAcknowledgement(authenticate(call.getAuthenticate()));
      case SUBMIT -> orderRequest(call);
      case GET_CONFIGURATION_PROOFS ->
          reply.setConfigurationProofs(readProofs(call.getGetConfigurationProofs()));
      case GET_ADDITION_PROOFS ->
          reply.setAdditionProofs(
              AdditionProofs.newBuilder()
                  .addAllProofs(
                      network
                          .getCluster(call.getGetAdditionProofs().getClusterId())
                          .getAdditionProofs()));
      case CONFIRM_CONFIGURATION ->
          reply.setStatement(confirmConfiguration(call.getConfirmConfiguration()));
      case CONFIRM_PROGRESS -> reply.setStatement(confirmProgress(call.getConfirmProgress()));
      case FIND_TRANSFERS -> reply.setTransferStatuses(findTransfers(call));
      case GET_BALANCE -> reply.setStatement(signAsVoter(createBalance(call.getGetBalance())));
      case GET_CLOSED_DAY -> reply.setStatement(signAsVoter(createDay(call.getGetClosedDay())));
      case GET_BALANCES -> reply.setStatement(signBalanceList(call.getGetBalances()));
      case SUBSCRIBE -> {
        int bankId = call.getSubscribe().getBankId();
        feedCallIds.put(bankId, call.getCallId());
        pushFeedEntry(bankId, getLedger().getLastBankPosition(bankId));
      }
      case UNSUBSCRIBE -> feedCallIds.remove(call.getUnsubscribe().getBankId());
      case GET_OPERATOR_STATUS ->
          reply.setOperatorStatus(OperatorStatus.newBuilder().setName(replica.getMember().name()));
      default ->
          reply.setEntries(proveEntries(0, call.getConsistencySize(), selectPositions(call)));
    }
    if (call.getGetLinkedEntries().getAcknowledgeIfEmpty()
        && reply.getEntries().getRangesCount() == 0) {
      reply.setAcknowledgement(Acknowledgement.getDefaultInstance());
    }
    return reply;
  }

  private Acknowledgement authenticate(Authenticate call) {
    PublicKey key =
        call.getRole() == Role.ROLE_BANK
            ? network.getBankSigner(call.getBankId(), call.getKeyId()).getPublicKey()
            : FrameBytes.decode(call.getPublicKey(), PublicKey::decode);
    SessionChallenge challenge = new SessionChallenge(replica.getMember().identityKey(), Hash.ZERO);
    Signature signature = FrameBytes.decode(call.getSignature(), Signature::decode);
    if (!network.getSigningContext().verify(key, Domain.SESSION, challenge, signature)) {
      throw new CallFailedException(ErrorCode.INVALID_SIGNATURE, "check the key file");
    }
    isAuthenticated = true;
    return Acknowledgement.newBuilder()
        .setBankMigrated(replica.haveBanksMigrated())
        .setBankStartedMigrated(replica.haveBanksStartedMigrated())
        .build();
  }

  private void orderRequest(ClientFrame call) {
    Request request = FrameBytes.decode(call.getSubmit().getRequest(), Request::decode);
    RequestHeader header = request.getHeader();
    PublicKey key = network.getBankSigner(header.bankId(), header.keyId()).getPublicKey();
    if (!request.isSignedBy(network.getSigningContext(), key)) {
      throw new CallFailedException(
          ErrorCode.INVALID_SIGNATURE, "the request's signature is invalid");
    }
    Scheduler scheduler = network.getScheduler();
    scheduler.schedule(
        ScriptedCluster.COMMIT_DELAY.toNanos(),
        () -> {
          Duration retryDelay = replica.getRetryReceiptDelay();
          long firstUndelayedPosition = retryDelay.isZero() ? 0 : getLedger().getSize();
          cluster.commitRequest(request).stream()
              .collect(Collectors.partitioningBy(position -> position < firstUndelayedPosition))
              .forEach(
                  (isDelayed, positions) ->
                      sendReceipts(
                          call, positions, isDelayed ? retryDelay : replica.getReceiptDelay()));
        });
  }

  private void sendReceipts(ClientFrame call, List<Long> positions, Duration delay) {
    if (!positions.isEmpty()) {
      network
          .getScheduler()
          .schedule(
              delay.toNanos(),
              () ->
                  sendFrame(
                      ServerFrame.newBuilder()
                          .setReceipts(proveEntries(call.getCallId(), 0, positions))));
    }
  }

  private ConfigurationProofs readProofs(GetConfigurationProofs call) {
    List<ByteString> proofs = network.getCluster(call.getClusterId()).getProofs();
    int start = (int) Math.min(call.getFirstEpoch(), proofs.size());
    int end = Math.min(start + MAX_PAGE_PROOF_COUNT, proofs.size());
    return ConfigurationProofs.newBuilder()
        .setClusterId(call.getClusterId())
        .addAllProofs(proofs.subList(start, end))
        .setHasMore(end < proofs.size())
        .build();
  }

  private ByteString confirmConfiguration(ConfirmConfiguration call) {
    Configuration configuration = cluster.getConfiguration();
    Hash nonce = FrameBytes.decode(call.getNonce(), Hash::decode);
    return signAsVoter(
        new ConfigurationStatement(configuration.clusterId(), configuration.epoch(), nonce));
  }

  private ByteString confirmProgress(ConfirmProgress call) {
    Configuration configuration = cluster.getConfiguration();
    Hash nonce = FrameBytes.decode(call.getNonce(), Hash::decode);
    return signAsVoter(
        new ProgressStatement(
            configuration.clusterId(),
            configuration.epoch(),
            nonce,
            getLedger().getSize(),
            true,
            true));
  }

  private ByteString signBalanceList(GetBalances call) {
    List<BalanceStatement> balances =
        call.getAccountIdsList().stream()
            .filter(accountId -> accountId >= 0)
            .map(
                accountId ->
                    createBalance(
                        GetBalance.newBuilder()
                            .setAccountId(accountId)
                            .setLedgerSize(call.getLedgerSize())
                            .build()))
            .toList();
    return signAsVoter(
        new BalanceList(balances.get(0).clusterId(), balances.get(0).epoch(), balances));
  }

  private BalanceStatement createBalance(GetBalance call) {
    if (call.getAccountId() < 0) {
      throw new CallFailedException(ErrorCode.NOT_FOUND, "no such account");
    }
    return getLedger()
        .computeBalance(cluster.getConfiguration(), call.getAccountId(), call.getLedgerSize());
  }

  private ByteString signAsVoter(Statement statement) {
    if (!cluster.getVoters().contains(replica)) {
      throw new CallFailedException(ErrorCode.NOT_A_VOTER, "this replica was removed");
    }
    return replica.signStatement(statement);
  }

  private TransferStatuses findTransfers(ClientFrame call) {
    FindTransfers read = call.getFindTransfers();
    List<Long> positions = new ArrayList<>();
    List<UUID> absentIds = new ArrayList<>();
    for (UUID id : ScriptedNetwork.decodeIds(read)) {
      Long position = getLedger().findPosition(TransferKey.create(read.getBankId(), id));
      if (position != null) {
        positions.add(position);
      } else {
        absentIds.add(id);
      }
    }
    if (read.getMaxEntryCount() > 0) {
      positions = positions.stream().limit(read.getMaxEntryCount()).toList();
    }
    TransferStatuses.Builder statuses =
        TransferStatuses.newBuilder()
            .setRecorded(proveEntries(0, call.getConsistencySize(), positions));
    long beforeMillis = read.getAbsentBeforeMillis();
    if (!absentIds.isEmpty() && beforeMillis > 0 && beforeMillis <= cluster.getChainTimeMillis()) {
      Configuration configuration = cluster.getConfiguration();
      statuses.setAbsence(
          signAsVoter(
              new AbsenceStatement(
                  configuration.clusterId(),
                  configuration.epoch(),
                  read.getBankId(),
                  beforeMillis,
                  absentIds)));
    }
    return statuses.build();
  }

  private List<Long> selectPositions(ClientFrame call) {
    return switch (call.getCallCase()) {
      case GET_TOPOLOGY_PROOF -> getLedger().getTopologyPositions();
      case GET_ENTRIES ->
          LongStream.range(call.getGetEntries().getFirstPosition(), getLedger().getSize())
              .limit(Math.min(call.getGetEntries().getCount(), MAX_PAGE_ENTRY_COUNT))
              .boxed()
              .toList();
      case GET_LINKED_ENTRIES -> followLinks(call.getGetLinkedEntries());
      case SCAN_STATEMENT -> scanStatement(call.getScanStatement());
      case SCAN_FEED -> scanFeed(call.getScanFeed());
      case SUBMIT_COMMAND -> {
        SignedCommand command =
            FrameBytes.decode(call.getSubmitCommand().getCommand(), SignedCommand::decode);
        yield List.of(
            getLedger()
                .append(new CommandEntry(new EntryOrigin(0, 0, 0), command, ResultCode.OK, 0)));
      }
      default -> List.of();
    };
  }

  /** Every day has all entries but the first and the last. */
  private ClosedDay createDay(GetClosedDay call) {
    Configuration configuration = cluster.getConfiguration();
    return new ClosedDay(
        configuration.clusterId(),
        configuration.epoch(),
        LocalDate.ofEpochDay(call.getEpochDay()),
        1,
        call.getLedgerSize() - 1);
  }

  private List<Long> scanStatement(ScanStatement call) {
    return LongStream.range(call.getFirstPosition(), call.getEndPosition())
        .filter(
            position ->
                getLedger().getEntry(position) instanceof TransferEntry entry
                    && entry.isInStatement(call.getAccountId()))
        .limit(Math.min(call.getMaxCount(), MAX_PAGE_ENTRY_COUNT))
        .boxed()
        .toList();
  }

  private List<Long> scanFeed(ScanFeed call) {
    return LongStream.range(call.getFirstPosition(), getLedger().getSize())
        .limit(call.getCount())
        .filter(
            position ->
                getLedger().getEntry(position) instanceof TransferEntry entry
                    && entry.isInFeed(call.getBankId()))
        .boxed()
        .toList();
  }

  private List<Long> followLinks(GetLinkedEntries call) {
    int maxCount = call.getMaxCount() > 0 ? call.getMaxCount() : MAX_PAGE_ENTRY_COUNT;
    long position =
        call.hasNewestPosition()
            ? call.getNewestPosition()
            : getLedger().getLastBankPosition(call.getBankId());
    List<Long> positions = new ArrayList<>();
    while (position >= call.getMinPosition()
        && positions.size() < Math.min(maxCount, MAX_PAGE_ENTRY_COUNT)) {
      positions.add(position);
      TransferEntry entry = (TransferEntry) getLedger().getEntry(position);
      position =
          call.hasBankId()
              ? entry.getPreviousInFeed(position, call.getBankId())
              : entry.getPreviousInStatement(position, call.getAccountId());
    }
    return positions;
  }

  private ProvenEntries proveEntries(long callId, long consistencySize, List<Long> positions) {
    return network.proveEntries(cluster, getLedger().getSize(), callId, consistencySize, positions);
  }

  private ScriptedLedger getLedger() {
    return network.getLedger();
  }
}
