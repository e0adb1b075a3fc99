package io.kestrel.client;

import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.membership.Configuration;

/**
 * The membership state on which f + 1 voters of one region agree, so that a correct one has
 * executed it.
 *
 * @param view its {@code responsive} and {@code stores_history} are true only if f + 1 voters say
 *     so
 * @param source the voters that were asked
 * @param storingVoterCount how many of them confirmed in this call that they store the whole
 *     history
 * @param chainTimeMillis a chain time or network time that a correct voter of the connection's own
 *     region has reached; 0 if unknown
 * @param networkTimeMillis the same for the network time alone
 */
public record AgreedMembership(
    Membership view,
    Configuration source,
    int storingVoterCount,
    long chainTimeMillis,
    long networkTimeMillis) {
  /**
   * Returns whether {@code view} confirms the history that the removed {@code memberName} may hold.
   */
  public static boolean confirmsHistory(Membership view, String memberName) {
    return view.getStoresHistory()
        || (view.getAwaitedMembersCount() > 0
            && !view.getAwaitedMembersList().contains(memberName));
  }
}
