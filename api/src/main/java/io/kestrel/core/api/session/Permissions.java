package io.kestrel.core.api.session;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the principals of one session may do together. Immutable, so workers can filter entries with
 * it. A returned principal is the one whose quota the call uses.
 */
public record Permissions(
    List<Principal> principals,
    Map<Integer, Principal> banks,
    @Nullable Principal auditor,
    @Nullable Principal operator) {
  static Permissions create(Map<Credential, Principal> credentials) {

    Map<Integer, Principal> banks = new HashMap<>();
    Principal auditor = null;
    Principal operator = null;
    for (Map.Entry<Credential, Principal> entry : credentials.entrySet()) {
      Principal principal = entry.getValue();

      switch (entry.getKey()) {
        case Credential.BankCredential key -> banks.put(key.bankId(), principal);
        case Credential.AuditorCredential _ -> auditor = principal;
        case Credential.OperatorCredential _ -> operator = principal;
        case Credential.MailboxCredential _ -> {}
      }
    }
    return new Permissions(List.copyOf(credentials.values()), banks, auditor, operator);
  }

  public void requireAuthenticated() {
    if (principals.isEmpty()) {
      throw new CallException(
          ErrorCode.UNAUTHENTICATED,
          "the session has no principal with a valid key; send Authenticate first");
    }
  }

  /** Spreads the calls that name no bank over the principals that share the session. */
  public Principal requireAny(Call call) {
    requireAuthenticated();
    return principals.get(Math.floorMod(call.getFrame().getCallId(), principals.size()));
  }

  public Principal requireBank(int bankId) {
    Principal bank = banks.get(bankId);
    return bank != null ? bank : throwDenied("bankId=" + bankId);
  }

  public boolean mayReadBank(int bankId) {
    return auditor != null || banks.containsKey(bankId);
  }

  public @Nullable Principal findBankReader(int bankId) {
    return banks.getOrDefault(bankId, auditor);
  }

  public void requireBankReader(int bankId) {
    if (!mayReadBank(bankId)) {
      // An account's owner is not public, so the message does not name the bank.
      throwDenied("the bank that owns this data, or an auditor");
    }
  }

  public Principal requireOperator() {
    return operator != null ? operator : throwDenied("an operator");
  }

  public void requireOperatorOrAuditor() {
    if (operator == null && auditor == null) {
      throwDenied("an operator or an auditor");
    }
  }

  /** A bank sees its feed and the groups that it signed; an operator, every entry but transfers. */
  public boolean mayReadEntry(byte[] entry) {
    if (auditor != null) {
      return true;
    }
    return Entry.fromBytes(entry) instanceof TransferEntry transfer
        ? banks.containsKey(transfer.bankId())
            || banks.containsKey(transfer.links().payeeBankId())
            || (transfer.transfer().action() instanceof Group group
                && group.coSignatures().stream()
                    .anyMatch(signer -> banks.containsKey(signer.bankId())))
        : operator != null;
  }

  private Principal throwDenied(String expected) {
    requireAuthenticated();
    throw new CallException(
        ErrorCode.PERMISSION_DENIED, "this call needs a session authenticated as " + expected);
  }
}
