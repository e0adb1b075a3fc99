package io.kestrel.client;

import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** The unfinished submissions of one bank by transfer ID. Several may share an ID. */
final class SubmissionIndex implements TransferLookup.Listener {
  private final int bankId;
  private final Map<UUID, List<Submission>> submissionsById = new LinkedHashMap<>();
  private final Set<UUID> absentIds = new HashSet<>();

  SubmissionIndex(int bankId, List<Submission> submissions) {
    this.bankId = bankId;
    for (Submission submission : submissions) {
      if (!submission.isFinished()) {
        submissionsById
            .computeIfAbsent(submission.getTransfer().id(), id -> new ArrayList<>(1))
            .add(submission);
      }
    }
  }

  @Override
  public void onRecorded(Verified<TransferReceipt> receipt) {
    // Another client may have recorded the ID after this one's requests were proved absent.
    submissionsById
        .getOrDefault(receipt.value().getTransfer().id(), List.of())
        .forEach(Submission::markResubmission);
    acceptEntry(receipt.value());
  }

  @Override
  public void onAbsent(UUID id) {
    absentIds.add(id);
  }

  /** Returns whether a look-up has proved the absence of {@code id}. */
  boolean isAbsent(UUID id) {
    return absentIds.contains(id);
  }

  List<UUID> listIds() {
    return List.copyOf(submissionsById.keySet());
  }

  /** Finishes the submissions whose ID {@code entry} records, as saved or in conflict. */
  void acceptEntry(EntryReceipt entry) {
    if (entry instanceof TransferReceipt receipt && receipt.getBankId() == bankId) {
      Transfer recorded = receipt.getTransfer();
      for (Submission submission : submissionsById.getOrDefault(recorded.id(), List.of())) {
        submission.finish(
            recorded.equals(submission.getTransfer())
                ? new Outcome.Saved(receipt)
                : new Outcome.Conflict(receipt));
      }
    }
  }
}
