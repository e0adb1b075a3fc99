package io.kestrel.paymentfiles.iso20022;

import io.kestrel.command.FieldParser;
import io.kestrel.protocol.directory.AgentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Route} of a transaction. The ledger settles one step of a payment's chain: from
 * the instructing agent to the instructed agent. Errors are IllegalArgumentExceptions.
 *
 * @param currency that of the settled amount
 */
public record RouteParser(MessageElement header, MessageElement transaction, String currency) {
  private static final List<String> INTERMEDIARY_NAMES =
      List.of("IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3");

  /**
   * Reads a pacs.008 or a pacs.009. Only the latter can lack the parties' agents, and then its
   * parties are banks.
   */
  public Route parseTransferRoute() {
    String creditorName = transaction.findElement("CdtrAgt") == null ? "Cdtr" : "CdtrAgt";
    return parseSettlementRoute(
        transaction, transaction.findElement("DbtrAgt") == null ? "Dbtr" : "DbtrAgt", creditorName);
  }

  /**
   * Returns the intermediaries after {@code payee}, and the agents' accounts outside the ledger.
   * Routing ignores them, but they tell the payee where to forward the money.
   */
  public List<MessageElement> listOnwardElements(Route.Side payee) {
    List<AgentId> payeeIds = payee.hasAgent() ? payee.agents().getFirst().ids() : List.of();
    List<MessageElement> elements = new ArrayList<>();
    for (String name : INTERMEDIARY_NAMES) {
      MessageElement agent = transaction.findElement(name);
      if (agent != null
          && !name.equals(payee.getAgentElement())
          && Collections.disjoint(parseAgent(agent).ids(), payeeIds)) {
        elements.add(agent);
      }
      Stream.ofNullable(transaction.findElement(name + "Acct")).forEach(elements::add);
    }
    Stream.ofNullable(transaction.findElement("CdtrAgtAcct")).forEach(elements::add);
    if (payee.hasAccount()) {
      // Only the first account can be the payee's in the ledger.
      elements.stream()
          .filter(element -> element.getName().endsWith("Acct"))
          .findFirst()
          .ifPresent(elements::remove);
    }
    return elements;
  }

  /** Reads a pacs.004, and returns the route of its original payment. */
  public Route parseReturnRoute() {
    Route route = parseSettlementRoute(transaction.findElement("RtrChain"), "DbtrAgt", "CdtrAgt");
    return new Route(
        route.payee().hasAgent() || route.payee().hasAccount()
            ? route.payee()
            : parseReplyRoute().payer(),
        route.payer());
  }

  /** Reads a pacs.002 or a pacs.028, and returns the route of a payment to the sender. */
  public Route parseReplyRoute() {
    MessageElement payerAgent = findSettlingAgent("InstdAgt");
    return new Route(
        createSide(
            payerAgent == null ? transaction.findElement("OrgnlTxRef", "DbtrAgt") : payerAgent),
        createSide(findSettlingAgent("InstgAgt")));
  }

  private Route parseSettlementRoute(
      @Nullable MessageElement chain, String debtorName, String creditorName) {
    String payeeName =
        INTERMEDIARY_NAMES.stream()
            .filter(
                name ->
                    chain != null
                        && (chain.findElement(name) != null
                            || chain.findElement(name + "Acct") != null))
            .findFirst()
            .orElse(creditorName);
    if (chain != null
        && !payeeName.equals(creditorName)
        && StringUtils.isNumeric(chain.getText(creditorName + "Acct", "Id", "Othr", "Id"))) {
      throw new IllegalArgumentException(
          "%s has %s and a ledger account in %sAcct, expected only one of them, since the ledger credits one bank"
              .formatted(chain.getName(), payeeName, creditorName));
    }
    Route.Side payer = parseSide("InstgAgt", chain, debtorName);
    Route.Side payee = parseSide("InstdAgt", chain, payeeName);
    if (header.getText("SttlmInf", "SttlmMtd").equals("INDA")
        && findSettlingAgent("InstdAgt") != null
        && !payee.hasAccount()) {
      throw FieldParser.createError(
          "SttlmInf/SttlmMtd",
          "INDA",
          "CLRG, since InstdAgt would also settle the payment in its own books");
    }
    MessageElement settlementAccount = header.findElement("SttlmInf", "SttlmAcct");
    if (settlementAccount == null) {
      return new Route(payer, payee);
    }
    long account = parseAccount(settlementAccount);
    if (payer.selectAccount(account) != account) {
      throw FieldParser.createError(
          "SttlmInf/SttlmAcct/Id/Othr/Id",
          Long.toString(account),
          "the account that the ledger debits, %sAcct=%d"
              .formatted(debtorName, payer.statedAccount()));
    }
    return new Route(new Route.Side(payer.agents(), account), payee);
  }

