package io.kestrel.server;

import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.compact.CompactProposalNetwork;
import io.kestrel.core.divergence.Repair;
import io.kestrel.core.health.HostProbe;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.core.runtime.AddressProber;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.runtime.Futures;
import io.kestrel.server.api.ApiEndpoint;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.monitoring.EventLog;
import io.kestrel.server.monitoring.MonitoringEndpoint;
import io.kestrel.server.monitoring.ReplicaMetrics;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.LostTimeMeter;
import io.kestrel.server.runtime.ReplicaThread;
import io.kestrel.server.runtime.SoftwareVersion;
import io.kestrel.server.runtime.StageThreads;
import io.kestrel.server.runtime.WorkerPools;
import io.kestrel.server.transport.NettyNetwork;
import io.kestrel.server.transport.TlsAddressProber;
import io.kestrel.server.transport.TlsContexts;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.support.Json;
import io.kestrel.support.OpenFileLimit;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The composition root: one {@link Replica} with its threads, sockets and data directory. */
public final class ReplicaServer implements AutoCloseable {
  private static final long HANDOVER_TIMEOUT_MILLIS = 4_000;
  private static final long HANDOVER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Releases the resources, in the order in which they must be released. */
  private final Deque<Runnable> closeActions;

  private final StageThreads threads;
  private final ReplicaThread orderingThread;
  private final NettyNetwork network;
  private final ReplicaStorage storage;
  private final Replica replica;

  private ReplicaServer(
      ReplicaConfiguration configuration,
      ServerHooks hooks,
      EventLog log,
      @Nullable Repair repair,
      Deque<Runnable> closeActions)
      throws IOException {
    this.closeActions = closeActions;
    Genesis genesis = GenesisFile.read(configuration.genesisFile());
    ReplicaSettings settings = configuration.createSettings(genesis);
    PrivateKey identityKey = KeyFiles.readPrivateKey(configuration.identityKeyFile());

    OpenFileLimit.requireSufficient(genesis);
    new DataOwnership(configuration.dataDirectory())
        .assignToReplica(
            genesis, settings.clusterId(), Ed25519.INSTANCE.derivePublicKey(identityKey));

    EventLoops loops = new EventLoops();
    threads = new StageThreads(loops, configuration.tuning().stageThreadCount());
    ReplicaThread thread = threads.getThread(StageId.ORDERING);
    orderingThread = thread;
    WorkerPools workers = new WorkerPools(configuration.tuning().verificationThreadCount());
    Runnable stopThreads =
        () -> {
          thread.stop();
          loops.close();
          workers.close();
        };
    closeActions.add(stopThreads);
    // Opening a long history waits for the disk about as long as loading TLS computes.
    CompletableFuture<FileStorage> opening =
        CompletableFuture.supplyAsync(
            () ->
                FileStorage.open(
                    configuration.dataDirectory(),
                    hooks::decorateDirectory,
                    thread,
                    threads.getThread(StageId.EXECUTION),
                    thread::fail),
            task -> Thread.ofPlatform().name("storage-open").start(task));
    TlsContexts tls;
    FileStorage files;
    try {
      tls =
          new TlsContexts(
              new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId()), identityKey);
    } finally {
      files = Futures.joinUnwrapped(opening);
      closeActions.add(files::close);
    }

    network = new NettyNetwork(loops, thread, tls, log);
    ListenAddresses.bindAdvertised(
        "peer_listen_address", configuration.peerListenAddress(), log, network::bind);
    storage = callOnOrderingThread(() -> hooks.decorateStorage(files.getStorage()));
    Map<StageId, StageRuntime> decorated =
        callOnOrderingThread(() -> createRuntimes(workers, hooks));
    Function<StageId, StageRuntime> runtimes =
        stage -> Objects.requireNonNull(decorated.get(stage));
    StageRuntime runtime = runtimes.apply(StageId.ORDERING);
    Environment environment =
        new Environment(
            runtime.scheduler(),
            runtime.workers(),
            network,
            new SecureRandom(),
            Ed25519.INSTANCE,
            log);
    AddressProber prober = new TlsAddressProber(loops, thread, tls, log);
    replica =
        callOnOrderingThread(
            () ->
                startReplica(
                    genesis, identityKey, settings, environment, runtimes, prober, hooks, repair));

