package io.kestrel.testkit.network;

import static io.kestrel.testkit.network.SandboxService.findProcesses;

import io.kestrel.client.ClientSettings;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.server.local.RunFailure;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * The processes of {@code kestrel dev}. They are ordinary servers without emulation, and outlive
 * the command.
 */
public final class Sandbox {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(100);

  private final SandboxFiles files;

  public Sandbox(SandboxFiles files) {
    this.files = files;
  }

  /**
   * Starts the processes that are not running, and returns when the replicas among them listen and
   * every region commits. If that fails, it stops them again.
   *
   * @param mainClass that of the {@code kestrel} command
   */
  public void start(String mainClass, PortReservations ports)
      throws IOException, InterruptedException {
    try (var _ = files.lock()) {
      files.writeBootstrapList(ports);
      Map<SandboxService, Process> started = new LinkedHashMap<>();
      try {
        Map<SandboxService, Long> startCountByReplica = new HashMap<>();
        files
            .listReplicas()
            .forEach(replica -> startCountByReplica.put(replica, replica.countStarts()));
        startMissingServices(mainClass, started);
        startCountByReplica.keySet().retainAll(started.keySet());
        awaitCommits(started, startCountByReplica);
      } catch (IOException | InterruptedException | RuntimeException exception) {
        started.values().forEach(process -> process.destroyForcibly().onExit().join());
        throw exception;
      }
    }
  }

  /** Stops all processes and keeps their data. Returns how many replicas were running. */
  public int stop() throws IOException, InterruptedException {
    stopServices(
        Stream.concat(
                Stream.of(files.getDashboard(), files.getBootstrapProxy(List.of())),
                streamMailboxServices())
            .toList());
    return stopServices(files.listReplicas());
  }

  private Stream<SandboxService> streamMailboxServices() {
    return files.listMailboxes().stream().map(SandboxMailbox::getService);
  }

  /**
   * Stops the replicas or mailboxes in the directories {@code names}. Returns how many were
   * running.
   */
  public int stopReplicas(List<String> names) throws IOException, InterruptedException {
    List<SandboxService> replicas =
        Stream.concat(files.listReplicas().stream(), streamMailboxServices()).toList();
    List<String> knownNames = replicas.stream().map(SandboxService::getName).toList();
    if (!knownNames.containsAll(names)) {
      throw new InputException(
          "--replica=%s, expected names among %s".formatted(String.join(",", names), knownNames));
    }
    return stopServices(
        replicas.stream().filter(replica -> names.contains(replica.getName())).toList());
  }

  private int stopServices(List<SandboxService> services) throws IOException, InterruptedException {
    try (var _ = files.lock()) {
      List<ProcessHandle> processes = findProcesses(services);
      processes.forEach(ProcessHandle::destroy);
      if (!Polling.waitUntil(() -> findProcesses(services).isEmpty(), STOP_TIMEOUT)) {
        findProcesses(services).forEach(ProcessHandle::destroyForcibly);
        Polling.waitUntil(() -> findProcesses(services).isEmpty(), STOP_TIMEOUT);
      }
      return processes.size();
    }
  }

  private void startMissingServices(String mainClass, Map<SandboxService, Process> started)
      throws IOException {
    List<SandboxService> services = new ArrayList<>(files.listReplicas());
    JavaLauncher launcher = new JavaLauncher(services.size());
    streamMailboxServices().forEach(services::add);
    services.addFirst(files.getDashboard());
    services.addFirst(files.getBootstrapProxy(files.listAddedApiAddresses()));
    for (SandboxService service : services) {
      if (findProcesses(List.of(service)).isEmpty()) {
        started.put(service, service.startProcess(launcher, mainClass));
      }
    }
  }

  /** Waits for the network, but no longer than until one of the {@code started} processes ends. */
  private void awaitCommits(
      Map<SandboxService, Process> started, Map<SandboxService, Long> startCountByReplica)
      throws IOException, InterruptedException {
    FutureTask<Boolean> preparation =
        new FutureTask<>(
            () -> {
              awaitStarts(startCountByReplica);
              return prepareNetwork();
            });
    Thread thread = Thread.ofPlatform().daemon().name("prepare-sandbox").start(preparation);
    Polling.waitUntil(
        () -> preparation.isDone() || !started.values().stream().allMatch(Process::isAlive),
        START_TIMEOUT);
    boolean isDone = preparation.isDone();
    thread.interrupt();
    started.forEach(
        (service, process) -> {
          if (!process.isAlive()) {
            throw new RunFailure(
                "%s stopped: %s (log: %s)"
                    .formatted(
                        service.getName(),
                        service.files().readLastError(),
                        service.files().logFile()));
          }
        });
    if (!isDone) {
      throw new RunFailure(
          "the network did not commit within %d s; see the logs in %s"
              .formatted(START_TIMEOUT.toSeconds(), files.getDirectory()));
    }
    if (preparation.state() == Future.State.FAILED) {
      Throwable cause = preparation.exceptionNow();
      throw new RunFailure("cannot set up the sample banks: " + cause.getMessage(), cause);
    }
  }

  /** A region also commits without f of its replicas, so that proves nothing about their start. */
  private static void awaitStarts(Map<SandboxService, Long> startCountByReplica)
      throws InterruptedException {
    for (Map.Entry<SandboxService, Long> previous : startCountByReplica.entrySet()) {
      while (previous.getKey().countStarts() <= previous.getValue()) {
        Thread.sleep(LOG_POLL_INTERVAL);
      }
    }
  }

  private boolean prepareNetwork() throws IOException, InterruptedException {
    Genesis genesis = GenesisFile.read(files.getGenesisFile());
    SeededNetwork keys = files.getKeys();
    boolean isNew = !files.isProvisioned();
    List<String> regions = List.copyOf(files.getReplicaCounts().keySet());
    try (ClientPool clients =
        new ClientPool(
            genesis,
            keys,
            ClientSettings.DEFAULT,
            BootstrapList.readBeside(files.getGenesisFile()))) {
      for (String region : regions) {
        clients.awaitWritable(region);
      }
      if (isNew) {
        new Provisioner(
                files.getBanks(),
                keys,
                keys.createCommandSigner(genesis),
                files.listContactOperations(genesis))
            .provisionAllAccounts(clients, regions);
        files.markProvisioned();
      }
    }
    // The operators may have removed one, so only a new sandbox must wait for all.
    Polling.waitUntil(
        () -> files.listMailboxes().stream().allMatch(SandboxMailbox::isReady),
        isNew ? START_TIMEOUT : STOP_TIMEOUT);
    return true;
  }
}
