package io.kestrel.client;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.legacy.ResendCheck;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.submission.BankQueue;
import io.kestrel.client.state.Adoption;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.StateFile;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.RecoverySignatures;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.transfer.KeyPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The link to one region, which any number of banks, auditors and operators share. It trusts only
 * the genesis: it verifies every answer, follows changes of membership by proofs, and fails over
 * between replicas.
 *
 * <pre>{@code
 * try (RegionConnection connection = RegionConnection.builder(genesis, "frankfurt").open()) {
 *   BankClient bank = connection.openBank(bankId, keyId, Signer.create(privateKey));
 *   Outcome outcome = bank.submit(transfer).join();
 * }
 * }</pre>
 *
 * <p>All methods are thread-safe, and none waits for the network. Futures complete on the
 * connection's one thread, so a dependent stage that may block must use an {@code Async} variant.
 * The principals of a connection share their read permissions.
 */
public final class RegionConnection implements AutoCloseable {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ConnectionCore core;
  private final Hash networkId;
  private final Duration timeout;
  private final Runnable releaseRuntime;

  private RegionConnection(
      Builder builder, ClientState state, ClientRuntime runtime, Runnable releaseRuntime) {
    this.core =
        new ConnectionCore(
            builder.genesis,
            builder.regionName,
            Stream.concat(builder.seedAddresses.stream(), builder.bootstrapAddresses.stream())
                .distinct()
                .toList(),
            state,
            builder.stateStore,
            builder.settings,
            runtime);
    this.networkId = builder.genesis.getNetworkId();
    this.timeout = builder.settings.timeout();
    this.releaseRuntime = releaseRuntime;
    if (builder.skipsConsistencyProof) {
      core.getTrustedState().clearReadHead();
    }
    core.start();
  }

  /** Starts describing a connection to the region {@code regionName}, or to its successor. */
  public static Builder builder(Genesis genesis, String regionName) {
    return new Builder(genesis, regionName);
  }

  /**
   * Does the same with the {@code genesis.bin} that is written beside {@code genesis.toml}, and the
   * files of {@link Builder#readFilesBeside}.
   */
  public static Builder builder(Path genesisFile, String regionName) throws IOException {
    try {
      return builder(
              ByteReader.decode(Files.readAllBytes(genesisFile), Genesis::decode), regionName)
          .readFilesBeside(genesisFile);
    } catch (DecodeException exception) {
      throw new IOException(
          "%s: %s; expected the binary genesis.bin, not genesis.toml"
              .formatted(genesisFile, exception.getMessage()),
          exception);
    }
  }

  public Hash getNetworkId() {
    return networkId;
  }

  /** Returns a client that signs with the bank's registered key {@code keyId}. */
  public BankClient openBank(int bankId, int keyId, Signer signer) {
    BankQueue bank = new BankQueue(bankId, core.addBankPrincipal(bankId, keyId, signer));
    if (!core.mayHaveHistory()) {
      bank.markStartedMigrated();
    }
    return new BankClient(
        core,
        timeout,
        bank,
        KeyPolicy.UETR_AND_TX_ID,
        ResendCheck.WITHOUT_INDEX,
        /* openCall= */ null);
  }

  public AuditorClient openAuditor(Signer signer) {
    return new AuditorClient(core, timeout, core.addKeyPrincipal(Role.ROLE_AUDITOR, signer));
  }

  public MailboxPrincipal openMailbox(Signer signer) {
    return new MailboxPrincipal(core, timeout, core.addKeyPrincipal(Role.ROLE_MAILBOX, signer));
  }

  public OperatorClient openOperator(Signer signer) {
    return new OperatorClient(core, timeout, core.addKeyPrincipal(Role.ROLE_OPERATOR, signer));
  }

  /**
   * Completes with the home cluster's configuration once a quorum has confirmed it and the cluster
   * accepts writes. Open a client first, since replicas answer only a registered key. Other calls
   * need not wait for this.
   */
  public CompletableFuture<Configuration> awaitReady() {
    return waitUntilPresent(
        () ->
            Optional.ofNullable(core.getRouter().findHomeSession())
                .filter(ClusterSession::isWritable)
                .map(ClusterSession::getConfiguration));
  }

  /**
   * Completes with the newest verified configuration of any cluster, once its epoch is at least
   * {@code minEpoch}. The result can be pinned in another connection.
   */
  public CompletableFuture<Configuration> getConfiguration(int clusterId, long minEpoch) {
    return waitUntilPresent(
        () -> {
          ClusterRecord cluster = core.getTrustedState().getState().findCluster(clusterId);
          if (cluster != null && cluster.configuration().epoch() < minEpoch) {
            core.getRouter().refreshConfiguration(clusterId);
            return Optional.empty();
          }
          return Optional.ofNullable(cluster).map(ClusterRecord::configuration);
        });
  }

  /** Completes with the verified cluster ID of a region that is or was active. */
  public CompletableFuture<Integer> getClusterId(String regionName) {
    return waitUntilPresent(
        () ->
            core.getTrustedState().getState().clusters().stream()
                .filter(cluster -> cluster.name().equals(regionName))
                .map(ClusterRecord::getClusterId)
                .findFirst());
  }

  private <T> CompletableFuture<T> waitUntilPresent(Supplier<Optional<T>> condition) {
    return core.runCall(
        new CallContext(() -> null),
        timeout,
        callContext ->
            callContext.waitUntilPresent(core.getScheduler(), CHECK_INTERVAL_NANOS, condition),
        Optional::empty);
  }

  public ClientStatistics getStatistics() {
    return core.getStatistics();
  }

