package io.kestrel.client.internal.submission;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.lookup.TransferLookup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** The unfinished submissions of one bank by their open keys. Several may share a key. */
final class SubmissionIndex implements TransferLookup.Listener {
  private final int bankId;
  private final PaymentFollower follower;
  private final Map<UUID, List<Submission>> submissionsById = new LinkedHashMap<>();
  private final Set<UUID> absentIds = new HashSet<>();

  SubmissionIndex(int bankId, List<Submission> submissions, PaymentFollower follower) {
    this.bankId = bankId;
    this.follower = follower;
    for (Submission submission : submissions) {
      if (!submission.isFinished()) {
        for (UUID id : submission.listOpenIds()) {
          submissionsById.computeIfAbsent(id, key -> new ArrayList<>(1)).add(submission);
        }
      }
    }
  }

  @Override
  public void onRecorded(UUID id, TransferReceipt entry) {
    for (Submission submission : submissionsById.getOrDefault(id, List.of())) {
      // Another client may have recorded the ID after this one's requests were proved absent.
      submission.markResubmission();
      follower.acceptEntry(submission, id, entry);
    }
  }

  @Override
  public void onAbsent(UUID id) {
    absentIds.add(id);
  }

  /** Returns whether a look-up has proved the absence of each open key of {@code submission}. */
  boolean isAbsent(Submission submission) {
    List<UUID> openIds = submission.listOpenIds();
    return !openIds.isEmpty() && absentIds.containsAll(openIds);
  }

  List<UUID> listIds() {
    return List.copyOf(submissionsById.keySet());
  }

  /** Gives {@code entry} to the submissions whose keys it records. */
  void acceptEntry(EntryReceipt entry) {
    if (entry instanceof TransferReceipt receipt) {
      for (UUID id : receipt.listRecordedIds(bankId)) {
        for (Submission submission : submissionsById.getOrDefault(id, List.of())) {
          follower.acceptEntry(submission, id, receipt);
        }
      }
    }
  }
}
