package io.kestrel.tools.local;

import io.kestrel.cli.dashboard.Dashboard;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.runner.Demo;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code kestrel demo}. */
@Command(
    name = "demo",
    description = "Show transfers, a replacement and a region's outage on a temporary network.",
    footer = "%nExample:%n  kestrel demo")
public final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Demo.runDemo(this::printLine, this::startDashboard, new MessageDemo(this::printLine));
    return ExitCode.OK;
  }

  private Dashboard startDashboard(Genesis genesis, ClientPool clients) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Dashboard dashboard =
        new Dashboard(
            address,
            genesis,
            genesis.getClusters().getFirst().name(),
            clients::getOperator,
            /* isBehindProxy= */ false);
    printLine("Watch it live at " + dashboard.getUrl() + "\n");
    return dashboard;
  }

  private void printLine(String line) {
    PrintWriter output = command.commandLine().getOut();
    output.println(line);
    output.flush();
  }
}
