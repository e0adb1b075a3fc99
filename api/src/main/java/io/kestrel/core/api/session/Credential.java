package io.kestrel.core.api.session;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.stage.ApiView;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.crypto.PublicKey;

/** A key that a session claims for a role. */
public sealed interface Credential {
  /** Returns the name under which all the principal's keys and sessions share their quotas. */
  String getPrincipalName();

  /**
   * Returns the key that the executed ledger lists for this credential.
   *
   * @throws CallException if it lists none, or has revoked it
   */
  PublicKey requireKey(ApiView view);

  static Credential parse(Authenticate call) {
    return switch (call.getRole()) {
      case ROLE_BANK -> new BankCredential(call.getBankId(), call.getKeyId());
      case ROLE_AUDITOR -> new AuditorCredential(parseKey(call));
      case ROLE_OPERATOR -> new OperatorCredential(parseKey(call));
      case ROLE_MAILBOX -> new MailboxCredential(parseKey(call));
      case ROLE_UNSPECIFIED, UNRECOGNIZED ->
          throw new CallException(
              ErrorCode.MALFORMED, "role=%d, expected 1 to 4".formatted(call.getRoleValue()));
    };
  }

  private static PublicKey parseKey(Authenticate call) {
    return Call.decodeField("public_key", call.getPublicKey(), PublicKey::decode);
  }

  private static PublicKey requireListed(boolean listed, Credential credential, PublicKey key) {
    if (!listed) {
      throw new CallException(
          ErrorCode.UNKNOWN_KEY,
          credential.getPrincipalName() + " is not registered; check the key file and its role");
    }
    return key;
  }

  record BankCredential(int bankId, int keyId) implements Credential {
    @Override
    public String getPrincipalName() {
      return "bankId=" + bankId;
    }

    @Override
    public PublicKey requireKey(ApiView view) {
      Bank bank = LedgerLookups.requireBank(view.ledger(), bankId);
      PublicKey key = bank.findKey(keyId);
      if (key == null) {
        throw new CallException(
            ErrorCode.UNKNOWN_KEY, "bankId=%d has no keyId=%d".formatted(bankId, keyId));
      }
      if (bank.isKeyRevoked(keyId)) {
        throw new CallException(
            ErrorCode.KEY_REVOKED,
            "keyId=%d of bankId=%d is revoked; use another key".formatted(keyId, bankId));
      }
      return key;
    }
  }

  record AuditorCredential(PublicKey key) implements Credential {
    @Override
    public String getPrincipalName() {
      return "auditorKey=" + key;
    }

    @Override
    public PublicKey requireKey(ApiView view) {
      return requireListed(view.auditors().contains(key), this, key);
    }
  }

  record MailboxCredential(PublicKey key) implements Credential {
    @Override
    public String getPrincipalName() {
      return "mailboxKey=" + key;
    }

    @Override
    public PublicKey requireKey(ApiView view) {
      return requireListed(
          view.ledger().getContactTable().listMailboxes().stream()
              .anyMatch(mailbox -> mailbox.identityKey().equals(key)),
          this,
          key);
    }
  }

  record OperatorCredential(PublicKey key) implements Credential {
    @Override
    public String getPrincipalName() {
      return "operatorKey=" + key;
    }

    @Override
    public PublicKey requireKey(ApiView view) {
      return requireListed(view.ledger().isOperator(key), this, key);
    }
  }
}
