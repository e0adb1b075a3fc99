package io.kestrel.testkit.emulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Set;
import java.util.TreeSet;

/**
 * Has the kernel drop a share of the IP packets from and to the sockets of one process, so that TCP
 * and the datagram transport see real loss. The rules match only for a few seconds after each
 * {@link #updateSockets}, so the loss also ends if this process is killed.
 */
public final class PacketLossFilter implements AutoCloseable {
  private final long processId;
  private final double lossRate;
  private final String table;

  public PacketLossFilter(long processId, double lossRate) {
    this.processId = processId;
    this.lossRate = lossRate;
    this.table = "table inet kestrel_loss_" + processId;
  }

  /** Applies the loss to the sockets that the process has now. */
  public void updateSockets() throws IOException {
    String sockets = runCommand("", "ss", "-Htuanp");
    runCommand(formatDeletion() + formatRules(sockets), "nft", "-f", "-");
  }

  @Override
  public void close() throws IOException {
    runCommand(formatDeletion(), "nft", "-f", "-");
  }

  /** Returns the nftables rules for the lines of {@code ss} output that name the process. */
  String formatRules(String sockets) {
    Set<String> boundPorts = new TreeSet<>();
    Set<String> connections = new TreeSet<>();
    for (String line : sockets.lines().toList()) {
      if (line.contains("pid=" + processId + ",")) {
        String[] columns = line.split("\\s+", -1);
        String local = columns[0] + " . " + parsePort(columns[4]);
        String remotePort = parsePort(columns[5]);
        if (remotePort.equals("*")) {
          boundPorts.add(local);
        } else {
          connections.add(local + " . " + remotePort);
        }
      }
    }
    // A drop on output is reported to the sending socket, and is therefore no loss. So a packet to
    // another machine or network namespace is never dropped.
    return """
    %s {
      set bound { type inet_proto . inet_service; timeout 5s; %s }
      set connected { type inet_proto . inet_service . inet_service; timeout 5s; %s }
      chain loss { numgen random mod 1000000 < %d drop; }
      chain inbound {
        type filter hook input priority 0;
        meta l4proto . th dport @bound goto loss
        meta l4proto . th dport . th sport @connected goto loss
        iif lo meta l4proto . th sport @bound goto loss
        iif lo meta l4proto . th sport . th dport @connected goto loss
      }
    }
    """
        .formatted(
            table,
            formatElements(boundPorts),
            formatElements(connections),
            Math.round(lossRate * 1e6));
  }

  /** Declares the table first, since deleting one that does not exist is an error. */
  private String formatDeletion() {
    return "%s\ndelete %s\n".formatted(table, table);
  }

  private static String formatElements(Set<String> elements) {
    return elements.isEmpty() ? "" : "elements = { " + String.join(", ", elements) + " };";
  }

  private static String parsePort(String address) {
    return address.substring(address.lastIndexOf(':') + 1);
  }

  private static String runCommand(String input, String... command) throws IOException {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (OutputStream stream = process.getOutputStream()) {
        stream.write(input.getBytes(UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(output.strip());
      }
      return output;
    } catch (IOException exception) {
      throw new IOException(
          "%s failed: %s; action=packet_loss needs Linux, iproute2, nftables and root"
              .formatted(command[0], exception.getMessage()),
          exception);
    }
  }
}
