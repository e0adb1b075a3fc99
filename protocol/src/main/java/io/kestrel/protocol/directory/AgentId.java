package io.kestrel.protocol.directory;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * How an ISO 20022 message names a bank: a BIC of 11 characters, or {@code SYSTEM:MEMBER_ID} of a
 * clearing system.
 */
public record AgentId(String text) implements Encodable {
  private static final int MAX_BYTES = 71;
  private static final int BIC_PREFIX_LENGTH = 8;
  private static final String HEAD_OFFICE_CODE = "XXX";
  private static final Pattern FORMAT =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{5}|[A-Z0-9._-]{1,35}:[!-~]{1,35}");

  public AgentId {
    if (!FORMAT.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "agent=%.80s, expected a BIC such as DEUTDEFF, or a clearing system and a member ID such as USABA:011000015"
              .formatted(text));
    }
  }

  /**
   * Also accepts a BIC of 8 characters, which names the head office, and a clearing system's code
   * in any letter case.
   */
  public static AgentId parse(String text) {
    int colonIndex = text.indexOf(':');
    if (colonIndex >= 0) {
      return new AgentId(
          text.substring(0, colonIndex).toUpperCase(Locale.ROOT) + text.substring(colonIndex));
    }
    return new AgentId(
        FORMAT.matcher(text + HEAD_OFFICE_CODE).matches() ? text + HEAD_OFFICE_CODE : text);
  }

  public static AgentId decode(ByteReader reader) {
    return reader.readValidated(() -> new AgentId(reader.readString(MAX_BYTES)));
  }

  /** Returns the BIC of a branch's head office, and otherwise this ID. */
  public AgentId getHeadOffice() {
    return text.contains(":") ? this : parse(text.substring(0, BIC_PREFIX_LENGTH));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(text);
  }

  @Override
  public String toString() {
    return text;
  }
}
