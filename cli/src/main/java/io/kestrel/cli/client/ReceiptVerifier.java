package io.kestrel.cli.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.KestrelException;
import io.kestrel.client.PrincipalClient;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.MembershipArchive;
import io.kestrel.client.state.StateFile;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Issuer;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a receipt file with all that the verifier knows. It connects only if it has a profile,
 * and needs epochs that it has not followed or the ledger's word on a retired region's receipt.
 */
final class ReceiptVerifier implements AutoCloseable {
  private final Genesis genesis;
  private final PinList pins;
  private final SigningContext signing;
  private final @Nullable ClientProfile profile;
  private final @Nullable Path membershipDirectory;
  private final TimeoutOption timeout;
  private @Nullable ProfileConnection connection;

  ReceiptVerifier(
      Genesis genesis,
      PinList pins,
      @Nullable ClientProfile profile,
      @Nullable Path membershipDirectory,
      TimeoutOption timeout) {
    this.genesis = genesis;
    this.pins = pins;
    this.signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
    this.profile = profile;
    this.membershipDirectory = membershipDirectory;
    this.timeout = timeout;
  }

  Issuer verifyFile(ReceiptFile file) {
    if (genesis.findRecoveryOf(file.networkId()) != null) {
      return verifyEarlierFile(file);
    }
    Issuer issuer = file.verify(signing, genesis, this::resolveConfiguration);
    ClusterRecord retired = findRetiredSigner(file, readClientState());
    if (retired != null) {
      confirmCheckpoint(file.receipt().checkpoint().statement(), retired.name());
    }
    return issuer;
  }

  /**
   * Replaces a receipt from before a recovery by the new network's receipt of the same entries, if
   * the profile can read them. The old network's keys may have outlived it, and its epochs' proofs
   * have not.
   */
  ReceiptFile renewFile(ReceiptFile file) {
    if (profile == null
        || file.selectGenesis(genesis).getNetworkId().equals(genesis.getNetworkId())) {
      return file;
    }
    try {
      List<EntryReceipt> entries =
          EntryReceipt.listEntries(file.receipt()).stream().map(this::confirmEntry).toList();
      return entries.size() > 1
          ? file
          : callNetwork(profile, client -> client.exportCompactReceipt(entries.getFirst()));
    } catch (CommandFailure failure) {
      // An operator reads no entries.
      if (profile.bankId() == null
          && failure.getCause() instanceof KestrelException cause
          && cause.getCode() == ErrorCode.UNKNOWN_KEY) {
        return file;
      }
      throw failure;
    }
  }

  private EntryReceipt confirmEntry(EntryReceipt claimed) {
    EntryReceipt recorded =
        callNetwork(
                requireNonNull(profile),
                _ -> requireNonNull(connection).getReader().getEntry(claimed.getPosition()))
            .value();
    if (!Arrays.equals(recorded.getEntryBytes(), claimed.getEntryBytes())) {
      throw new VerificationException(
          "the recovered ledger has another entry at position=" + claimed.getPosition());
    }
    return recorded;
  }

  private Issuer verifyEarlierFile(ReceiptFile file) {
    try (ReceiptVerifier verifier =
        new ReceiptVerifier(
            file.selectGenesisOffline(genesis),
            new PinList(List.of()),
            null,
            membershipDirectory,
            timeout)) {
      return verifier.verifyFile(file);
    }
  }

  Configuration resolveConfiguration(
      Configuration first, long epoch, List<ConfigurationProof> proofs) {
    Path directory = membershipDirectory;
    if (directory == null) {
      Configuration start = pins.selectStart(first, epoch);
      if (!proofs.isEmpty() || epoch <= start.epoch()) {
        return ConfigurationProof.verifyChainSuffix(signing, start, proofs);
      }
      directory = Path.of(requireProfile(first).stateFile() + ".membership");
    }
    return new MembershipArchive(
            directory,
            signing,
            (trusted, lastEpoch) ->
                callNetwork(
                    requireProfile(trusted),
                    client -> client.getConfigurationProofs(trusted, lastEpoch)),
            pins)
        .resolveConfiguration(first, epoch, proofs);
  }

  private ClientProfile requireProfile(Configuration lastKnown) {
    if (profile == null) {
      throw new VerificationException(
          "it omits the membership after epoch=%d; pass --profile, or a --membership-directory that has followed it, or ask for a receipt exported with --self-contained"
              .formatted(lastKnown.epoch()));
    }
    return profile;
  }

  private ClientState readClientState() {
    ClientState initial = ClientState.createInitial(genesis);
    try {
      ClientState stored = profile == null ? null : new StateFile(profile.stateFile()).load();
      return stored == null ? initial : initial.merge(stored);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  /** Returns a retired cluster on whose keys the verified {@code file} depends, or null. */
  private @Nullable ClusterRecord findRetiredSigner(ReceiptFile file, ClientState state) {
    int clusterId = file.receipt().checkpoint().statement().clusterId();
    ClusterRecord cluster = state.findCluster(clusterId);
    if (cluster != null && cluster.isRetired()) {
      return cluster;
    }
    if (!file.endorsements().isEmpty()) {
      return file.endorsements().stream()
          .flatMap(step -> Stream.ofNullable(state.findCluster(step.getSignerId())))
          .filter(ClusterRecord::isRetired)
          .findFirst()
          .orElse(null);
    }
    if (clusterId < genesis.getClusters().size()) {
      return null;
    }
    ReceiptFile addition = requireNonNull(file.addition());
    Receipt knownAddition = cluster == null ? null : cluster.additionReceipt();
    boolean isKnown =
        knownAddition != null
            && knownAddition
                .findAddition(clusterId)
                .equals(addition.receipt().findAddition(clusterId));
    return isKnown ? null : findRetiredSigner(addition, state);
  }

  private void confirmCheckpoint(Checkpoint checkpoint, String retiredRegion) {
    try {
      callNetwork(requireNonNull(profile), client -> client.verifyPrefix(checkpoint.getTreeHead()));
    } catch (CommandFailure failure) {
      throw new VerificationException(
          "it depends on the keys of region=%s, which is retired, and no live region confirmed it (%s); ask for a receipt exported through a live region"
              .formatted(retiredRegion, failure.getMessage()));
    }
  }

  private <T> T callNetwork(
      ClientProfile clientProfile, Function<PrincipalClient, CompletableFuture<T>> call) {
    try {
      if (connection == null) {
        connection = new ProfileConnection(clientProfile, ClientSettings.DEFAULT, timeout);
      }
      return connection.awaitInAnyRole(call);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
    }
  }
}
