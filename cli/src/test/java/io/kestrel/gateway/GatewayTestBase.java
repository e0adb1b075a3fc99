package io.kestrel.gateway;

import io.kestrel.cli.BankNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A network of real processes and bank 1's gateway, which the tests of a class share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class GatewayTestBase {
  private final List<String> bankHomes;
  Path directory;
  BankNetwork network;
  GatewayProcess gateway;

  GatewayTestBase(List<String> bankHomes) {
    this.bankHomes = bankHomes;
  }

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws IOException, InterruptedException {
    directory = temporaryDirectory;
    network = new BankNetwork(directory, bankHomes);
    gateway = new GatewayProcess(network.getProfileFile(1));
    gateway.waitUntilReady();
  }

  @AfterAll
  void stopNetwork() {
    gateway.close();
    network.close();
  }
}
