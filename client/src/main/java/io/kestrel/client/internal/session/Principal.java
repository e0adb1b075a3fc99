package io.kestrel.client.internal.session;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SessionChallenge;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A key that authenticates calls. Principals compare by identity. */
public final class Principal {
  private static final long THROTTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Authenticate identity;
  private final Function<byte[], Signature> signer;
  private final int spreadIndex;

  // Used on the connection's thread.
  private @Nullable Failure quotaFailure;
  private long quotaFailureNanos;

  /**
   * Creates a principal.
   *
   * @param identity the role and key fields of its Authenticate call
   * @param spreadIndex consecutive values prefer different replicas
   */
  public Principal(Authenticate identity, Function<byte[], Signature> signer, int spreadIndex) {
    this.identity = identity;
    this.signer = signer;
    this.spreadIndex = spreadIndex;
  }

  /** Notes that f + 1 voters have refused a read of this principal for its quota. */
  public void startThrottling(Failure failure, long nowNanos) {
    quotaFailure = failure;
    quotaFailureNanos = nowNanos;
  }

  /** Returns that refusal while it is recent enough to answer further reads without a call. */
  public @Nullable Failure findQuotaFailure(long nowNanos) {
    return nowNanos - quotaFailureNanos < THROTTLE_NANOS ? quotaFailure : null;
  }

  public int getKeyId() {
    return identity.getKeyId();
  }

  public int getSpreadIndex() {
    return spreadIndex;
  }

  /**
   * Signs with the application's signer.
   *
   * @throws CallFailedException if the signer throws
   */
  public Signature sign(SigningContext signing, Domain domain, Encodable message) {
    try {
      return requireNonNull(signer.apply(signing.getSignedBytes(domain, message)));
    } catch (RuntimeException exception) {
      throw new CallFailedException(ErrorCode.SIGNER_FAILED, "the signer threw " + exception);
    }
  }

  Authenticate createAuthenticate(SigningContext signing, SessionChallenge challenge) {
    Signature signature = sign(signing, Domain.SESSION, challenge);
    return identity.toBuilder()
        .setNetworkId(FrameBytes.encode(signing.networkId()))
        .setSignature(FrameBytes.encode(signature))
        .build();
  }

  public OptionalInt findBankId() {
    return identity.getRole() == Role.ROLE_BANK
        ? OptionalInt.of(identity.getBankId())
        : OptionalInt.empty();
  }
}
