package io.kestrel.core.command;

import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/**
 * The message of {@link Topic#CONTROL_RECORDS}: records other than requests, offered for a batch.
 */
public record ControlMessage(
    List<EncodedCommand> commands, List<Complaint> complaints, List<RestartNonce> nonces)
    implements Encodable {
  public static final int VERSION = 1;

  public static ControlMessage decode(ByteReader reader) {
    reader.expectVersion("control message", VERSION);
    return new ControlMessage(
        reader.readList(Payload.MAX_COMMAND_COUNT, EncodedCommand::decode),
        reader.readList(Configuration.MAX_VOTER_COUNT, Complaint::decode),
        reader.readList(Configuration.MAX_VOTER_COUNT, RestartNonce::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeList(commands).writeList(complaints).writeList(nonces);
  }
}