  private Route.Side parseSide(
      String settlingName, @Nullable MessageElement chain, String holderName) {
    MessageElement settlingAgent = findSettlingAgent(settlingName);
    MessageElement holder = chain == null ? null : chain.findElement(holderName);
    MessageElement account = chain == null ? null : chain.findElement(holderName + "Acct");
    if (chain != null && chain.findElement(holderName + "AgtAcct") != null) {
      throw FieldParser.createError(
          holderName + "Agt", "", "the holder of " + holderName + "AgtAcct");
    }
    if (account == null || isCorrespondentAccount(account, holder, settlingAgent)) {
      return createSide(settlingAgent == null ? holder : settlingAgent);
    }
    return new Route.Side(
        Stream.concat(Stream.ofNullable(settlingAgent), Stream.ofNullable(holder))
            .map(this::parseAgent)
            .toList(),
        parseAccount(account));
  }

  /**
   * Returns whether {@code account} is in the books of another bank. Plain digits always mean a
   * ledger account.
   */
  private boolean isCorrespondentAccount(
      MessageElement account,
      @Nullable MessageElement holder,
      @Nullable MessageElement settlingAgent) {
    return holder != null
        && settlingAgent != null
        && !StringUtils.isNumeric(account.getText("Id", "Othr", "Id"))
        && Collections.disjoint(parseAgent(holder).ids(), parseAgent(settlingAgent).ids());
  }

  private @Nullable MessageElement findSettlingAgent(String name) {
    MessageElement own = transaction.findElement(name);
    MessageElement common = header.findElement(name);
    if (own != null && common != null && !parseAgent(own).equals(parseAgent(common))) {
      throw new IllegalArgumentException(
          "the transaction has %s and GrpHdr has %s, expected one agent"
              .formatted(parseAgent(own), parseAgent(common)));
    }
    return own == null ? common : own;
  }

  Route.Side createSide(@Nullable MessageElement agent) {
    return new Route.Side(
        agent == null ? List.of() : List.of(parseAgent(agent)), Route.Side.NO_ACCOUNT);
  }

  /** A member ID without a clearing system belongs to that of the settlement. */
  private Route.Agent parseAgent(MessageElement agent) {
    List<AgentId> ids = new ArrayList<>(2);
    String bic = agent.getText("FinInstnId", "BICFI");
    if (!bic.isEmpty()) {
      ids.add(AgentId.parse(bic));
    }
    MessageElement member = agent.findElement("FinInstnId", "ClrSysMmbId");
    if (member != null) {
      String system = member.getText("ClrSysId", "Cd") + member.getText("ClrSysId", "Prtry");
      if (system.isEmpty()) {
        system =
            header.getText("SttlmInf", "ClrSys", "Cd")
                + header.getText("SttlmInf", "ClrSys", "Prtry");
      }
      try {
        ids.add(AgentId.parse(system + ":" + member.getText("MmbId")));
      } catch (IllegalArgumentException _) {
        // No directory lists such an identifier.
      }
    }
    return new Route.Agent(agent.getName(), ids);
  }

  private long parseAccount(MessageElement account) {
    String accountCurrency = account.getText("Ccy");
    if (!accountCurrency.isEmpty() && !accountCurrency.equals(currency)) {
      throw FieldParser.createError(
          account.getName() + "/Ccy",
          accountCurrency,
          "the currency of the settled amount, %s, since the ledger does not convert"
              .formatted(currency));
    }
    return FieldParser.parseAccount(
        account.getName() + "/Id/Othr/Id", account.getText("Id", "Othr", "Id"));
  }
}
