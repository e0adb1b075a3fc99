package io.kestrel.core.api;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.operator.OperatorCommands;
import io.kestrel.core.api.operator.OperatorReads;
import io.kestrel.core.api.operator.RegistryReads;
import io.kestrel.core.api.operator.RoleMoves;
import io.kestrel.core.api.read.ConfigurationReads;
import io.kestrel.core.api.read.ContactReads;
import io.kestrel.core.api.read.DayReads;
import io.kestrel.core.api.read.DirectoryReads;
import io.kestrel.core.api.read.EntryReads;
import io.kestrel.core.api.read.Feeds;
import io.kestrel.core.api.read.IdentityReads;
import io.kestrel.core.api.read.ProgressReads;
import io.kestrel.core.api.read.ReadAdmission;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.read.SettlementLookups;
import io.kestrel.core.api.read.StatementReads;
import io.kestrel.core.api.read.StatementScans;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.api.session.Credential;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.api.submission.Submissions;
import io.kestrel.core.api.submission.TransferLookups;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import java.util.function.BiConsumer;

/** Hands each client frame to the code for its call. */
record CallRouter(
    ExecutedState state,
    ReadAdmission admission,
    ReadSteps steps,
    Submissions submissions,
    Feeds feeds,
    EntryReads entries,
    StatementReads statements,
    StatementScans statementScans,
    DayReads days,
    IdentityReads identities,
    DirectoryReads directoryReads,
    ContactReads contacts,
    SettlementLookups settlements,
    TransferLookups transfers,
    ProgressReads progress,
    ConfigurationReads configurations,
    OperatorCommands commands,
    RoleMoves roleMoves,
    RegistryReads registry,
    OperatorReads operatorReads) {
  /** The largest valid call is a command of 256 KiB. */
  static final int MAX_CALL_BYTES = 260 << 10;

  void routeFrame(ClientSession session, ClientFrame frame) {
    if (frame.getCallId() == 0) {
      session.outbox.closeWithFailure(ErrorCode.MALFORMED, "call_id=0, expected any other value");
      return;
    }
    Call call = new Call(frame, session.outbox);
    call.runStep(() -> startCall(session, call));
    if (session.credentials.hasTooManyInvalidSignatures()) {
      session.outbox.closeWithFailure(
          ErrorCode.INVALID_SIGNATURE, "the session sent too many invalid signatures");
    }
  }

  private void startCall(ClientSession session, Call call) {
    ClientFrame frame = call.getFrame();
    if (frame.getSerializedSize() > MAX_CALL_BYTES) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "the frame has %d bytes, expected at most %d"
              .formatted(frame.getSerializedSize(), MAX_CALL_BYTES));
    }
    switch (frame.getCallCase()) {
      case AUTHENTICATE -> authenticate(session, call);
      case SUBMIT -> submissions.submit(session, frame);
      case SUBSCRIBE ->
          admission.admitRead(call, session.getPermissions(), () -> subscribe(session, frame));
      case UNSUBSCRIBE -> {
        feeds.unsubscribe(session, frame.getUnsubscribe().getBankId());
        call.acknowledge();
      }
      case GET_CONFIGURATION_PROOFS ->
          queueRead(session, call, configurations::getConfigurationProofs);
      case CONFIRM_CONFIGURATION -> queueRead(session, call, statements::confirmConfiguration);
      case CONFIRM_PROGRESS -> progress.confirmProgress(call, session);
      case GET_TOPOLOGY_PROOF -> queueRead(session, call, entries::getTopologyProof);
      case GET_ADDITION_PROOFS -> queueRead(session, call, configurations::getAdditionProofs);
      case GET_CHECKPOINT -> queueRead(session, call, entries::getCheckpoint);
      case FIND_TRANSFERS -> queueRead(session, call, transfers::findTransfers);
      case GET_ENTRIES -> queueRead(session, call, entries::getEntries);
      case GET_BALANCE -> queueRead(session, call, statements::getBalance);
      case GET_BALANCES -> queueRead(session, call, statements::getBalances);
      case GET_LINKED_ENTRIES -> queueRead(session, call, entries::getLinkedEntries);
      case SCAN_STATEMENT -> queueRead(session, call, statementScans::scanStatement);
      case GET_CLOSED_DAY -> queueRead(session, call, days::getClosedDay);
      case GET_DIRECTORY -> queueRead(session, call, directoryReads::getDirectory);
      case GET_CONTACTS -> queueRead(session, call, contacts::getContacts);
      case GET_IDENTITY -> queueRead(session, call, identities::getIdentity);
      case FIND_SETTLEMENT -> queueRead(session, call, settlements::findSettlement);
      case SCAN_FEED -> queueRead(session, call, entries::scanFeed);
      case SUBMIT_COMMAND -> queueRead(session, call, commands::submitCommand);
      case MOVE_LEADER -> queueRead(session, call, roleMoves::moveLeader);
      case MOVE_COORDINATOR -> queueRead(session, call, roleMoves::moveCoordinator);
      case GET_OPERATOR_STATUS -> queueRead(session, call, operatorReads::getOperatorStatus);
      case LIST_REGISTRY -> queueRead(session, call, registry::listRegistry);
      case GET_MEMBERSHIP -> queueRead(session, call, operatorReads::getMembership);
      case CALL_NOT_SET ->
          throw new CallException(
              ErrorCode.MALFORMED, "the frame has no call that this protocol version defines");
    }
  }

  private void subscribe(ClientSession session, ClientFrame frame) {
    int bankId = frame.getSubscribe().getBankId();
    session.getPermissions().requireBankReader(bankId);
    feeds.subscribe(session, frame.getCallId(), bankId);
  }

  private void authenticate(ClientSession session, Call call) {
    Credential credential = session.credentials.authenticate(call.getFrame().getAuthenticate());
    Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();
    if (credential instanceof Credential.BankCredential bank) {
      LedgerView ledger = state.getLedger();
      Failure refusal = LedgerLookups.findWriteRefusal(ledger, bank.bankId(), state.getClusterId());
      Bank registeredBank = LedgerLookups.requireBank(ledger, bank.bankId());
      acknowledgement.setBankMigrated(registeredBank.isMigrated());
      acknowledgement.setBankStartedMigrated(registeredBank.hasStartedMigrated());
      acknowledgement
          .setHomeGeneration(registeredBank.homeGeneration())
          .setMoveCount(ledger.getMoveCount());
      if (refusal != null) {
        acknowledgement.setWriteRefusal(refusal);
      }
    }
    call.reply(ServerFrame.newBuilder().setAcknowledgement(acknowledgement));
  }

  private void queueRead(ClientSession session, Call call, BiConsumer<Call, Permissions> read) {
    admission.admitRead(
        call, session.getPermissions(), () -> queueAdmittedRead(session, call, read));
  }

  /** A read is authorized once the replica has reached the state that the client has seen. */
  private void queueAdmittedRead(
      ClientSession session, Call call, BiConsumer<Call, Permissions> read) {
    ClientFrame frame = call.getFrame();
    long minSize =
        Math.max(
            Math.max(
                Call.requireNonNegative("min_size", frame.getMinSize()),
                Call.requireNonNegative("checkpoint_size", frame.getCheckpointSize())),
            Call.requireNonNegative("consistency_size", frame.getConsistencySize()));
    long minEpoch = Call.requireNonNegative("min_epoch", frame.getMinEpoch());
    session.reads.addRead(
        call,
        () -> steps.awaitExecution(call, minSize, minEpoch, () -> startRead(session, call, read)));
  }

  /** A read that outlasts a revocation in its session starts again, with the remaining rights. */
  private static void startRead(
      ClientSession session, Call call, BiConsumer<Call, Permissions> read) {
    int revokedCount = session.credentials.getRevokedCount();
    // A command can revoke the key that submits it, and its entry is still the answer.
    if (!call.getFrame().hasSubmitCommand()) {
      call.setRestart(
          () -> session.credentials.getRevokedCount() != revokedCount,
          () -> startRead(session, call, read));
    }
    read.accept(call, session.getPermissions());
  }
}
