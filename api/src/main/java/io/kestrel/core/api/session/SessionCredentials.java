package io.kestrel.core.api.session;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.receipt.SessionChallenge;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The credentials that one session has proved, for as long as the ledger lists them. */
public final class SessionCredentials {
  static final int MAX_CREDENTIAL_COUNT = 16_384;

  /** Signatures are verified on the API's thread, so a session may waste only a few. */
  static final int MAX_INVALID_SIGNATURE_COUNT = 64;

  private final SigningContext signing;
  private final SessionChallenge challenge;
  private final ExecutedState state;
  private final Function<Credential, Principal> getPrincipal;
  private final Map<Credential, Principal> credentials = new LinkedHashMap<>();
  private @Nullable Permissions permissions;
  private int invalidSignatureCount;
  private int revokedCount;

  public SessionCredentials(
      SigningContext signing,
      SessionChallenge challenge,
      ExecutedState state,
      Function<Credential, Principal> getPrincipal) {
    this.signing = signing;
    this.challenge = challenge;
    this.state = state;
    this.getPrincipal = getPrincipal;
  }

  /** Adds the credential of {@code call} and returns it, or throws {@link CallException}. */
  public Credential authenticate(Authenticate call) {
    Hash networkId = Call.decodeField("network_id", call.getNetworkId(), Hash::decode);
    if (!networkId.equals(signing.networkId())) {
      throw new CallException(
          ErrorCode.WRONG_NETWORK,
          "networkId=%s, but this replica belongs to networkId=%s; check the genesis file and the address"
              .formatted(networkId, signing.networkId()));
    }
    Credential credential = Credential.parse(call);
    PublicKey key = credential.requireKey(state.getView());
    if (credentials.containsKey(credential)) {
      return credential;
    }
    if (credentials.size() == MAX_CREDENTIAL_COUNT) {
      throw new CallException(
          ErrorCode.OVERLOADED,
          "the session has its limit of %d keys; open another".formatted(MAX_CREDENTIAL_COUNT));
    }
    Signature signature = Call.decodeField("signature", call.getSignature(), Signature::decode);
    if (!signing.verify(key, Domain.SESSION, challenge, signature)) {
      invalidSignatureCount++;
      throw new CallException(
          ErrorCode.INVALID_SIGNATURE,
          "the signature on this session's challenge is not by publicKey=%s of %s; check the key file"
              .formatted(key, credential.getPrincipalName()));
    }
    // Only a verified signature may use up the principal's quota.
    Principal principal = getPrincipal.apply(credential);
    principal.addSession();
    credentials.put(credential, principal);
    permissions = null;
    return credential;
  }

  public boolean isEmpty() {
    return credentials.isEmpty();
  }

  /** Returns the principal that the session's own resources are charged to: its first. */
  public @Nullable Principal findHolder() {
    return credentials.isEmpty() ? null : credentials.values().iterator().next();
  }

  /** Returns whether the session has a principal that is not a suspended bank. */
  boolean hasActivePrincipal() {
    return credentials.keySet().stream()
        .anyMatch(
            credential ->
                !(credential instanceof Credential.BankCredential bank
                    && LedgerLookups.requireBank(state.getLedger(), bank.bankId()).suspended()));
  }

  public boolean hasTooManyInvalidSignatures() {
    return invalidSignatureCount >= MAX_INVALID_SIGNATURE_COUNT;
  }

  Permissions getPermissions() {
    if (permissions == null) {
      permissions = Permissions.create(credentials);
    }
    return permissions;
  }

  /** Drops the credentials that the ledger no longer lists, and returns whether there were any. */
  public boolean removeRevoked() {
    int previousCount = credentials.size();
    removeIf(this::isRevoked);
    revokedCount += previousCount - credentials.size();
    return credentials.size() < previousCount;
  }

  public int getRevokedCount() {
    return revokedCount;
  }

  public void clear() {
    removeIf(_ -> true);
  }

  private void removeIf(Predicate<Credential> condition) {
    for (Credential credential : List.copyOf(credentials.keySet())) {
      if (condition.test(credential)) {
        Objects.requireNonNull(credentials.remove(credential)).removeSession();
        permissions = null;
      }
    }
  }

  private boolean isRevoked(Credential credential) {
    try {
      var _ = credential.requireKey(state.getView());
      return false;
    } catch (CallException _) {
      return true;
    }
  }
}
