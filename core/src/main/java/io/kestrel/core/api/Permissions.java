package io.kestrel.core.api;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the principals of one session may do together. Immutable, so workers can filter entries with
 * it. A returned principal is the one whose quota the call uses.
 */
record Permissions(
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
      }
    }
    return new Permissions(List.copyOf(credentials.values()), banks, auditor, operator);
  }

  void requireAuthenticated() {
    if (principals.isEmpty()) {
      throw new CallException(
          ErrorCode.UNAUTHENTICATED,
          "the session has no principal with a valid key; send Authenticate first");
    }
  }

  /** Spreads the calls that name no bank over the principals that share the session. */
  Principal requireAny(Call call) {
    requireAuthenticated();
    return principals.get(Math.floorMod(call.getFrame().getCallId(), principals.size()));
  }

  Principal requireBank(int bankId) {
    Principal bank = banks.get(bankId);
    return bank != null ? bank : throwDenied("bankId=" + bankId);
  }

  boolean mayReadBank(int bankId) {
    return auditor != null || banks.containsKey(bankId);
  }

  @Nullable Principal findBankReader(int bankId) {
    return banks.getOrDefault(bankId, auditor);
  }

  void requireBankReader(int bankId) {
    if (!mayReadBank(bankId)) {
      // An account's owner is not public, so the message does not name the bank.
      throwDenied("the bank that owns this data, or an auditor");
    }
  }

  Principal requireOperator() {
    return operator != null ? operator : throwDenied("an operator");
  }

  void requireOperatorOrAuditor() {
    if (operator == null && auditor == null) {
      throwDenied("an operator or an auditor");
    }
  }

  /** A bank sees what it submitted or was paid; an operator, every entry but transfers. */
  boolean mayReadEntry(byte[] entry) {
    if (auditor != null) {
      return true;
    }
    return Entry.fromBytes(entry) instanceof TransferEntry transfer
        ? banks.containsKey(transfer.bankId()) || banks.containsKey(transfer.links().payeeBankId())
        : operator != null;
  }

  private Principal throwDenied(String expected) {
    requireAuthenticated();
    throw new CallException(
        ErrorCode.PERMISSION_DENIED, "this call needs a session authenticated as " + expected);
  }
}
