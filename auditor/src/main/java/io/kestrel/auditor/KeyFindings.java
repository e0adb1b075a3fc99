package io.kestrel.auditor;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The earliest entries, and the last one, that record a key twice, or name one that no entry
 * records. The replay does not depend on keys, so an audit goes on after them. Thread-safe.
 */
final class KeyFindings {
  static final int MAX_FINDING_COUNT = 1_000;

  private final NavigableSet<Finding> findings =
      new TreeSet<>(Comparator.comparingLong(Finding::position).thenComparing(Finding::reason));

  synchronized void addFinding(Finding finding) {
    findings.add(finding);
    if (findings.size() > MAX_FINDING_COUNT) {
      findings.remove(findings.lower(findings.last()));
    }
  }

  /** Returns the findings by position. */
  synchronized List<Finding> listFindings() {
    return List.copyOf(findings);
  }
}
