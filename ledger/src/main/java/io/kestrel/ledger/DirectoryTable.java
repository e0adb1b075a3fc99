package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.entry.ResultCode;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The directory's entries, with an index of their agents. */
final class DirectoryTable {
  /** Of agents and accounts together. */
  static final int MAX_ITEM_COUNT = 65_536;

  /** The immutable content of a table. */
  record Image(long revision, List<DirectoryEntry> entries) implements Encodable {
    static final Image EMPTY = new Image(0, List.of());

    static Image decode(ByteReader reader) {
      return new Image(
          reader.readNonNegativeLong("revision"),
          reader.readList(MAX_ITEM_COUNT, DirectoryEntry::decode));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(revision).writeList(entries);
    }
  }

  private final NavigableMap<Integer, DirectoryEntry> entriesByBankId = new TreeMap<>();
  private final Map<AgentId, Integer> bankIdsByAgent = new HashMap<>();
  private long revision;
  private int itemCount;

  /** The result of {@link #getItemCounts}, or null after a change. */
  private @Nullable Map<Integer, Integer> itemCountsByBankId;

  long getRevision() {
    return revision;
  }

  int getItemCount() {
    return itemCount;
  }

  int countItems(int bankId) {
    DirectoryEntry entry = entriesByBankId.get(bankId);
    return entry == null ? 0 : entry.countItems();
  }

  /** Returns {@link #countItems} by bank ID, as the same immutable map until an entry changes. */
  Map<Integer, Integer> getItemCounts() {
    if (itemCountsByBankId == null) {
      itemCountsByBankId =
          entriesByBankId.values().stream()
              .collect(
                  Collectors.toUnmodifiableMap(DirectoryEntry::bankId, DirectoryEntry::countItems));
    }
    return itemCountsByBankId;
  }

  Collection<DirectoryEntry> listEntries(int firstBankId) {
    return Collections.unmodifiableCollection(entriesByBankId.tailMap(firstBankId).values());
  }

  /** Applies the command at {@code position}. After a rejection, the caller restores an image. */
  void replaceEntry(DirectoryEntry entry, long position) {
    itemCountsByBankId = null;
    DirectoryEntry previous = entriesByBankId.remove(entry.bankId());
    if (previous != null) {
      previous.agents().forEach(bankIdsByAgent::remove);
      itemCount -= previous.countItems();
    }
    for (AgentId agent : entry.agents()) {
      Integer ownerId = bankIdsByAgent.get(agent);
      if (ownerId != null) {
        throw new CommandRejection(
            ResultCode.AGENT_IN_USE,
            "agent=%s belongs to bankId=%d; remove it there first",
            agent,
            ownerId);
      }
    }
    if (entry.countItems() > 0) {
      addEntry(entry);
    }
    CommandRejection.requireCapacity(
        "the directory's count of agents and accounts", itemCount, MAX_ITEM_COUNT);
    revision = position + 1;
  }

  Image capture() {
    return new Image(revision, List.copyOf(entriesByBankId.values()));
  }

  void restore(Image image) {
    itemCountsByBankId = null;
    entriesByBankId.clear();
    bankIdsByAgent.clear();
    itemCount = 0;
    image.entries().forEach(this::addEntry);
    revision = image.revision();
  }

  private void addEntry(DirectoryEntry entry) {
    entriesByBankId.put(entry.bankId(), entry);
    entry.agents().forEach(agent -> bankIdsByAgent.put(agent, entry.bankId()));
    itemCount += entry.countItems();
  }
}