    SessionAcceptor acceptor = callOnOrderingThread(() -> hooks.decorateApi(replica.getApi()));
    threads.start();
    ApiEndpoint api =
        ListenAddresses.bindAdvertised(
            "api_listen_address",
            configuration.apiListenAddress(),
            log,
            address ->
                new ApiEndpoint(
                    address,
                    tls.createApiContext(),
                    loops,
                    threads.getThread(StageId.API),
                    acceptor,
                    log));
    closeActions.addFirst(api::close);
    closeActions.addFirst(
        new RetirementChannel(configuration.dataDirectory())
            .startServing(
                query -> thread.submitQuery(() -> replica.followRetirement(query.submitsRequest())),
                log));
    startMonitoring(
        configuration.metricsListenAddress(),
        new ReplicaMetrics(log, threads, network, workers, api, configuration.dataDirectory()));
    log.recordEvent(
        "server_started",
        "version=%s region=%s networkId=%s peerAddress=%s apiAddress=%s",
        SoftwareVersion.getVersion(),
        configuration.region(),
        genesis.getNetworkId(),
        configuration.peerListenAddress(),
        configuration.apiListenAddress());
  }

  /**
   * Recovers the replica's state and starts serving.
   *
   * @throws InputException if a file that the configuration names is invalid
   * @throws IOException if an address or a file is unusable
   */
  public static ReplicaServer start(
      ReplicaConfiguration configuration, ServerHooks hooks, EventLog log) throws IOException {
    return start(configuration, hooks, log, null);
  }

  /** Does the same, after applying the {@code repair} that stopped the previous server. */
  static ReplicaServer start(
      ReplicaConfiguration configuration, ServerHooks hooks, EventLog log, @Nullable Repair repair)
      throws IOException {
    Deque<Runnable> closeActions = new ArrayDeque<>();
    try {
      return new ReplicaServer(configuration, hooks, log, repair, closeActions);
    } catch (IOException | RuntimeException exception) {
      closeActions.forEach(Runnable::run);
      throw exception;
    }
  }

  public ReplicaThread getThread(StageId stage) {
    return threads.getThread(stage);
  }

  public ReplicaStorage getStorage() {
    return storage;
  }

  /** Returns the status, which never completes if a stage hangs or the replica has stopped. */
  public CompletableFuture<ReplicaStatus> getStatus() {
    return threads
        .awaitResponses()
        .thenCompose(_ -> orderingThread.submitQuery(replica::getStatus));
  }

  /**
   * Hands over leadership and routes, so that no transfer waits for a timeout, then stops.
   * Idempotent.
   */
  @Override
  public synchronized void close() {
    CompletableFuture<Void> handedOver = new CompletableFuture<>();
    orderingThread.execute(
        () -> {
          replica.handOverRoles();
          completeAfterHandover(handedOver);
        });
    CompletableFuture.anyOf(handedOver, orderingThread.getTermination().exceptionally(_ -> null))
        .completeOnTimeout(null, HANDOVER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    closeActions.forEach(Runnable::run);
    closeActions.clear();
  }

  private void completeAfterHandover(CompletableFuture<Void> handedOver) {
    // The first check is delayed as well, so that the messages of the handover have been written.
    orderingThread.schedule(
        HANDOVER_POLL_NANOS,
        () -> {
          if (replica.holdsRoles()) {
            completeAfterHandover(handedOver);
          } else {
            handedOver.complete(null);
          }
        });
  }

  private void startMonitoring(@Nullable HostPort metricsAddress, ReplicaMetrics metrics)
      throws IOException {
    if (metricsAddress != null) {
      MonitoringEndpoint monitoring =
          ListenAddresses.bindExactly(
              "metrics_listen_address",
              metricsAddress,
              address -> new MonitoringEndpoint(address, this::getStatus, metrics));
      closeActions.addFirst(monitoring::close);
    }
  }

  private Map<StageId, StageRuntime> createRuntimes(WorkerPools workers, ServerHooks hooks) {
    Map<StageId, StageRuntime> runtimes = new EnumMap<>(StageId.class);
    for (StageId stage : StageId.values()) {
      ReplicaThread thread = threads.getThread(stage);
      runtimes.put(
          stage,
          hooks.decorateStage(
              new StageRuntime(stage, thread, workers.createWorkers(thread), thread)));
    }
    return runtimes;
  }

  private Replica startReplica(
      Genesis genesis,
      PrivateKey identityKey,
      ReplicaSettings settings,
      Environment environment,
      Function<StageId, StageRuntime> runtimes,
      AddressProber prober,
      ServerHooks hooks,
      @Nullable Repair repair) {
    Environment decorated =
        hooks.decorateEnvironment(CompactProposalNetwork.wrapNetwork(environment), storage);
    Replica created =
        new Replica(
            genesis,
            identityKey,
            settings,
            decorated,
            runtimes,
            storage,
            prober,
            hooks.getMergeProtocol());
    created.setStatusDetails(
        () -> {
          ReplicaStatus status = created.getStatus();
          return () ->
              Json.format(
                  Json.createTree(status)
                      .put("software_version", SoftwareVersion.getVersion())
                      .putPOJO(
                          "datagram_loss_ratios",
                          network.getDatagramStatistics().lossRateByAddress()));
        });
    created.setHostProbe(
        new HostProbe(
            ReplicaMetrics::getCollectorNanos,
            LostTimeMeter.getInstance()::getLostNanos,
            network::takePacketCounts,
            network::getMismatchedPeers));
    created.enableSnapshotCertificates(storage);
    hooks.onReplicaCreated(created);
    if (repair != null) {
      created.applyRepair(repair);
    }
    created.start();
    return created;
  }

  /** Waits for {@code step}, and rethrows the failure that stops the replica before it ends. */
  private <T> T callOnOrderingThread(Supplier<T> step) {
    CompletableFuture<T> result = orderingThread.submitQuery(step);
    Futures.joinUnwrapped(CompletableFuture.anyOf(result, orderingThread.getTermination()));
    return result.join();
  }
}