  /** Refuses unsent transfers, ends sent ones as unknown, fails other calls, and disconnects. */
  @Override
  public void close() {
    core.close(releaseRuntime);
  }

  /** The optional parts of a connection. Not thread-safe. */
  public static final class Builder {
    private final Genesis genesis;
    private final String regionName;
    private final List<ClusterRecord> pinnedClusters = new ArrayList<>();
    private List<String> seedAddresses = List.of();
    private List<String> bootstrapAddresses = List.of();
    private @Nullable ClientStateStore stateStore;
    private ClientSettings settings = ClientSettings.DEFAULT;
    private boolean skipsConsistencyProof;

    private Builder(Genesis genesis, String regionName) {
      Names.validateName("regionName", regionName);
      this.genesis = genesis;
      this.regionName = regionName;
    }

    /**
     * Reads the {@code bootstrap.txt} and the trusted {@code pins.txt} in the directory of {@code
     * genesisFile}, if they exist.
     */
    public Builder readFilesBeside(Path genesisFile) throws IOException {
      PinList.readBeside(genesisFile, genesis).configurations().forEach(this::pinnedConfiguration);
      return bootstrapList(BootstrapList.readBeside(genesisFile));
    }

    /** Sets the network's stable addresses, which are used like {@link #seedAddresses}. */
    public Builder bootstrapList(BootstrapList list) {
      bootstrapAddresses = list.listApiAddresses();
      return this;
    }

    /**
     * Sets API addresses ({@code host:port}) of current replicas of any region. They need no trust,
     * and matter only when every replica that the client knows has been replaced.
     */
    public Builder seedAddresses(List<String> addresses) {
      addresses.forEach(HostPort::parse);
      seedAddresses = List.copyOf(addresses);
      return this;
    }

    /**
     * Keeps what the connection has verified in {@code path}. Reads then never go backward across
     * restarts, and a start verifies only the changes since the last one.
     */
    public Builder stateFile(Path path) {
      return stateStore(new StateFile(path));
    }

    /** Keeps that state in another store, such as the application's database. */
    public Builder stateStore(ClientStateStore store) {
      stateStore = store;
      return this;
    }

    /**
     * Accepts the first read without the proof that it extends the stored state's ledger. Replicas
     * need the entries at that ledger's end for it, which may be in an unreachable archive. The
     * read is still certified and at least as long, but would not reveal a fork by over f voters.
     */
    public Builder skipConsistencyProof(boolean isSkipped) {
      skipsConsistencyProof = isSkipped;
      return this;
    }

    /**
     * Trusts {@code configuration} like the genesis, and skips its cluster's earlier proofs. One
     * that is of a cluster added after the genesis must be of this connection's region.
     */
    public Builder pinnedConfiguration(Configuration configuration) {
      pinnedClusters.add(ClusterRecord.createActive(regionName, configuration));
      return this;
    }

    public Builder settings(ClientSettings newSettings) {
      settings = newSettings;
      return this;
    }

    /**
     * Starts connecting over gRPC, on a thread of the connection's own.
     *
     * @throws UncheckedIOException if the stored state is unreadable or damaged
     * @throws IllegalArgumentException if the stored state is of another network
     */
    public RegionConnection open() {
      RecoverySignatures.verifyThreshold(Ed25519.INSTANCE, genesis);
      ClientState state = loadState();
      SystemRuntime runtime = new SystemRuntime(genesis.getNetworkId());
      return new RegionConnection(this, state, runtime.createClientRuntime(), runtime::close);
    }

    /** Starts connecting on {@code runtime}, which the caller owns. Throws like {@link #open()}. */
    public RegionConnection open(ClientRuntime runtime) {
      RecoverySignatures.verifyThreshold(runtime.signatureScheme(), genesis);
      return new RegionConnection(this, loadState(), runtime, () -> {});
    }

    /**
     * Switches the stored state from an earlier network to the recovered one of the genesis. Every
     * receipt of the earlier network from the result's {@code firstVoidPosition} on is lost.
     * Repeating it is harmless.
     *
     * @throws IllegalArgumentException if the genesis has no recovery, or the state is of an
     *     unrelated network
     */
    public Adoption adoptRecovery() throws IOException {
      RecoverySignatures.verifyThreshold(Ed25519.INSTANCE, genesis);
      ClientState stored = stateStore == null ? null : stateStore.load();
      Recovery ended = stored == null ? null : genesis.findRecoveryOf(stored.networkId());
      if (stateStore != null && stored != null && ended != null) {
        stateStore.save(
            ClientState.createInitial(genesis)
                .withAdoption(
                    new Adoption(
                        stored.networkId(), ended.prefix().size(), stored.readHead().size()))
                .merge(stored));
      }
      Recovery newest = genesis.findRecovery();
      if (newest == null) {
        throw new IllegalArgumentException(
            "the genesis has no recovery, expected the one that 'kestrel recover sign' wrote");
      }
      return Objects.requireNonNullElse(
          loadState().adoption(),
          new Adoption(newest.previous().getNetworkId(), newest.prefix().size(), 0));
    }

    private ClientState loadState() {
      ClientState initial = ClientState.createInitial(genesis);
      try {
        ClientState stored = stateStore == null ? null : stateStore.load();
        Recovery ended = stored == null ? null : genesis.findRecoveryOf(stored.networkId());
        if (ended != null) {
          throw new IllegalArgumentException(
              "the client state is from before a recovery, which voided the entries from position=%d on; run 'kestrel recover adopt', or call adoptRecovery"
                  .formatted(ended.prefix().size()));
        }
        return (stored == null ? initial : initial.merge(stored)).withClusters(pinnedClusters);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
