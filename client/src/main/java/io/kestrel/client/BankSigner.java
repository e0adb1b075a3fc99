package io.kestrel.client;

import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;

/** Signs a bank's messages with one of its ledger keys. Thread-safe if the {@link Signer} is. */
public final class BankSigner {
  private final SigningContext signing;
  private final Genesis genesis;
  private final Principal principal;

  BankSigner(SigningContext signing, Genesis genesis, Principal principal) {
    this.signing = signing;
    this.genesis = genesis;
    this.principal = principal;
  }

  public SigningContext getSigning() {
    return signing;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public int getBankId() {
    return principal.findBankId().orElseThrow();
  }

  public int getKeyId() {
    return principal.getKeyId();
  }

  /** Throws {@link KestrelException} with {@code SIGNER_FAILED} if the signer throws. */
  public Signature signMessage(Domain domain, Encodable message) {
    try {
      return principal.sign(signing, domain, message);
    } catch (CallFailedException exception) {
      throw new KestrelException(Failures.fromThrowable(exception));
    }
  }
}
