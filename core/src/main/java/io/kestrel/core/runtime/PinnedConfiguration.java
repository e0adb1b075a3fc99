package io.kestrel.core.runtime;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies a configuration that the operator trusts as much as the genesis. A replica that is
 * behind it verifies only the later epochs before it votes.
 *
 * @param epoch at least 1, since a peer serves the configuration in the previous epoch's proof
 */
public record PinnedConfiguration(int clusterId, long epoch, Hash hash) {
  /** Describes the text form, for error messages. */
  public static final String EXPECTED_FORM =
      "CLUSTER_ID:EPOCH:HASH, as 'kestrel member history' prints";

  private static final Pattern TEXT_FORM =
      Pattern.compile("(\\d{1,5}):([1-9]\\d{0,17}):(\\p{XDigit}{64})");

  public static PinnedConfiguration create(Configuration configuration) {
    return new PinnedConfiguration(
        configuration.clusterId(), configuration.epoch(), configuration.computeHash());
  }

  /** The inverse of {@link #toString}. Throws {@link IllegalArgumentException} for other text. */
  public static PinnedConfiguration parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'%s', expected %s".formatted(text, EXPECTED_FORM));
    }
    return new PinnedConfiguration(
        Integer.parseInt(matcher.group(1)),
        Long.parseLong(matcher.group(2)),
        Hash.parseHex(matcher.group(3)));
  }

  @Override
  public String toString() {
    return clusterId + ":" + epoch + ":" + hash;
  }
}
