package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.List;

/** A step of the replacement of a region's voters by spares; see docs/rotation.md. */
public sealed interface RotationOperation extends Operation {
  /** The most spares that a region lists at a time. */
  int MAX_SPARE_COUNT = 1024;

  /** Returns whether it needs the threshold of the region's operators. It removes no decision. */
  default boolean needsThreshold() {
    return this instanceof ApproveSpares
        || this instanceof SetRotationPolicy
        || this instanceof ResumeRotation;
  }

  @Override
  default boolean isAllowedIn(Scope scope) {
    if (needsThreshold()) {
      return scope instanceof Scope.RegionScope;
    }
    return (this instanceof PauseRotation || this instanceof RevokeSpare)
        ? scope instanceof Scope.AnyOperatorScope
        : scope instanceof Scope.ReplicaScope;
  }

  /**
   * Appends spares to the pool, each of which may become a voter until {@code expiryMillis}. One
   * that is in the pool keeps its index, and gets the new expiry.
   */
  record ApproveSpares(List<Member> members, long expiryMillis) implements RotationOperation {
    public ApproveSpares {
      members = List.copyOf(members);
      Arguments.requireInRange("spareCount", members.size(), 1, MAX_SPARE_COUNT);
      Arguments.requireNonNegative("expiryMillis", expiryMillis);
      members.forEach(Names::validateMember);
    }

    static ApproveSpares decodeFields(ByteReader reader) {
      return new ApproveSpares(reader.readList(MAX_SPARE_COUNT, Member::decode), reader.readLong());
    }

    @Override
    public OperationType getType() {
      return OperationType.APPROVE_SPARES;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeList(members).writeLong(expiryMillis);
    }
  }

  /** Sets or replaces the policy. A pause stays. */
  record SetRotationPolicy(RotationPolicy policy) implements RotationOperation {
    static SetRotationPolicy decodeFields(ByteReader reader) {
      return new SetRotationPolicy(RotationPolicy.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_ROTATION_POLICY;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(policy);
    }
  }

  /** Ends a pause. */
  record ResumeRotation() implements RotationOperation {
    @Override
    public OperationType getType() {
      return OperationType.RESUME_ROTATION;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** Withdraws the replacement in progress, and prevents further ones. */
  record PauseRotation() implements RotationOperation {
    @Override
    public OperationType getType() {
      return OperationType.PAUSE_ROTATION;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** Removes an unused spare from the pool, with the replacement for which it is used. */
  record RevokeSpare(PublicKey identityKey) implements RotationOperation {
    static RevokeSpare decodeFields(ByteReader reader) {
      return new RevokeSpare(PublicKey.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.REVOKE_SPARE;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(identityKey);
    }
  }

  /** A voter asks for its own replacement. */
  record RequestRetirement() implements RotationOperation {
    @Override
    public OperationType getType() {
      return OperationType.REQUEST_RETIREMENT;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** A voter that is recorded as unreachable has returned before its replacement began. */
  record ReportReachable() implements RotationOperation {
    @Override
    public OperationType getType() {
      return OperationType.REPORT_REACHABLE;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** Makes the ledger take the steps that are due at the chain time of its batch. */
  record AdvanceRotation() implements RotationOperation {
    @Override
    public OperationType getType() {
      return OperationType.ADVANCE_ROTATION;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** Records what a quorum of the current voters has observed. */
  record CertifyObservation(Observation observation, SignatureSet signatures)
      implements RotationOperation {
    static CertifyObservation decodeFields(ByteReader reader) {
      return new CertifyObservation(Observation.decode(reader), SignatureSet.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.CERTIFY_OBSERVATION;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(observation).write(signatures);
    }
  }
}
