package io.kestrel.protocol.directory;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.Names;
import java.util.List;
import java.util.OptionalLong;

/** What every bank can read about one bank. It has at most one account per currency. */
public record DirectoryEntry(
    int bankId, String name, List<AgentId> agents, List<SettlementAccount> accounts)
    implements Encodable {
  public static final int MAX_AGENT_COUNT = 256;
  public static final int MAX_ACCOUNT_COUNT = 256;

  /** The account that a message uses if it names only the bank. */
  public record SettlementAccount(String currency, long account) implements Encodable {
    static SettlementAccount decode(ByteReader reader) {
      return new SettlementAccount(
          reader.readString(Names.MAX_NAME_BYTES), reader.readNonNegativeLong("account"));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeString(currency).writeLong(account);
    }
  }

  public DirectoryEntry {
    agents = List.copyOf(agents);
    accounts = List.copyOf(accounts);
  }

  public static DirectoryEntry decode(ByteReader reader) {
    return new DirectoryEntry(
        reader.readNonNegativeInt("bankId"),
        reader.readString(Names.MAX_NAME_BYTES),
        reader.readList(MAX_AGENT_COUNT, AgentId::decode),
        reader.readList(MAX_ACCOUNT_COUNT, SettlementAccount::decode));
  }

  public OptionalLong findAccount(String currency) {
    return accounts.stream()
        .filter(listed -> listed.currency().equals(currency))
        .mapToLong(SettlementAccount::account)
        .findAny();
  }

  /** Returns the number of agents and accounts. */
  public int countItems() {
    return agents.size() + accounts.size();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(bankId).writeString(name).writeList(agents).writeList(accounts);
  }
}
