package io.kestrel.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The shipped units restart a service unless its exit code is 2. */
class ServiceStartTest extends OperatorTestBase {
  @Test
  void exitsWithOneWhileItsNameDoesNotResolveOrItsPortIsInUse() throws Exception {
    Path bankProfile = admitBank("lagos");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (String host : List.of("absent.test", "127.0.0.1")) {
        String address = host + ":" + socket.getLocalPort();
        String expectedText = host.equals("absent.test") ? "unknown host" : "cannot listen";
        Files.writeString(
            network.getGenesisFile().resolveSibling(BootstrapList.FILE_NAME),
            "lagos " + address + "\n");

        assertExitsWithOne(expectedText, "bootstrap", "--profile", bankProfile);
        assertExitsWithOne(expectedText, "gateway", "--profile", bankProfile, "--listen", address);
        assertExitsWithOne(
            expectedText,
            "dashboard",
            "--profile",
            network.getFile("operator.toml"),
            "--listen",
            address);
      }
    }
  }

  private void assertExitsWithOne(String expectedText, Object... arguments) throws Exception {
    Path hostsFile = Files.writeString(network.getFile("hosts"), "127.0.0.1 localhost\n");
    List<String> command = new ArrayList<>(KestrelProcess.createCommand(arguments));
    command.add(1, "-Djdk.net.hosts.file=" + hostsFile);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as("%s", arguments[0]).isEqualTo(1);
      assertThat(process.getInputStream()).asString(UTF_8).contains(expectedText);
    } finally {
      process.destroyForcibly();
    }
  }
}
