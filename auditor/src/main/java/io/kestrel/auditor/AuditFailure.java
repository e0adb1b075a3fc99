package io.kestrel.auditor;

/** Ends an audit at its earliest finding. */
final class AuditFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Finding finding;

  AuditFailure(Finding finding) {
    super("audit failed at position=" + finding.position() + ": " + finding.reason());
    this.finding = finding;
  }

  Finding getFinding() {
    return finding;
  }
}
