package io.kestrel.ledger;

import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import java.util.List;

/** Applies the operations on a {@link RegionHistory}, and decides what each region may drop. */
final class HistoryRules {
  private HistoryRules() {}

  static void setArchive(Governance draft, int clusterId, SetArchive settings, long position) {
    ArchiveLocation location = settings.location();
    for (ClusterState other : draft.getClusters()) {
      if (other.getClusterId() != clusterId
          && other.isListed()
          && other.history.listReadableArchives().stream()
              .anyMatch(archive -> archive.location().equals(location))) {
        throw new CommandRejection(
            ResultCode.NAME_IN_USE,
            "location=%s is the archive of region %s; each region needs its own store",
            String.valueOf(location),
            other.getName());
      }
    }
    ClusterState cluster = draft.editCluster(clusterId);
    cluster.history = cluster.history.withSettings(settings);
    raiseDroppedSizes(draft, position);
  }

  static void certifyHistory(
      SigningContext signing,
      Governance draft,
      int clusterId,
      ReplicaOperation.CertifyHistory operation,
      long position) {
    ClusterState cluster = draft.editCluster(clusterId);
    HistoryStatement statement = operation.statement();
    ArchivedRange range = statement.range();
    if (statement.sequence() != cluster.history.sequence()
        || !cluster.history.acceptsRange(range)
        || range.end() > draft.getCertifiedRuns().getEnd()) {
      throw new CommandRejection(
          ResultCode.WRONG_REGION_STATE,
          "the record has sequence=%d start=%d end=%d, expected sequence=%d and the next or an"
              + " archived range, with certified ID runs",
          statement.sequence(),
          range.start(),
          range.end(),
          cluster.history.sequence());
    }
    CommandRejection.requireWeakQuorum(signing, cluster, statement, operation.signatures());
    cluster.history = cluster.history.withRange(range);
    raiseDroppedSizes(draft, position);
  }

  /** A region drops only what every active region holds, itself included. */
  private static void raiseDroppedSizes(Governance draft, long position) {
    long heldSize =
        draft.getClusters().stream()
            .filter(cluster -> cluster.isListed() && cluster.status != ClusterStatus.PENDING)
            .mapToLong(cluster -> cluster.history.heldSize())
            .min()
            .orElse(0);
    for (ClusterState cluster : List.copyOf(draft.getClusters())) {
      long expiredSize = position - cluster.history.settings().retainedEntryCount();
      if (cluster.isListed()) {
        draft.editCluster(cluster.getClusterId()).history =
            cluster.history.withMinDroppedSize(Math.min(heldSize, expiredSize));
      }
    }
  }
}
