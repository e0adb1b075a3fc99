package io.kestrel.core.divergence;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Signature;

/** A message of {@code Topic.STATE_REPORTS}. */
public sealed interface ReportMessage extends Encodable {
  int VERSION = 1;

  /** The tag on the wire. */
  enum Type {
    QUERY,
    SIGNED_REPORT
  }

  static ReportMessage decode(ByteReader reader) {
    reader.expectVersion("state report message", VERSION);
    return switch (reader.readEnum(Type.values())) {
      case QUERY -> new Query();
      case SIGNED_REPORT -> new SignedReport(StateReport.decode(reader), Signature.decode(reader));
    };
  }

  /** Asks for the receiver's report, which its next tick sends. */
  record Query() implements ReportMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.QUERY);
    }
  }

  /** The sender's own report, which replaces its earlier one. */
  record SignedReport(StateReport report, Signature signature) implements ReportMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.SIGNED_REPORT).write(report).write(signature);
    }
  }
}
