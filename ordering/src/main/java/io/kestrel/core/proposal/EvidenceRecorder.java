package io.kestrel.core.proposal;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EvidenceStore;
import io.kestrel.protocol.evidence.Accusation;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the first equivocation of each member. One proves the fault, so a voter that equivocates in
 * every round costs one write.
 */
public final class EvidenceRecorder {
  /** All of them must fit in one status frame. */
  static final int MAX_ACCUSATION_COUNT = 256;

  private final EvidenceStore store;
  private final Workers workers;
  private final Diagnostics diagnostics;
  private final List<Accusation> accusations;

  public EvidenceRecorder(EvidenceStore store, Workers workers, Diagnostics diagnostics) {
    this.store = store;
    this.workers = workers;
    this.diagnostics = diagnostics;
    this.accusations = new ArrayList<>(store.readAll());
  }

  /** Returns the kept accusations, oldest first. */
  public List<Accusation> listAccusations() {
    return List.copyOf(accusations);
  }

  /** Records {@code equivocation}, which the caller has verified against {@code configuration}. */
  void recordEquivocation(Equivocation equivocation, Configuration configuration) {
    Member member = configuration.voters().get(equivocation.getVoterIndex()).member();
    diagnostics.recordRejection("equivocation", "member=%s signed %s", member.name(), equivocation);
    if (accusations.size() < MAX_ACCUSATION_COUNT
        && accusations.stream()
            .noneMatch(kept -> kept.member().identityKey().equals(member.identityKey()))) {
      Accusation accusation = new Accusation(member, equivocation);
      accusations.add(accusation);
      workers.submit(
          Workers.Pool.MAINTENANCE,
          () -> {
            store.add(accusation);
            return member.name();
          },
          name ->
              diagnostics.recordEvent(
                  "evidence_stored", "member=%s equivocated; see 'kestrel evidence export'", name));
    }
  }
}
