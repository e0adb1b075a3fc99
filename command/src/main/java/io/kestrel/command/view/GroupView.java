package io.kestrel.command.view;

import io.kestrel.client.GroupProposal;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import io.kestrel.command.Table;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Group;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import tools.jackson.databind.annotation.JsonSerialize;

/** The terms of a group as commands print them. {@code signers} omits the submitter. */
public record GroupView(
    UUID groupId,
    int submitterBankId,
    String expiresAt,
    Hash termsHash,
    List<Leg> legs,
    List<Signer> signers) {
  /** One movement of the group. */
  public record Leg(
      @JsonSerialize(using = AccountNumberSerializer.class) long payerAccount,
      @JsonSerialize(using = AccountNumberSerializer.class) long payeeAccount,
      String amount,
      String currency,
      String reference) {
    static Leg create(Group.Leg leg) {
      return new Leg(
          leg.payerAccount(),
          leg.payeeAccount(),
          Amounts.format(leg.amount(), leg.currency()),
          leg.currency(),
          TransferView.formatReference(leg.reference()));
    }
  }

  /** A key that has signed for a bank. The ledger checks that it is the bank's. */
  public record Signer(int bankId, PublicKey key) {}

  public static GroupView create(GroupProposal proposal) {
    return create(proposal.submitterBankId(), proposal.id(), proposal.group());
  }

  public static GroupView create(int submitterBankId, UUID id, Group group) {
    return new GroupView(
        id,
        submitterBankId,
        Instant.ofEpochMilli(group.expiryMillis()).toString(),
        group.createSignedMessage(submitterBankId, id),
        group.legs().stream().map(Leg::create).toList(),
        group.coSignatures().stream()
            .map(signer -> new Signer(signer.bankId(), signer.key()))
            .toList());
  }

  public String formatText() {
    Table table = new Table("LEG", "FROM", "TO", "AMOUNT", "CURRENCY", "REFERENCE");
    for (int index = 0; index < legs.size(); index++) {
      Leg leg = legs.get(index);
      table.addRow(
          index, leg.payerAccount, leg.payeeAccount, leg.amount, leg.currency, leg.reference);
    }
    return "Group %s of bank %d, expires at %s, signed for banks %s\n%s"
        .formatted(
            groupId,
            submitterBankId,
            expiresAt,
            signers.stream().map(Signer::bankId).toList(),
            table.toString().stripTrailing());
  }
}
