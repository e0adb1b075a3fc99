package io.kestrel.client.internal.legacy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.protocol.transfer.Transfer;
import java.util.regex.Pattern;

/** Recognizes the references that payment files of 0.1.0 to 0.3.0 derived, and no user stated. */
public final class LegacyReferences {
  /** A hash of a pacs.008 transaction's ID and {@code EndToEndId}. */
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{32}");

  private static final Pattern TAGGED =
      Pattern.compile("(" + HASH.pattern() + "/)?file:[0-9a-f]{12}:[0-9a-f]{12}");

  private LegacyReferences() {}

  /** Returns whether the reference has the tag of a file of 0.2.0 or 0.3.0. */
  public static boolean isDerived(Transfer transfer) {
    return matchesReference(TAGGED, transfer);
  }

  /** Also accepts the bare hash of 0.1.0, which a user's own reference can resemble. */
  public static boolean mayBeDerived(Transfer transfer) {
    return isDerived(transfer) || matchesReference(HASH, transfer);
  }

  private static boolean matchesReference(Pattern pattern, Transfer transfer) {
    return transfer.isPlain()
        && pattern.matcher(new String(transfer.reference(), US_ASCII)).matches();
  }
}
