package io.kestrel.command;

import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/** Writes an account number as a JSON string if a reader with 64-bit floats would round it. */
public final class AccountNumberSerializer extends ValueSerializer<Long> {
  /** The largest integer that every JSON library keeps exact (RFC 8259, section 6). */
  public static final long MAX_EXACT_INTEGER = (1L << 53) - 1;

  @Override
  public void serialize(Long number, JsonGenerator generator, SerializationContext context) {
    if (number >= -MAX_EXACT_INTEGER && number <= MAX_EXACT_INTEGER) {
      generator.writeNumber(number);
    } else {
      generator.writeString(number.toString());
    }
  }
}
