package io.kestrel.protocol.entry;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import java.util.Locale;

/** The outcome of a transfer or a command. Numbers and names are stored, and never change. */
public enum ResultCode implements Encodable {
  OK(0),

  // Transfers, in the order in which execution checks them. Commands also use UNKNOWN_BANK and
  // UNKNOWN_KEY.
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

  // Registry operations.
  INVALID_KEY(64),
  KEY_IN_USE(65),
  BANK_EXISTS(66),
  ACCOUNT_EXISTS(67),
  UNKNOWN_ACCOUNT(68),
  CREDIT_LIMIT_BELOW_DEBT(69),
  UNKNOWN_AUDITOR(70),
  CAPACITY_EXCEEDED(71),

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
  INVALID_ADDRESS(112);

  private static final ResultCode[] ALL = values();

  private final int number;
  private final String snakeCaseName = name().toLowerCase(Locale.ROOT);

  ResultCode(int number) {
    this.number = number;
  }

  public static ResultCode decode(ByteReader reader) {
    int number = reader.readByte();
    for (ResultCode code : ALL) {
      if (code.number == number) {
        return code;
      }
    }
    throw new DecodeException("result=" + number + ", expected the number of a result code");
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
