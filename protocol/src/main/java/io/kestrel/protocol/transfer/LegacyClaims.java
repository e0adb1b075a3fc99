package io.kestrel.protocol.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes claims: failed transfers of 0 XXX, with which payment files of 0.2.0 and 0.3.0
 * occupied an ID. A claim is neither a payment nor a payment's outcome.
 */
public final class LegacyClaims {
  private static final Pattern ALIAS =
      Pattern.compile("alias/([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})");

  private LegacyClaims() {}

  public static boolean isClaim(Transfer transfer) {
    return (transfer.payerAccount() | transfer.payeeAccount() | transfer.amount()) == 0
        && transfer.currency().equals(Transfer.NO_CURRENCY)
        && transfer.reference().length > 0
        && transfer.isPlain();
  }

  /** Returns the ID for which the ID of {@code claim} stands, or null if it is not an alias. */
  public static @Nullable UUID findTargetId(Transfer claim) {
    Matcher alias = ALIAS.matcher(new String(claim.reference(), US_ASCII));
    return alias.matches() ? UUID.fromString(alias.group(1)) : null;
  }
}
