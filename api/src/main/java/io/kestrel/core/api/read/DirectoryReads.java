package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.protocol.api.GetDirectory;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.receipt.DirectoryPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Signs pages of the directory of banks. */
public final class DirectoryReads {
  private final ExecutedState state;
  private final StatementReads statements;
  private final ReadSteps steps;
  private final DirectorySnapshots snapshots = new DirectorySnapshots();

  public DirectoryReads(ExecutedState state, StatementReads statements, ReadSteps steps) {
    this.state = state;
    this.statements = statements;
    this.steps = steps;
  }

  /** The former state may have diverged. */
  public void clearSnapshots() {
    snapshots.clear();
  }

  public void getDirectory(Call call, Permissions permissions) {
    var _ = permissions.requireAny(call);
    GetDirectory query = call.getFrame().getGetDirectory();
    int firstBankId = (int) Call.requireNonNegative("first_bank_id", query.getFirstBankId());
    DirectorySnapshots.Snapshot snapshot =
        snapshots.findSnapshot(
            state.getView(), query.getPreferredRevision(), call.getFrame().getMinSize());
    if (snapshot != null) {
      replyWithPage(call, snapshot, firstBankId);
    } else {
      steps.execution.ask(
          call,
          StageQueries.MAX_COST / 4,
          ApiToExecution::listDirectoryEntries,
          entries ->
              replyWithPage(call, snapshots.addSnapshot(state.getView(), entries), firstBankId));
    }
  }

  private void replyWithPage(Call call, DirectorySnapshots.Snapshot snapshot, int firstBankId) {
    long revision = snapshot.revision();
    Iterator<DirectoryEntry> remaining =
        revision == call.getFrame().getGetDirectory().getKnownRevision()
            ? Collections.emptyIterator()
            : snapshot.listEntries(firstBankId).iterator();
    List<DirectoryEntry> entries = new ArrayList<>();
    int itemCount = 0;
    while (itemCount < DirectoryPage.MAX_ITEM_COUNT && remaining.hasNext()) {
      entries.add(remaining.next());
      itemCount += entries.getLast().countItems();
    }
    statements.replySigned(
        call,
        new DirectoryPage(
            state.getClusterId(),
            state.getEpoch(),
            call.getFrame().getMinSize(),
            revision,
            firstBankId,
            entries,
            remaining.hasNext()));
  }
}
