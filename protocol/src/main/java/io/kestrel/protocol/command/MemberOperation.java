package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Member;

/** A request to change the members of a cluster, which the region's operators sign. */
public sealed interface MemberOperation extends Operation {

  @Override
  default boolean isAllowedIn(Scope scope) {
    return scope instanceof Scope.RegionScope;
  }

  /** Admits a learner, which becomes a voter once it is ready. */
  record AddMember(Member member) implements MemberOperation {

    public AddMember {
      Names.validateMember(member);
    }

    static AddMember decodeFields(ByteReader reader) {
      return new AddMember(Member.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.ADD_MEMBER;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(member);
    }
  }

  /**
   * Drops a voter, or stops serving a retiring member that will never report.
   *
   * @param allowLowerFaultTolerance whether the removal may lower f
   */
  record RemoveMember(String name, boolean allowLowerFaultTolerance) implements MemberOperation {

    public RemoveMember {
      Names.validateName("member name", name);
    }

    static RemoveMember decodeFields(ByteReader reader) {
      return new RemoveMember(reader.readString(Names.MAX_NAME_BYTES), reader.readBoolean());
    }

    @Override
    public OperationType getType() {
      return OperationType.REMOVE_MEMBER;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeString(name).writeBoolean(allowLowerFaultTolerance);
    }
  }

  /** Admits a learner, which replaces the voter {@code name} in one change once it is ready. */
  record ReplaceMember(String name, Member replacement) implements MemberOperation {

    public ReplaceMember {
      Names.validateName("member name", name);
      Names.validateMember(replacement);
    }

    static ReplaceMember decodeFields(ByteReader reader) {
      return new ReplaceMember(reader.readString(Names.MAX_NAME_BYTES), Member.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.REPLACE_MEMBER;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeString(name).write(replacement);
    }
  }

  /**
   * Gives a member the addresses of {@code member}: a learner at once, a voter with a new epoch.
   */
  record SetMemberAddresses(Member member) implements MemberOperation {
    public SetMemberAddresses {
      Names.validateMember(member);
    }

    static SetMemberAddresses decodeFields(ByteReader reader) {
      return new SetMemberAddresses(Member.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_MEMBER_ADDRESSES;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(member);
    }
  }

  /** Withdraws the pending change that involves the member {@code name}. */
  record CancelChange(String name) implements MemberOperation {

    public CancelChange {
      Names.validateName("member name", name);
    }

    static CancelChange decodeFields(ByteReader reader) {
      return new CancelChange(reader.readString(Names.MAX_NAME_BYTES));
    }

    @Override
    public OperationType getType() {
      return OperationType.CANCEL_CHANGE;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeString(name);
    }
  }
}
