package io.kestrel.ledger;

import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key that a command gives to both a member and a client. With one key in both roles, a
 * replica could sign for a bank, and a bank could read all entries as a peer.
 */
final class SharedKeys {
  private SharedKeys() {}

  /** Takes the state before {@code operations}. */
  static @Nullable CommandError findError(
      Governance governance, Registry registry, List<Operation> operations) {
    Set<PublicKey> memberKeys = new HashSet<>();
    for (ClusterState cluster : governance.getClusters()) {
      cluster.members.forEach(member -> memberKeys.add(member.getIdentityKey()));
      cluster.rotation.spares.forEach(spare -> memberKeys.add(spare.getIdentityKey()));
    }
    operations.stream().flatMap(SharedKeys::streamNewMemberKeys).forEach(memberKeys::add);
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      Optional<PublicKey> sharedKey =
          Stream.concat(
                  streamNewClientKeys(operation).filter(memberKeys::contains),
                  streamNewMemberKeys(operation)
                      .filter(
                          key ->
                              registry.banks.containsKey(key) || registry.auditors.contains(key)))
              .findFirst();
      if (sharedKey.isPresent()) {
        return new CommandError(
            ResultCode.KEY_IN_USE,
            index,
            "key=%s would belong to a member, and to a bank or an auditor; generate a new key"
                .formatted(sharedKey.get()));
      }
    }
    return null;
  }

  private static Stream<PublicKey> streamNewClientKeys(Operation operation) {
    return switch (operation) {
      case RegistryOperation.AdmitBank admit -> Stream.of(admit.key());
      case RegistryOperation.AddBankKey(_, PublicKey key) -> Stream.of(key);
      case RegistryOperation.AddAuditor(PublicKey key) -> Stream.of(key);
      default -> Stream.empty();
    };
  }

  private static Stream<PublicKey> streamNewMemberKeys(Operation operation) {
    List<Member> members =
        switch (operation) {
          case MemberOperation.AddMember(Member member) -> List.of(member);
          case MemberOperation.ReplaceMember(_, Member member) -> List.of(member);
          case RotationOperation.ApproveSpares approval -> approval.members();
          case RegionOperation.AddRegion add -> add.members();
          default -> List.of();
        };
    return members.stream().map(Member::identityKey);
  }
}
