package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.genesis.Rules;
import java.util.function.Function;

/**
 * The tag and the decoder of each {@link Operation}. Tags are signed and stored, and never change.
 */
@SuppressWarnings("ImmutableEnumChecker") // The decoders are stateless.
public enum OperationType {
  ADMIT_BANK(1, RegistryOperation.AdmitBank::decodeFields),
  SUSPEND_BANK(2, RegistryOperation.SuspendBank::decodeFields),
  RESUME_BANK(3, RegistryOperation.ResumeBank::decodeFields),
  LIMIT_BANK(4, RegistryOperation.LimitBank::decodeFields),
  ADD_BANK_KEY(5, RegistryOperation.AddBankKey::decodeFields),
  REVOKE_BANK_KEY(6, RegistryOperation.RevokeBankKey::decodeFields),
  OPEN_ACCOUNTS(7, RegistryOperation.OpenAccounts::decodeFields),
  SET_CREDIT_LIMIT(8, RegistryOperation.SetCreditLimit::decodeFields),
  ADD_AUDITOR(9, RegistryOperation.AddAuditor::decodeFields),
  REMOVE_AUDITOR(10, RegistryOperation.RemoveAuditor::decodeFields),
  SET_ACCOUNT_STATE(11, RegistryOperation.SetAccountState::decodeFields, Rules.V4),
  MOVE_BANK(12, RegistryOperation.MoveBank::decodeFields, Rules.V4),
  SET_DIRECTORY_ENTRY(13, RegistryOperation.SetDirectoryEntry::decodeFields, Rules.V4),
  RESUME_RECOVERED_BANKS(14, reader -> new RegistryOperation.ResumeRecoveredBanks(), Rules.V5),
  SET_OPERATORS(16, SetOperators::decodeFields),
  ACTIVATE_RULES(17, ActivateRules::decodeFields),
  WITHDRAW_COMMAND(18, WithdrawCommand::decodeFields, Rules.V2),
  SET_ENCRYPTION_KEY(19, ContactOperation.SetEncryptionKey::decodeFields, Rules.V6),
  SET_ACCEPTANCE_TIME(20, ContactOperation.SetAcceptanceTime::decodeFields, Rules.V6),
  SET_MAILBOX(21, ContactOperation.SetMailbox::decodeFields, Rules.V6),
  REMOVE_MAILBOX(22, ContactOperation.RemoveMailbox::decodeFields, Rules.V6),
  ADD_REGION(32, RegionOperation.AddRegion::decodeFields),
  CANCEL_REGION(33, RegionOperation.CancelRegion::decodeFields),
  RETIRE_REGION(34, RegionOperation.RetireRegion::decodeFields),
  ADD_REGION_WITH_ID(
      35,
      reader -> RegionOperation.AddRegion.decodeFieldsWithId(reader, /* isAcceptor= */ true),
      Rules.V4),
  SET_ACCEPTORS(36, RegionOperation.SetAcceptors::decodeFields, Rules.V6),
  ADD_NON_ACCEPTOR_REGION(
      37,
      reader -> RegionOperation.AddRegion.decodeFieldsWithId(reader, /* isAcceptor= */ false),
      Rules.V6),
  ADD_MEMBER(48, MemberOperation.AddMember::decodeFields),
  REMOVE_MEMBER(49, MemberOperation.RemoveMember::decodeFields),
  REPLACE_MEMBER(50, MemberOperation.ReplaceMember::decodeFields),
  CANCEL_CHANGE(51, MemberOperation.CancelChange::decodeFields),
  APPROVE_SPARES(52, RotationOperation.ApproveSpares::decodeFields, Rules.V6),
  SET_ROTATION_POLICY(53, RotationOperation.SetRotationPolicy::decodeFields, Rules.V6),
  RESUME_ROTATION(54, reader -> new RotationOperation.ResumeRotation(), Rules.V6),
  PAUSE_ROTATION(55, reader -> new RotationOperation.PauseRotation(), Rules.V6),
  SET_MEMBER_ADDRESSES(56, MemberOperation.SetMemberAddresses::decodeFields, Rules.V2),
  REVOKE_SPARE(57, RotationOperation.RevokeSpare::decodeFields, Rules.V6),
  SET_ARCHIVE(60, SetArchive::decodeFields, Rules.V4),
  REGISTER_EPOCH_KEYS(64, ReplicaOperation.RegisterEpochKeys::decodeFields),
  REPLACE_EPOCH_KEYS(65, ReplicaOperation.ReplaceEpochKeys::decodeFields),
  REPORT_READY(66, reader -> new ReplicaOperation.ReportReady()),
  REPORT_COMPLETE(67, reader -> new ReplicaOperation.ReportComplete()),
  REPORT_KEYS_ERASED(68, reader -> new ReplicaOperation.ReportKeysErased()),
  REPORT_IDS_KNOWN(69, reader -> new ReplicaOperation.ReportIdsKnown(), Rules.V4),
  CERTIFY_HISTORY(71, ReplicaOperation.CertifyHistory::decodeFields, Rules.V4),
  CERTIFY_ID_RUNS(72, ReplicaOperation.CertifyIdRuns::decodeFields, Rules.V4),
  REQUEST_RETIREMENT(73, reader -> new RotationOperation.RequestRetirement(), Rules.V6),
  REPORT_REACHABLE(74, reader -> new RotationOperation.ReportReachable(), Rules.V6),
  ADVANCE_ROTATION(75, reader -> new RotationOperation.AdvanceRotation(), Rules.V6),
  CERTIFY_OBSERVATION(76, RotationOperation.CertifyObservation::decodeFields, Rules.V6);

  private final int tag;
  private final int firstRulesVersion;
  private final Function<ByteReader, Operation> decoder;

  OperationType(int tag, Function<ByteReader, Operation> decoder) {
    this(tag, decoder, Rules.V1);
  }

  OperationType(int tag, Function<ByteReader, Operation> decoder, int firstRulesVersion) {
    this.tag = tag;
    this.decoder = decoder;
    this.firstRulesVersion = firstRulesVersion;
  }

  static OperationType getByTag(int tag) {
    for (OperationType type : values()) {
      if (type.tag == tag) {
        return type;
      }
    }
    throw new DecodeException("operation tag=" + tag + ", expected the tag of an operation type");
  }

  public int getTag() {
    return tag;
  }

  /** Returns the rules version before which execution drops a command with this operation. */
  public int getFirstRulesVersion() {
    return firstRulesVersion;
  }

  Operation decodeFields(ByteReader reader) {
    return decoder.apply(reader);
  }
}
