package io.kestrel.auditor;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ends an audit that has findings. */
final class AuditFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient List<Finding> findings;
  private final @Nullable Long checkedSize;

  AuditFailure(Finding finding) {
    this(List.of(finding), null);
  }

  /**
   * Creates a failure with {@code findings}, of which the first is the earliest precise one.
   *
   * @param checkedSize the ledger's size if all entries passed every other check, or null
   */
  AuditFailure(List<Finding> findings, @Nullable Long checkedSize) {
    super(formatMessage(findings, checkedSize));
    this.findings = findings;
    this.checkedSize = checkedSize;
  }

  /** Returns the failure for a finding that ends the audit, beside those that did not. */
  static AuditFailure create(Finding finding, KeyFindings keyFindings) {
    return new AuditFailure(
        Stream.concat(Stream.of(finding), keyFindings.listFindings().stream())
            .sorted(Comparator.comparingLong(Finding::position))
            .toList(),
        null);
  }

  /** Returns the earliest finding. */
  Finding getFinding() {
    return findings.getFirst();
  }

  List<Finding> listFurtherFindings() {
    return findings.subList(1, findings.size());
  }

  @Nullable Long findCheckedSize() {
    return checkedSize;
  }

  private static String formatMessage(List<Finding> findings, @Nullable Long checkedSize) {
    StringBuilder message = new StringBuilder();
    for (Finding finding : findings) {
      message
          .append(message.isEmpty() ? "audit failed" : "\nand")
          .append(" at position=%d: %s".formatted(finding.position(), finding.reason()));
    }
    if (findings.size() >= KeyFindings.MAX_FINDING_COUNT) {
      message.append("\nFurther findings on keys are omitted.");
    }
    if (checkedSize != null) {
      message.append("\nThe entries passed every other check, up to size=" + checkedSize + ".");
    }
    return message.toString();
  }
}
