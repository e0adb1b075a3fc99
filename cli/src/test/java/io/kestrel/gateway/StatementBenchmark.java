package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.PaymentHistory;
import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.DayStatement;
import io.kestrel.client.Feed;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.receipt.ClosedDay;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Times past balances, statements and feeds through the SDK, the gateway and the CLI, on four
 * replica processes with a {@link PaymentHistory}. Arguments: an empty directory, the number of
 * transfers, the path of {@code bin/kestrel}, and the accounts to read.
 */
final class StatementBenchmark {
  private static final LocalDate DATE = LocalDate.of(2024, 2, 29);
  private static final int RUN_COUNT = 3;
  private static final int MAX_READ_ENTRY_COUNT = 500_000;

  private final String launcher;
  private final Path profileFile;
  private final BankClient bank;
  private final GatewayProcess gateway;
  private final long accountId;

  private StatementBenchmark(
      String launcher, Path profileFile, BankClient bank, GatewayProcess gateway, long accountId) {
    this.launcher = launcher;
    this.profileFile = profileFile;
    this.bank = bank;
    this.gateway = gateway;
    this.accountId = accountId;
  }

  static void main(String[] arguments) throws Exception {
    PaymentHistory history = new PaymentHistory(Long.parseLong(arguments[1]), DATE);
    try (BankNetwork network =
        new BankNetwork(
            Path.of(arguments[0]), Collections.nCopies(4, BankNetwork.FIRST_REGION), history)) {
      for (long accountId : Stream.of(arguments).skip(3).map(Long::valueOf).toList()) {
        Path profileFile = network.getProfileFile((int) (accountId / 100));
        ClientProfile profile = ClientProfile.read(profileFile);
        try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT);
            GatewayProcess gateway = new GatewayProcess(profileFile)) {
          BankClient bank =
              connection
                  .openBank(profile.bankId(), 0, profile.readSigner())
                  .withTimeout(Duration.ofMinutes(2));
          new StatementBenchmark(arguments[2], profileFile, bank, gateway, accountId)
              .measureAccount();
        }
      }
    }
  }

  private void measureAccount() throws Exception {
    ClosedDay day = bank.getClosedDay(DATE).join().value();
    printLatency(
        "wait for the index",
        () -> bank.getStatement(accountId, day.endPosition() * 99 / 100, 0).join());
    for (int run = 1; run <= RUN_COUNT; run++) {
      long position = day.endPosition() * run / 17;
      printLatency("SDK balance", () -> bank.getStatement(accountId, position, 0).join());
      printLatency(
          "gateway balance",
          () -> getJson("/v1/accounts/%d/balance?before=%d".formatted(accountId, 2 * position)));
      printLatency(
          "CLI balance",
          () -> runCommand("account", "balance", accountId, "--before", 3 * position));
      printRate("SDK day statement", this::readDay);
      printRate(
          "SDK backward statement",
          () ->
              bank.getStatement(accountId, day.firstPosition(), AccountStatement.MAX_ENTRY_COUNT)
                  .join()
                  .value()
                  .entries()
                  .size());
      printRate("SDK feed", () -> readFeed(day));
      printRate(
          "gateway day statement",
          () -> readPages("/v1/accounts/%d/statement?date=%s&".formatted(accountId, DATE), day));
      printRate("gateway feed", () -> readPages("/v1/feed?", day));
      printRate(
          "CLI day statement", () -> runCommand("account", "statement", accountId, "--date", DATE));
      printRate("CLI feed", () -> runCommand("feed", "--from", day.firstPosition()));
    }
  }

  private int readDay() {
    DayStatement page =
        bank.getDayStatement(accountId, DATE, 0, AccountStatement.MAX_ENTRY_COUNT).join().value();
    int entryCount = page.entries().size();
    while (page.hasLaterEntries() && entryCount < MAX_READ_ENTRY_COUNT) {
      page =
          bank.getDayStatement(
                  accountId, DATE, page.nextPosition(), AccountStatement.MAX_ENTRY_COUNT)
              .join()
              .value();
      entryCount += page.entries().size();
    }
    return entryCount;
  }

  private int readFeed(ClosedDay day) {
    try (Feed feed = bank.openFeed(day.firstPosition())) {
      int entryCount = 0;
      int pageSize;
      do {
        pageSize = feed.readAvailable().join().value().size();
        entryCount += pageSize;
      } while (pageSize > 0 && entryCount < MAX_READ_ENTRY_COUNT);
      return entryCount;
    }
  }

  private int readPages(String pathPrefix, ClosedDay day) throws IOException {
    long position = day.firstPosition();
    int entryCount = 0;
    int pageSize;
    do {
      JsonNode page = getJson(pathPrefix + "count=4096&from=" + position);
      pageSize = page.path("entries").size();
      entryCount += pageSize;
      position = page.path("next_position").longValue();
    } while (pageSize > 0 && entryCount < MAX_READ_ENTRY_COUNT);
    return entryCount;
  }

  private JsonNode getJson(String path) throws IOException {
    GatewayProcess.Reply reply = gateway.sendGet(path);
    assertThat(reply.status()).as(reply::text).isEqualTo(200);
    return reply.getJson();
  }

  /** Returns the number of printed entries. */
  private int runCommand(Object... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(launcher));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    command.addAll(List.of("--json", "--profile", profileFile.toString()));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    int entryCount = 0;
    String line;
    while (entryCount < MAX_READ_ENTRY_COUNT && (line = process.inputReader().readLine()) != null) {
      entryCount += line.split("transfer_id", -1).length - 1;
    }
    if (entryCount < MAX_READ_ENTRY_COUNT) {
      assertThat(process.waitFor()).isZero();
    }
    process.destroyForcibly();
    return entryCount;
  }

  private void printLatency(String name, Callable<?> read) throws Exception {
    long startNanos = System.nanoTime();
    read.call();
    System.out.printf(
        "account %d, %s: %.1f ms%n", accountId, name, (System.nanoTime() - startNanos) / 1e6);
  }

  private void printRate(String name, Callable<Integer> read) throws Exception {
    long startNanos = System.nanoTime();
    int entryCount = read.call();
    System.out.printf(
        "account %d, %s of %d entries: %.0f entries/s%n",
        accountId, name, entryCount, entryCount * 1e9 / (System.nanoTime() - startNanos));
  }
}
