package io.kestrel.core.api;

import io.kestrel.core.ledger.CommandError;
import io.kestrel.core.ledger.Ledger;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Predicts why the operations of a command must not be ordered. It reveals no balance. */
final class OperationChecks {
  private OperationChecks() {}

  static @Nullable CommandError findError(Ledger ledger, Command command) {
    CommandError error = ledger.findOperationError(omitDebtChecks(command));
    error = error != null ? error : ledger.findRemovalConflict(command);
    return error != null ? error : findSharedKey(ledger, command.operations());
  }

  /**
   * Only execution compares a credit limit with the account's debt. Each such comparison thus takes
   * the operators' threshold, and leaves an entry.
   */
  private static Command omitDebtChecks(Command command) {
    List<Operation> operations =
        command.operations().stream()
            .map(
                operation ->
                    operation instanceof RegistryOperation.SetCreditLimit change
                        ? new RegistryOperation.SetCreditLimit(change.account(), Long.MAX_VALUE)
                        : operation)
            .toList();
    return new Command(
        command.scope(),
        command.sequence(),
        command.sequenceCount(),
        command.expiryMillis(),
        operations);
  }

  /**
   * Execution compares members' keys only with each other, and clients' keys too. With one key in
   * both roles, a replica could sign for a bank, and a bank could read all entries as a peer.
   */
  private static @Nullable CommandError findSharedKey(Ledger ledger, List<Operation> operations) {
    Set<PublicKey> memberKeys = new HashSet<>();
    for (int clusterId : ledger.listClusterIds()) {
      ledger.listMembers(clusterId).forEach(member -> memberKeys.add(member.identityKey()));
    }
    operations.stream().flatMap(OperationChecks::streamNewMemberKeys).forEach(memberKeys::add);
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      Optional<PublicKey> sharedKey =
          Stream.concat(
                  streamNewClientKeys(operation).filter(memberKeys::contains),
                  streamNewMemberKeys(operation).filter(ledger::isClientKey))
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
          case RegionOperation.AddRegion add -> add.members();
          default -> List.of();
        };
    return members.stream().map(Member::identityKey);
  }
}
