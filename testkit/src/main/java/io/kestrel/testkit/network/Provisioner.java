package io.kestrel.testkit.network;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.traffic.BankDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Brings a population's banks, accounts and money into a new network. It can be run again. */
public final class Provisioner {
  private static final int FUNDING_WINDOW_SIZE = 8192;
  private static final int MAX_FUNDING_ATTEMPTS = 60;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final BankDirectory banks;
  private final List<SignedCommand> commands;

  /** Signs the registry's commands, which must be the first of the network's scope. */
  public Provisioner(BankDirectory banks, SeededNetwork keys, CommandSigner signer) {
    this(banks, keys, signer, List.of());
  }

  /** Does the same, with {@code furtherOperations} after the banks' admission. */
  public Provisioner(
      BankDirectory banks,
      SeededNetwork keys,
      CommandSigner signer,
      List<Operation> furtherOperations) {
    this.banks = banks;
    List<Operation> operations = new ArrayList<>();
    operations.add(
        new RegistryOperation.AddAuditor(Ed25519.INSTANCE.derivePublicKey(keys.getAuditorKey())));
    List<String> currencies = banks.getPopulation().currencies();
    for (int bankId = 1; bankId <= banks.getIssuerBankId(); bankId++) {
      operations.add(
          new RegistryOperation.AdmitBank(
              bankId,
              banks.getBankName(bankId),
              banks.getHomeRegionIndex(bankId),
              Ed25519.INSTANCE.derivePublicKey(keys.getBankKey(bankId))));
      for (int currencyIndex = 0; currencyIndex < currencies.size(); currencyIndex++) {
        long firstAccount = banks.getAccountId(bankId, currencyIndex, 0);
        operations.add(
            new RegistryOperation.OpenAccounts(
                bankId,
                firstAccount,
                banks.getPopulation().accountsPerBank(),
                currencies.get(currencyIndex),
                banks.getCreditLimit(firstAccount)));
      }
    }
    operations.addAll(furtherOperations);
    commands = signer.signCommands(Scope.NETWORK, operations);
  }

  public List<SignedCommand> getCommands() {
    return commands;
  }

  /** Registers the banks, funds every account, and waits until all {@code regions} hold that. */
  public void provisionAllAccounts(ClientPool clients, List<String> regions)
      throws InterruptedException {
    long[] accountIds = LongStream.rangeClosed(1, banks.getCustomerAccountCount()).toArray();
    long setupSize = provisionNetwork(clients, regions.getFirst(), accountIds);
    for (String region : regions) {
      clients.awaitLedgerSize(region, setupSize);
    }
  }

  /**
   * Registers the banks and funds {@code accountIds}, through the issuer's {@code region}. Returns
   * the size of the ledger up to the last of these entries.
   */
  public long provisionNetwork(ClientPool clients, String region, long[] accountIds)
      throws InterruptedException {
    long lastPosition = -1;
    for (SignedCommand command : commands) {
      lastPosition = clients.executeCommand(command, region).getPosition();
    }
    BankClient issuer = clients.openBank(region, banks.getIssuerBankId());
    for (int start = 0; start < accountIds.length; start += FUNDING_WINDOW_SIZE) {
      long[] window =
          Arrays.copyOfRange(
              accountIds, start, Math.min(accountIds.length, start + FUNDING_WINDOW_SIZE));
      lastPosition = Math.max(lastPosition, fundAccounts(issuer, window));
    }
    return lastPosition + 1;
  }

  /** Returns the highest position. A transfer without a receipt is sent again with its ID. */
  private long fundAccounts(BankClient issuer, long[] accountIds) throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      List<CompletableFuture<Outcome>> submissions =
          LongStream.of(accountIds)
              .mapToObj(account -> issuer.submit(banks.createFundingTransfer(account).toTransfer()))
              .toList();
      long lastPosition = -1;
      Outcome failure = null;
      for (CompletableFuture<Outcome> submission : submissions) {
        Outcome outcome = submission.join();
        if (outcome instanceof Outcome.Saved(var receipt) && receipt.getResult() == ResultCode.OK) {
          lastPosition = Math.max(lastPosition, receipt.getPosition());
        } else {
          failure = outcome;
        }
      }
      if (failure == null) {
        return lastPosition;
      }
      if (attempt == MAX_FUNDING_ATTEMPTS) {
        throw new RunFailure("a funding transfer ended as " + failure + ", expected saved and ok");
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}
