package io.kestrel.tools.local;

import static io.kestrel.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevCommandTest {
  @TempDir private Path directory;
  private final List<DatagramSocket> portLocks = new ArrayList<>();

  @AfterEach
  void stopSandbox() {
    runCommand("dev", "down", "--directory", directory);
    portLocks.forEach(DatagramSocket::close);
  }

  @Test
  void restartsTheSameNetworkWithItsData() throws IOException {
    Path payer = directory.resolve("clients/bank-1.toml");
    Path payee = directory.resolve("clients/bank-2.toml");
    runSuccessfully("dev", "up", "--directory", directory, "--replicas", "lagos=4");
    lockPorts();
    runSuccessfully(
        "transfer",
        "submit",
        "--profile",
        payer,
        "--from",
        1,
        "--to",
        3,
        "--amount",
        "12.50",
        "--currency",
        "EUR");
    runSuccessfully("dev", "up", "--directory", directory);

    assertThat(runSuccessfully("dev", "down", "--directory", directory))
        .contains("Stopped 4 replicas");
    assertThat(runSuccessfully("dev", "down", "--directory", directory))
        .contains("Stopped 0 replicas");
    assertThat(
            runCommand("dev", "up", "--directory", directory, "--replicas", "lagos=5").exitCode())
        .isEqualTo(2);

    runSuccessfully("dev", "up", "--directory", directory);
    assertThat(runSuccessfully("account", "balance", 3, "--profile", payee))
        .contains("1000012.50 EUR");
  }

  @Test
  void failsIfARestartedReplicaCannotListenAlthoughItsRegionCommits() throws IOException {
    runSuccessfully("dev", "up", "--directory", directory, "--replicas", "lagos=4");
    lockPorts();
    runSuccessfully("dev", "down", "--directory", directory, "--replica", "lagos-1");
    DatagramSocket lock = portLocks.getFirst();

    try (var _ = new ServerSocket(lock.getLocalPort() - 1, 1, lock.getLocalAddress())) {
      CommandResult result = runCommand("dev", "up", "--directory", directory);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains("lagos-1 stopped");
    }
  }

  @Test
  void keepsItsPortsReservedWhileTheReplicasStart() {
    List<Throwable> lockFailures = new ArrayList<>();
    PrintWriter progress =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void println(String line) {
            if (line.startsWith("Starting the replicas")) {
              lockFailures.add(catchThrowable(DevCommandTest.this::lockPorts));
            }
          }
        };
    String[] arguments = {"dev", "up", "--directory=" + directory, "--replicas=lagos=4"};

    assertThat(
            Main.createCommandLine(arguments).setOut(progress).setErr(progress).execute(arguments))
        .isZero();

    assertThat(lockFailures).singleElement().isInstanceOf(BindException.class);
  }

  @Test
  void leavesADirectoryWithOtherFilesAlone() throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "text");

    assertThat(runCommand("dev", "up", "--directory", directory).exitCode()).isEqualTo(2);
    assertThat(runCommand("dev", "down", "--directory", directory).exitCode()).isEqualTo(2);
    assertThat(directory.toFile().listFiles()).containsExactly(file.toFile());
  }

  @Test
  void rejectsARegionWithTooFewReplicas() {
    CommandResult result =
        runCommand("dev", "up", "--directory", directory, "--replicas", "lagos=3");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("lagos=3, expected an integer from 4");
  }

  /** Holds the locks of PortReservations, so that no other test takes a stopped replica's port. */
  private void lockPorts() throws IOException {
    Matcher address =
        Pattern.compile("(?:peer|api)_address = .127.0.0.1:(\\d+)")
            .matcher(Files.readString(directory.resolve("genesis.toml")));
    while (address.find()) {
      portLocks.add(
          new DatagramSocket(
              Integer.parseInt(address.group(1)) + 1, InetAddress.ofLiteral("127.0.0.1")));
    }
    assertThat(portLocks).hasSize(8);
  }

  private static String runSuccessfully(Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }
}
