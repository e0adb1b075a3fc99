package io.kestrel.client;

import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.DirectoryEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The identifiers and settlement accounts that the operators have given to banks. Immutable. */
public final class Directory {
  public static final Directory EMPTY = new Directory(0, List.of());

  private final long revision;
  private final List<DirectoryEntry> entries;
  private final Map<AgentId, DirectoryEntry> entriesByAgent = new HashMap<>();
  private final Map<Long, DirectoryEntry> entriesByAccount = new HashMap<>();

  public Directory(long revision, List<DirectoryEntry> entries) {
    this.revision = revision;
    this.entries = List.copyOf(entries);
    for (DirectoryEntry entry : entries) {
      entry.agents().forEach(agent -> entriesByAgent.put(agent, entry));
      entry.accounts().forEach(listed -> entriesByAccount.put(listed.account(), entry));
    }
  }

  /** Returns the ledger's size after the directory's last change, or 0. */
  public long getRevision() {
    return revision;
  }

  /** Returns the listed banks, in ascending order of ID. */
  public List<DirectoryEntry> listEntries() {
    return entries;
  }

  /** Returns the bank of {@code agent}. A branch that is not listed belongs to its head office. */
  public Optional<DirectoryEntry> findEntry(AgentId agent) {
    return Optional.ofNullable(entriesByAgent.get(agent))
        .or(() -> Optional.ofNullable(entriesByAgent.get(agent.getHeadOffice())));
  }

  /** Returns whether {@code agent} itself is listed, and not only its head office. */
  public boolean isListed(AgentId agent) {
    return entriesByAgent.containsKey(agent);
  }

  /** Returns the bank that has {@code account} as a settlement account. */
  public Optional<DirectoryEntry> findEntryByAccount(long account) {
    return Optional.ofNullable(entriesByAccount.get(account));
  }
}
