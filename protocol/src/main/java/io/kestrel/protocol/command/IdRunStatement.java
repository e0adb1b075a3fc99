package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import java.util.List;

/**
 * States that the signer, a voter of one epoch, has built {@code runs} from the ledger's entries.
 */
public record IdRunStatement(int clusterId, long epoch, List<IdRun> runs)
    implements VoterStatement {
  public static final int MAX_RUN_COUNT = 16;

  public IdRunStatement {
    runs = List.copyOf(runs);
    Arguments.requireInRange("runCount", runs.size(), 1, MAX_RUN_COUNT);
  }

  public static IdRunStatement decode(ByteReader reader) {
    return reader.readValidated(
        () ->
            new IdRunStatement(
                reader.readShort(),
                reader.readNonNegativeLong("epoch"),
                reader.readList(MAX_RUN_COUNT, IdRun::decode)));
  }

  @Override
  public Domain getDomain() {
    return Domain.ID_RUN_STATEMENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeShort(clusterId).writeLong(epoch).writeList(runs);
  }
}
