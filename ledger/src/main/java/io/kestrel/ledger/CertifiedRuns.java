package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ID runs that voters have certified. They cover a prefix of the ledger, in ascending order and
 * without overlap: a merged run replaces those that it covers.
 */
public record CertifiedRuns(List<IdRun> runs) implements Encodable {
  static final CertifiedRuns EMPTY = new CertifiedRuns(List.of());

  static CertifiedRuns decode(ByteReader reader) {
    return new CertifiedRuns(reader.readList(Integer.MAX_VALUE, IdRun::decode));
  }

  /** Returns the size of the prefix that the runs cover. */
  public long getEnd() {
    return runs.isEmpty() ? 0 : runs.getLast().end();
  }

  /** Returns the state with {@code run}, or null unless that extends the prefix or merges runs. */
  public @Nullable CertifiedRuns tryAddRun(IdRun run) {
    if (run.start() > getEnd()) {
      return null;
    }
    List<IdRun> result = new ArrayList<>(List.of(run));
    for (IdRun other : runs) {
      if (other.end() <= run.start() || run.end() <= other.start()) {
        result.add(other);
      } else if (other.coversRun(run) || !run.coversRun(other)) {
        return null;
      }
    }
    result.sort(Comparator.comparingLong(IdRun::start));
    return new CertifiedRuns(List.copyOf(result));
  }

  /** Returns the state after {@code operation}, which a member of {@code cluster} has submitted. */
  CertifiedRuns applyOperation(
      SigningContext signing,
      ClusterState cluster,
      ReplicaOperation.CertifyIdRuns operation,
      long position) {
    IdRunStatement statement = operation.statement();
    CertifiedRuns result = this;
    for (IdRun run : statement.runs()) {
      result = result.tryAddRun(run);
      if (result == null || run.end() > position) {
        throw new CommandRejection(
            ResultCode.WRONG_MEMBER_STATE,
            "%s neither extends nor merges the certified runs below position=%d",
            run,
            position);
      }
    }
    CommandRejection.requireWeakQuorum(signing, cluster, statement, operation.signatures());
    return result;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(runs);
  }
}
