package io.kestrel.cli.operator;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The operators' commands for banks, keys, limits and accounts. */
class BankAdministrationTest extends OperatorTestBase {
  @Test
  void appliesLimitsSuspensionsAndRevocationsToTransfers() throws IOException {
    Path profile = admitBank("lagos");
    network.runApprovedCommand(
        "bank", "limit", 7, "--currency=EUR", "--per-transfer=5.00", "--per-day=unlimited");
    assertThat(submitTransfer(profile, "5.00")).contains("result ok");
    assertThat(submitTransfer(profile, "5.01")).contains("transfer_limit_exceeded");

    network.runApprovedCommand("bank", "credit-limit", 1, "--minor-units=600");
    assertThat(submitTransfer(profile, "1.01")).contains("insufficient_funds");

    network.runApprovedCommand("bank", "suspend", 7);
    assertThat(submitTransfer(profile, "1")).containsIgnoringCase("bank_suspended");
    network.runApprovedCommand("bank", "resume", 7);

    network.runApprovedCommand("bank", "add-key", 7, "--key", network.createKey("second"));
    network.runApprovedCommand("bank", "revoke-key", 7, "--key-id=0");
    Path secondProfile = network.writeProfile("second", "lagos", "bank_id = 7\nkey_id = 1");
    assertThat(submitTransfer(secondProfile, "1")).contains("result ok");
    assertThat(submitTransfer(profile, "1")).containsIgnoringCase("key_revoked");
  }

  @Test
  void rejectsUnknownCurrencyWithAnyLimit() throws IOException {
    admitBank("lagos");

    assertFailure(
        2,
        "currency=EUT",
        network.addProfile(
            "bank", "limit", 7, "--currency=EUT", "--per-transfer=0", "--per-day=unlimited"));
    assertFailure(
        2,
        "currency=EUT",
        network.addProfile("bank", "open-account", 7, "--account=3", "--currency=EUT"));
  }

  @Test
  void listsLargeAccountNumberAsString() throws IOException {
    admitBank("lagos");
    network.runApprovedCommand(
        "bank", "open-account", 7, "--account=9007199254740993", "--currency=EUR");

    assertThat(runCommand(network.addProfile("bank", "accounts", 7, "--json")))
        .contains("\"account\":1,", "\"account\":\"9007199254740993\"");
  }

  @Test
  void listsBanksKeysLimitsAndAccounts() throws IOException {
    admitBank("lagos");
    String key = network.createKey("second");
    network.runApprovedCommand("bank", "add-key", 7, "--key", key);
    network.runApprovedCommand("bank", "revoke-key", 7, "--key-id=0");
    network.runApprovedCommand("bank", "suspend", 7);
    network.runApprovedCommand(
        "bank", "limit", 7, "--currency=EUR", "--per-transfer=5", "--per-day=unlimited");
    network.admitBank(8, "large", "lagos", "--account=100", "--count=140000");
    network.runApprovedCommand("bank", "open-account", 7, "--account=3", "--currency=JPY");
    network.runApprovedCommand("bank", "credit-limit", 2, "--credit-limit=250");
    network.runApprovedCommand("bank", "credit-limit", 3, "--credit-limit=250");

    assertThat(runCommand(network.addProfile("bank", "list")).replaceAll(" +", " "))
        .contains(
            "7 bank lagos suspended",
            "8 large lagos active",
            "7 0 revoked",
            "7 1 valid " + key,
            "7 EUR 5.00 unlimited");
    assertThat(
            runCommand(network.addProfile("bank", "accounts", 7))
                .replaceAll(" +", " ")
                .lines()
                .skip(1))
        .containsExactly("1 7 EUR 100.00 open", "2 7 EUR 250.00 open", "3 7 JPY 250 open");
    assertThat(runCommand(network.addProfile("bank", "accounts")).lines().distinct().count())
        .isEqualTo(1 + 140_003);
    assertFailure(2, "bankId=9 is unknown", network.addProfile("bank", "accounts", 9));
    assertFailure(
        2,
        "at most 0 decimals",
        network.addProfile("bank", "credit-limit", 3, "--credit-limit=2.50"));
  }
}
