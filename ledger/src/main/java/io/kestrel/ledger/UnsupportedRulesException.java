package io.kestrel.ledger;

import io.kestrel.protocol.genesis.Rules;

/** The ledger continues under rules that this software lacks, so its replica or audit must stop. */
public final class UnsupportedRulesException extends RuntimeException {
  private UnsupportedRulesException(int rulesVersion, long position) {
    super(
        "the ledger has rulesVersion=%d at position=%d, expected at most %d, the newest of this software; install a newer version of Kestrel"
            .formatted(rulesVersion, position, Rules.LATEST));
  }

  static void requireSupported(int rulesVersion, long position) {
    if (rulesVersion > Rules.LATEST) {
      throw new UnsupportedRulesException(rulesVersion, position);
    }
  }
}
