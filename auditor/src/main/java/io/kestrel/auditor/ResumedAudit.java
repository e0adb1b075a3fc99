package io.kestrel.auditor;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What an incremental audit took from an earlier one.
 *
 * @param auditedSize the entries that were not replayed again
 * @param firstReadPosition the entries below it were not read, so damage to this copy of them is
 *     unnoticed
 */
public record ResumedAudit(long auditedSize, String auditedTime, long firstReadPosition) {
  static @Nullable ResumedAudit fromState(AuditState state) {
    return state.head().size() == 0
        ? null
        : new ResumedAudit(
            state.head().size(),
            Instant.ofEpochMilli(state.timeMillis()).toString(),
            state.getResumePosition());
  }

  public String formatText() {
    return "Continued the audit of %s at position %d.".formatted(auditedTime, auditedSize)
        + (firstReadPosition == 0
            ? ""
            : "\nNot reread: the entries below position %d. Only a run without --state-directory checks this copy of them."
                .formatted(firstReadPosition));
  }
}
