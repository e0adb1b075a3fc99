package io.kestrel.auditor;

import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.support.InputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a streamed entry as {@code POSITION:NETWORK}. A recovery gives the void positions to other
 * entries, so the position alone would let a follower skip those.
 *
 * @param networkPrefix the start of the ID of the network that ordered the entry
 */
record EntryCursor(long position, String networkPrefix) {
  private static final int PREFIX_LENGTH = 16;
  private static final Pattern FORMAT =
      Pattern.compile("([0-9]{1,18}):([0-9a-f]{" + PREFIX_LENGTH + "})");

  static EntryCursor create(Genesis genesis, long position) {
    return new EntryCursor(position, getPrefix(genesis.getGenesisAt(position)));
  }

  static EntryCursor parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new InputException(
          "cursor=\"%.80s\", expected the \"cursor\" of a line of this command".formatted(text));
    }
    return new EntryCursor(Long.parseLong(matcher.group(1)), matcher.group(2));
  }

  /** Throws unless the entry is in the ledger of {@code genesis}. */
  void requireValid(Genesis genesis) {
    if (equals(create(genesis, position))) {
      return;
    }
    for (Genesis network : genesis.listLineage()) {
      Recovery recovery = genesis.findRecoveryOf(network.getNetworkId());
      if (recovery != null && getPrefix(network).equals(networkPrefix)) {
        throw new CommandFailure(
            "a recovery has voided the entries from position=%d on, and this stream ends at position=%d; delete those entries from your copy"
                .formatted(recovery.prefix().size(), position));
      }
    }
    throw new InputException(
        "cursor=%s is of another network, expected networkId=%s"
            .formatted(this, genesis.getNetworkId()));
  }

  private static String getPrefix(Genesis genesis) {
    return genesis.getNetworkId().toString().substring(0, PREFIX_LENGTH);
  }

  @Override
  public String toString() {
    return position + ":" + networkPrefix;
  }
}
