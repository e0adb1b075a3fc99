package io.kestrel.command.view;

import io.kestrel.client.Directory;
import io.kestrel.client.Verified;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.DirectoryEntry;
import java.util.List;
import tools.jackson.databind.annotation.JsonSerialize;

/** The certified directory of banks as JSON shows it. */
public record DirectoryView(
    List<BankView> banks, long revision, long ledgerSize, boolean stale, long ageMs) {
  /** One listed bank. */
  public record BankView(
      int bankId, String name, List<String> agents, List<AccountView> accounts) {}

  /** One settlement account. */
  public record AccountView(
      String currency, @JsonSerialize(using = AccountNumberSerializer.class) long account) {}

  public static DirectoryView create(Verified<Directory> answer) {
    return new DirectoryView(
        answer.value().listEntries().stream().map(DirectoryView::createBank).toList(),
        answer.value().getRevision(),
        answer.checkpoint().size(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }

  private static BankView createBank(DirectoryEntry entry) {
    return new BankView(
        entry.bankId(),
        entry.name(),
        entry.agents().stream().map(AgentId::text).toList(),
        entry.accounts().stream()
            .map(listed -> new AccountView(listed.currency(), listed.account()))
            .toList());
  }
}
