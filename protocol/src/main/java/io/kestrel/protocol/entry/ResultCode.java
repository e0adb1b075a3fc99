package io.kestrel.protocol.entry;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The outcome of a transfer or a command. Numbers and names are stored, and never change. */
public enum ResultCode implements Encodable {
  /** The command took effect, or the transfer moved its amount from its payer to its payee. */
  OK(0),

  // Transfers. Commands also use UNKNOWN_BANK and UNKNOWN_KEY.
  UNKNOWN_BANK(1),
  WRONG_REGION(2),
  UNKNOWN_KEY(3),
  KEY_REVOKED(4),
  BANK_SUSPENDED(5),
  UNKNOWN_PAYER_ACCOUNT(6),
  PAYER_ACCOUNT_NOT_OWNED(7),
  INVALID_AMOUNT(8),
  SAME_ACCOUNT(9),
  UNKNOWN_PAYEE_ACCOUNT(10),
  CURRENCY_MISMATCH(11),
  TRANSFER_LIMIT_EXCEEDED(12),
  DAILY_LIMIT_EXCEEDED(13),
  INSUFFICIENT_FUNDS(14),
  BALANCE_OVERFLOW(15),
  OUTDATED_REQUEST(16),
  PAYER_ACCOUNT_FROZEN(17),
  PAYER_ACCOUNT_CLOSED(18),
  PAYEE_ACCOUNT_FROZEN(19),
  PAYEE_ACCOUNT_CLOSED(20),
  PAYEE_NOT_MIGRATED(21),

  // Transfers of which one key of two was recorded already.
  DUPLICATE_ID(24),
  DUPLICATE_ALTERNATE_ID(25),
  RETURN_CONFLICT(26),

  // Transfers that took effect, and moved no money themselves.
  CANCELLED(160),
  MIGRATED(161),
  KEY_POLICY_SET(162),
  RESERVED(163),
  REJECTED(164),
  EXPIRED(165),
  GROUP_SETTLED(166),

  // Failures of single kinds of transfers.
  ALREADY_MIGRATED(176),
  DEADLINE_PASSED(177),
  DEADLINE_TOO_LATE(178),
  TOO_MANY_RESERVATIONS(179),
  RESERVATION_NOT_OPEN(180),
  RESERVATION_MISMATCH(181),
  AMOUNT_EXCEEDS_RESERVATION(182),
  RETURN_EXCEEDS_ORIGINAL(183),
  GROUP_FAILED(184),
  MISSING_SIGNATURE(185),
  UNKNOWN_SIGNER(186),
  SIGNER_KEY_REVOKED(187),
  SIGNER_NOT_MIGRATED(188),
  SIGNER_SUSPENDED(189),
  PAYEE_ACCOUNT_NOT_OWNED(190),

  // Commands that are dropped: a dry run reports these, and no entry has them.
  MALFORMED_COMMAND(32),
  UNKNOWN_SCOPE(33),
  SEQUENCE_USED(34),
  SEQUENCE_TOO_HIGH(35),
  UNAUTHORIZED_SIGNER(36),
  TOO_FEW_SIGNATURES(37),
  INVALID_SIGNATURE(38),
  COMMAND_EXPIRED(39),
  COMMAND_WITHDRAWN(40),
  RULES_NOT_ACTIVE(41),
  NEW_KEY_UNSIGNED(42),

  // Operations on rules and commands.
  RULES_ALREADY_ACTIVE(120),
  TOO_FEW_REPORTS(121),
  ALREADY_EXECUTED(122),
  WRONG_NETWORK_EPOCH(123),
  ACCEPTORS_UNCHANGED(124),
  NO_ACCEPTOR_LEFT(125),

  // Registry operations.
  INVALID_KEY(64),
  KEY_IN_USE(65),
  BANK_EXISTS(66),
  ACCOUNT_EXISTS(67),
  UNKNOWN_ACCOUNT(68),
  CREDIT_LIMIT_BELOW_DEBT(69),
  UNKNOWN_AUDITOR(70),
  CAPACITY_EXCEEDED(71),
  ACCOUNT_NOT_EMPTY(72),
  ACCOUNT_CLOSED(73),
  BANK_NOT_MIGRATED(74),
  AGENT_IN_USE(75),
  INVALID_SETTLEMENT_ACCOUNT(76),

  // Member, replica and region operations.
  NAME_IN_USE(96),
  UNKNOWN_MEMBER(97),
  WRONG_MEMBER_STATE(98),
  CHANGE_PENDING(99),
  NO_PENDING_CHANGE(100),
  TOO_FEW_VOTERS(101),
  LOWERS_FAULT_TOLERANCE(102),
  TOO_MANY_INCOMPLETE_VOTERS(103),
  TOO_FEW_EPOCH_KEYS(104),
  RATE_LIMITED(105),
  UNKNOWN_REGION(106),
  WRONG_REGION_STATE(107),
  INVALID_ADDRESS(112),

  // Rotation.
  NO_ROTATION_POLICY(113),
  INVALID_ROTATION_POLICY(114),
  WRONG_ROTATION_STATE(115),
  NO_SPARE_LEFT(116),
  UNKNOWN_SPARE(117),
  SPARE_NOT_ELIGIBLE(118);

  private static final @Nullable ResultCode[] BY_NUMBER = new ResultCode[256];

  static {
    for (ResultCode code : values()) {
      BY_NUMBER[code.number] = code;
    }
  }

  private final int number;
  private final String snakeCaseName = name().toLowerCase(Locale.ROOT);

  ResultCode(int number) {
    this.number = number;
  }

  public static ResultCode decode(ByteReader reader) {
    return getByNumber(reader.readByte());
  }

  static ResultCode getByNumber(int number) {
    ResultCode code = BY_NUMBER[number];
    if (code == null) {
      throw new DecodeException("result=" + number + ", expected the number of a result code");
    }
    return code;
  }

  /** Returns the result of a transfer of which only the key at {@code keyIndex} was recorded. */
  public static ResultCode getDuplicateResult(TransferKind kind, int keyIndex) {
    if (keyIndex == 0) {
      return DUPLICATE_ID;
    }
    return kind == TransferKind.RETURN ? RETURN_CONFLICT : DUPLICATE_ALTERNATE_ID;
  }

  /** Returns which key an earlier entry recorded, or {@link Transfer#NO_KEY} for no duplicate. */
  public int getDuplicateKeyIndex() {
    return switch (this) {
      case DUPLICATE_ID -> 0;
      case DUPLICATE_ALTERNATE_ID, RETURN_CONFLICT -> 1;
      default -> Transfer.NO_KEY;
    };
  }

  /** Returns whether the entry took effect. Only {@link #OK} means that money moved. */
  public boolean isSuccess() {
    return switch (this) {
      case OK, CANCELLED, MIGRATED, KEY_POLICY_SET, RESERVED, REJECTED, EXPIRED, GROUP_SETTLED ->
          true;
      default -> false;
    };
  }

  public int getNumber() {
    return number;
  }

  /** Returns the name in snake case, such as {@code insufficient_funds}. */
  public String getName() {
    return snakeCaseName;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(number);
  }
}
