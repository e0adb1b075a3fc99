package io.kestrel.cli.training;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;

import io.kestrel.command.profile.LibraryPreloader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Runs the short commands in a JVM of their own, for a cache without the classes of a replica: a
 * JVM loads every class of its cache as it starts. See journal/cli-start.md.
 */
public final class ClientTrainingRun {
  private ClientTrainingRun() {}

  /** Starts the JVM that creates {@code cacheFile}. The bank owns the accounts 0 and 1. */
  static Process startProcess(Path cacheFile, Path bankProfile, Path operatorProfile)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("--") || option.startsWith("-D"))
        .forEach(command::add);
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:AOTCacheOutput=" + cacheFile));
    // As in create-aot-cache, so that the cache holds no machine code.
    command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(ClientTrainingRun.class.getName());
    command.addAll(List.of(bankProfile.toString(), operatorProfile.toString()));
    return new ProcessBuilder(command).inheritIO().start();
  }

  /** Takes the profiles of a bank and of an operator. */
  public static void main(String[] arguments) {
    LibraryPreloader.startLoading();
    String bank = "--profile=" + arguments[0];
    String operator = "--profile=" + arguments[1];
    for (String format : List.of("--json=false", "--json")) {
      UUID id = UUID.randomUUID();
      runCommand(
          "transfer",
          "submit",
          "--from=0",
          "--to=1",
          "--amount=1",
          "--currency=EUR",
          "--id=" + id,
          bank,
          format);
      runCommand("transfer", "get", "--id=" + id, bank, format);
      runCommand("account", "balance", 0, bank, format);
      runCommand("account", "statement", 0, bank, format);
      runCommand("status", operator, format);
      runCommand("member", "list", operator, format);
    }
    runCommand("--help");
    runCommand("keygen", "--help");
  }
}
