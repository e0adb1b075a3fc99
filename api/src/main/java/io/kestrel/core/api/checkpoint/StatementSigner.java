package io.kestrel.core.api.checkpoint;

import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Signs statements with this replica's key of its cluster's executed configuration. */
public final class StatementSigner {
  private final SigningContext signing;
  private final PublicKey identityKey;
  private final Function<PublicKey, @Nullable PrivateKey> findPrivateKey;

  public StatementSigner(
      SigningContext signing,
      PublicKey identityKey,
      Function<PublicKey, @Nullable PrivateKey> findPrivateKey) {
    this.signing = signing;
    this.identityKey = identityKey;
    this.findPrivateKey = findPrivateKey;
  }

  /** Returns null if this replica's signature would not count in {@code configuration}. */
  public <T extends Statement> @Nullable SignedStatement<T> trySign(
      Configuration configuration, T statement) {
    Supplier<SignedStatement<T>> task = createSigningTask(configuration, statement);
    return task == null ? null : task.get();
  }

  /** Like {@link #trySign}, but leaves the encoding and the signature to a task for any thread. */
  public <T extends Statement> @Nullable Supplier<SignedStatement<T>> createSigningTask(
      Configuration configuration, T statement) {
    int voterIndex = configuration.findVoterIndex(identityKey);
    if (voterIndex < 0) {
      return null;
    }
    Voter voter = configuration.voters().get(voterIndex);
    PublicKey signingKey = voter.signingKey();
    PrivateKey key = signingKey == null ? null : findPrivateKey.apply(signingKey);
    if (key == null || !statement.acceptsSigner(voter)) {
      return null;
    }
    return () -> {
      Signature signature = signing.sign(key, statement.getDomain(), statement);
      return new SignedStatement<>(statement, new VoterSignature(voterIndex, signature));
    };
  }
}
