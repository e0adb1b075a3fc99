package io.kestrel.server.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandCellsTest {
  @Test
  void formatsAgentsAsText() {
    Operation operation =
        new RegistryOperation.SetDirectoryEntry(1, List.of(AgentId.parse("DEUTDEFF")), List.of(7L));

    assertThat(CommandCells.formatOperation(operation))
        .isEqualTo("set_directory_entry(bank_id=1 agents=[DEUTDEFFXXX] accounts=[7])");
  }

  @Test
  void formatsMovesArchivesAndCertifications() {
    SignatureSet signatures = new SignatureSet(List.of());
    List<Operation> operations =
        List.of(
            new RegistryOperation.MoveBank(1, 2),
            SetArchive.NO_ARCHIVE,
            new SetArchive(new ArchiveLocation("/archive"), 100_000_000, false),
            new ReplicaOperation.CertifyIdRuns(
                new IdRunStatement(0, 0, List.of(new IdRun(0, 1, Hash.ZERO))), signatures),
            new ReplicaOperation.CertifyHistory(
                new HistoryStatement(0, 0, 1, new ArchivedRange(0, 1, Hash.ZERO), Hash.ZERO),
                signatures));

    for (Operation operation : operations) {
      assertThat(CommandCells.formatOperation(operation))
          .startsWith(CommandCells.getOperationName(operation) + "(");
    }
  }

  @Test
  void textOfAnOperationAddsNoCellOrRow() {
    ArchivedRange range = new ArchivedRange(0, 1, Hash.ZERO, "a,\"b\n");
    Operation operation =
        new ReplicaOperation.CertifyHistory(
            new HistoryStatement(0, 0, 0, range, Hash.ZERO), new SignatureSet(List.of()));

    assertThat(CommandCells.formatOperation(operation)).contains("catalog_version=a%2C%22b%0A");
  }
}
