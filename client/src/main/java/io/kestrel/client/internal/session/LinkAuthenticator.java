package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.receipt.SessionChallenge;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The principals of one stream. Each authenticates with its first call, without waiting. */
final class LinkAuthenticator {
  private final SessionEnvironment environment;
  private final SessionChallenge challenge;

  /** Principals whose Authenticate is in flight or has succeeded. */
  private final Set<Principal> announcedPrincipals = new HashSet<>();

  private final Map<Principal, Failure> failures = new HashMap<>();
  private @Nullable Principal acceptedPrincipal;
  private int candidateIndex;

  LinkAuthenticator(SessionEnvironment environment, SessionChallenge challenge) {
    this.environment = environment;
    this.challenge = challenge;
  }

  /** Returns a principal for the SDK's own call: an accepted one, or else each one in turn. */
  Principal selectAnyPrincipal() {
    if (acceptedPrincipal != null) {
      return acceptedPrincipal;
    }
    List<Principal> principals = environment.principals();
    if (principals.isEmpty()) {
      throw new CallFailedException(
          ErrorCode.UNAUTHENTICATED,
          "the connection has no principal: open a bank, auditor or operator client first");
    }
    return principals.get(Math.floorMod(candidateIndex++, principals.size()));
  }

  boolean hasAcceptedPrincipal() {
    return acceptedPrincipal != null;
  }

  boolean isAnnounced(Principal principal) {
    return announcedPrincipals.contains(principal);
  }

  /** Returns the Authenticate call of {@code principal}, which the caller must send. */
  ClientFrame.Builder announcePrincipal(Principal principal) {
    // A replica closes a stream after many invalid signatures, and other principals share it.
    Failure failure = failures.get(principal);
    if (failure != null && failure.getCode() == ErrorCode.INVALID_SIGNATURE) {
      throw new CallFailedException(failure);
    }
    Authenticate call = principal.createAuthenticate(environment.signing(), challenge);
    announcedPrincipals.add(principal);
    return ClientFrame.newBuilder().setAuthenticate(call);
  }

  void onAccepted(Principal principal) {
    failures.remove(principal);
    acceptedPrincipal = principal;
  }

  void onRejected(Principal principal, Failure failure) {
    failures.put(principal, failure);
    removePrincipal(principal);
  }

  /** Returns the failure to report for a call: that of its Authenticate names the real cause. */
  Failure explainFailure(Principal principal, Failure failure) {
    ErrorCode code = failure.getCode();
    if (failure.getBankMigrated()
        || (code != ErrorCode.UNAUTHENTICATED && code != ErrorCode.PERMISSION_DENIED)) {
      return failure;
    }
    // The key may have been revoked since it was accepted.
    removePrincipal(principal);
    return failures.getOrDefault(principal, failure);
  }

  private void removePrincipal(Principal principal) {
    announcedPrincipals.remove(principal);
    if (principal.equals(acceptedPrincipal)) {
      acceptedPrincipal = null;
    }
  }
}
