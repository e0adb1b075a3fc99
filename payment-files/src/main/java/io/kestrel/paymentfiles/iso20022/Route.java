package io.kestrel.paymentfiles.iso20022;

import io.kestrel.client.Directory;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.DirectoryEntry;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The banks and the ledger accounts that a transaction states. Only the directory can resolve them.
 */
public record Route(Side payer, Side payee) implements Encodable {
  private static final int MAX_AGENT_COUNT = 4;
  private static final int MAX_NAME_BYTES = 16;

  /**
   * An agent's element, such as {@code InstdAgt}, with those of its identifiers that a directory
   * can list.
   */
  public record Agent(String element, List<AgentId> ids) implements Encodable {
    static Agent decode(ByteReader reader) {
      return new Agent(
          reader.readString(MAX_NAME_BYTES), reader.readList(MAX_AGENT_COUNT, AgentId::decode));
    }

    @Nullable DirectoryEntry findBank(Directory directory) {
      DirectoryEntry bank = null;
      for (AgentId id : ids) {
        DirectoryEntry listed = directory.findEntry(id).orElse(bank);
        if (bank != null && listed != null && listed.bankId() != bank.bankId()) {
          throw new RefusalException(
              "RC01",
              "%s names bank %d and bank %d, expected one bank"
                  .formatted(this, bank.bankId(), listed.bankId()));
        }
        bank = listed;
      }
      return bank;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeString(element).writeList(ids);
    }

    @Override
    public String toString() {
      return element + "=" + ids;
    }
  }

  /**
   * One party of the settlement.
   *
   * @param agents the settling agent, and then the holder of a stated account, if that is another
   *     element
   * @param statedAccount a ledger account, or {@link #NO_ACCOUNT}
   */
  public record Side(List<Agent> agents, long statedAccount) implements Encodable {
    static final long NO_ACCOUNT = -1;

    static Side decode(ByteReader reader) {
      return new Side(reader.readList(MAX_AGENT_COUNT, Agent::decode), reader.readLong());
    }

    public boolean hasAccount() {
      return statedAccount != NO_ACCOUNT;
    }

    public boolean hasAgent() {
      return !agents.isEmpty();
    }

    /** Returns the stated account, or else {@code defaultAccount}. */
    public long selectAccount(long defaultAccount) {
      return hasAccount() ? statedAccount : defaultAccount;
    }

    /**
     * Returns the bank for which {@code directory} lists an agent or the account, or null.
     *
     * @throws RefusalException if they belong to different banks
     */
    public @Nullable DirectoryEntry findBank(Directory directory) {
      DirectoryEntry bank = directory.findEntryByAccount(statedAccount).orElse(null);
      for (Agent agent : agents) {
        DirectoryEntry listed = agent.findBank(directory);
        if (listed != null) {
          if (bank != null && listed.bankId() != bank.bankId()) {
            throw createDisagreement(
                "%s is bank %d, and the account is stated for bank %d"
                    .formatted(agent.element(), listed.bankId(), bank.bankId()));
          }
          bank = listed;
        }
      }
      return bank;
    }

    /** Throws {@link RefusalException} if this side names another bank than {@code bankId}. */
    public void requireBank(Directory directory, int bankId) {
      DirectoryEntry bank = findBank(directory);
      if (bank != null && bank.bankId() != bankId) {
        throw new RefusalException(
            "RC01", "%s is bank %d, expected bank %d".formatted(this, bank.bankId(), bankId));
      }
    }

    /** Returns whether {@link #requireBank} passes. */
    public boolean mayBeBank(Directory directory, int bankId) {
      try {
        requireBank(directory, bankId);
        return true;
      } catch (RefusalException _) {
        return false;
      }
    }

    /** Returns the refusal for a side that the directory does not list. */
    public RefusalException createUnlistedRefusal(TransactionStatus.State state) {
      return new RefusalException(
          state,
          "RC01",
          (hasAgent() ? this + " is not in the directory" : "InstdAgt is missing")
              + ", expected a BIC or a clearing member ID of 'kestrel directory list'");
    }

    /** Returns whether a new listing could change how {@code directory} resolves this side. */
    public boolean hasUnlistedAgent(Directory directory) {
      return agents.stream()
          .flatMap(agent -> agent.ids.stream())
          .anyMatch(id -> !directory.isListed(id));
    }

    /** Returns the identifiers of the agent that names the bank, separated by commas. */
    public String formatAgentIds() {
      return agents.stream()
          .limit(1)
          .flatMap(agent -> agent.ids.stream())
          .map(AgentId::text)
          .collect(Collectors.joining(","));
    }

    /** Returns the name of the element that names the bank, or an empty string. */
    public String getAgentElement() {
      return hasAgent() ? agents.getFirst().element : "";
    }

    /** The holder of an account does not stand in for the settling agent. */
    private boolean hasListedAgent(Directory directory) {
      return hasAgent() && agents.getFirst().findBank(directory) != null;
    }

    private long resolveAccount(Directory directory, String currency) {
      if (hasAccount()) {
        return statedAccount;
      }
      DirectoryEntry bank = findBank(directory);
      if (bank == null) {
        throw createUnlistedRefusal(TransactionStatus.State.REFUSED);
      }
      return bank.findAccount(currency)
          .orElseThrow(
              () ->
                  new RefusalException(
                      "AM03",
                      "%s is bank %d, which has no settlement account for currency=%s"
                          .formatted(this, bank.bankId(), currency)));
    }

    private RefusalException createDisagreement(String reason) {
      return new RefusalException(
          "RC01", "the agent and the account disagree in " + this + ": " + reason);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(agents).writeLong(statedAccount);
    }

    @Override
    public String toString() {
      return agents.stream().map(Agent::toString).collect(Collectors.joining(" "))
          + (hasAccount() ? " account=" + statedAccount : "");
    }
  }

  public static Route decode(ByteReader reader) {
    return new Route(Side.decode(reader), Side.decode(reader));
  }

  public boolean hasBothAccounts() {
    return payer.hasAccount() && payee.hasAccount();
  }

  /**
   * Returns the account to debit, or throws {@link RefusalException}. The ledger checks that {@code
   * ownBankId} owns it.
   */
  public long resolvePayerAccount(Directory directory, int ownBankId, String currency) {
    payer.requireBank(directory, ownBankId);
    return payer.resolveAccount(directory, currency);
  }

  /**
   * Returns the account to credit, or throws {@link RefusalException}. Only the directory shows who
   * owns another bank's account.
   */
  public long resolvePayeeAccount(Directory directory, String currency) {
    DirectoryEntry bank = payee.findBank(directory);
    if (bank != null && payee.hasAccount()) {
      if (directory.findEntryByAccount(payee.statedAccount).isEmpty()) {
        throw payee.createDisagreement(
            "the account is no settlement account of bank " + bank.bankId());
      }
      if (!bank.agents().isEmpty() && !payee.hasListedAgent(directory)) {
        throw payee.createDisagreement(
            "the account belongs to bank %d, which is listed as %s"
                .formatted(bank.bankId(), bank.agents().getFirst()));
      }
    }
    return payee.resolveAccount(directory, currency);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(payer).write(payee);
  }
}
