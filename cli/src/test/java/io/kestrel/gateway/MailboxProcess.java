package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A {@code kestrel mailbox} of a {@link BankNetwork}, which can be killed and started again. */
final class MailboxProcess implements AutoCloseable {
  private final PortReservations ports = new PortReservations();
  private final List<String> command;
  private final Path logFile;
  private final String address;
  private final String metricsAddress;
  private Process process;

  MailboxProcess(BankNetwork network, String region, String... options) throws IOException {
    Path profileFile =
        network.writeProfile(
            "mailbox-" + region, region, network.getPlan().getKeys().getMailboxKey(region), "");
    address = ports.reserveAddress();
    metricsAddress = ports.reserveAddress();
    logFile = Path.of(profileFile + ".log");
    command =
        new ArrayList<>(
            KestrelProcess.createCommand(
                "mailbox",
                "--profile",
                profileFile,
                "--listen",
                address,
                "--metrics-listen",
                metricsAddress));
    command.addAll(List.of(options));
    startProcess();
  }

  String getAddress() {
    return address;
  }

  void startProcess() throws IOException {
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
  }

  void waitUntilReady() throws IOException, InterruptedException {
    boolean isReady =
        Polling.waitUntil(
            () -> !process.isAlive() || readMetrics().contains("kestrel_mailbox_ready 1"),
            Duration.ofMinutes(2));
    assertThat(isReady && process.isAlive()).as(Files.readString(logFile)).isTrue();
  }

  /** Returns "" while the process does not listen. */
  String readMetrics() {
    try (InputStream input =
        URI.create("http://" + metricsAddress + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException _) {
      return "";
    }
  }

  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    killProcess();
    ports.close();
  }
}
