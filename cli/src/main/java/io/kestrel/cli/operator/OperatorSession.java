package io.kestrel.cli.operator;

import io.kestrel.client.AgreedMembership;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.Verified;
import io.kestrel.client.admin.Administrator;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.Staleness;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.RegistryPage;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Member;
import io.kestrel.server.config.MemberFile;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An operator's connection to one region. */
final class OperatorSession implements AutoCloseable {
  private static final long CONFIRMATION_TIMEOUT_SECONDS = 5;

  record Listing(Membership value, boolean isStale) {}

  private final String region;
  private final Path genesisFile;
  private final TimeoutOption timeout;
  private final Signer signer;
  private final RegionConnection connection;
  private final OperatorClient operator;
  private final Administrator administrator;

  OperatorSession(ClientProfile profile, TimeoutOption timeout) throws IOException {
    this(profile, timeout, false);
  }

  OperatorSession(ClientProfile profile, TimeoutOption timeout, boolean allowsIncompleteHistory)
      throws IOException {
    if (profile.bankId() != null) {
      throw new InputException(
          "the profile has bank_id=" + profile.bankId() + ", expected an operator's profile");
    }
    this.timeout = timeout;
    region = profile.region();
    genesisFile = profile.genesisFile();
    signer = profile.readSigner();
    connection = profile.openConnection(ClientSettings.DEFAULT.withTimeout(timeout.getTimeout()));
    operator =
        connection.openOperator(signer).withIncompleteHistoryAllowed(allowsIncompleteHistory);
    administrator = new Administrator(connection, operator);
  }

  static MemberFile readMemberFile(Path file, String expectedRegion) {
    MemberFile memberFile = MemberFile.read(file);
    if (!memberFile.region().equals(expectedRegion)) {
      throw new InputException(
          "%s: region=%s, expected region=%s; check the file and the command's region"
              .formatted(file, memberFile.region(), expectedRegion));
    }
    return memberFile;
  }

  static InputException createUnknownRegionError(String regionName) {
    return new InputException("region=" + regionName + " is unknown; see 'kestrel region list'");
  }

  /** Reads the description of a replica that joins this session's region. */
  Member readJoiningMember(Path file) {
    MemberFile memberFile = readMemberFile(file, region);
    if (memberFile.isFirstVoter()) {
      throw new InputException(
          file
              + " is of a first voter, expected a replica from 'kestrel init' without"
              + " --first-voter");
    }
    return memberFile.member();
  }

  String getRegion() {
    return region;
  }

  int getClusterId() {
    return getClusterId(region);
  }

  /** Returns the verified ID of a region that is or was active. */
  int getClusterId(String regionName) {
    return switch (getCluster(regionName).getState()) {
      case STATE_PENDING -> throw createInactiveRegionError(regionName, "pending");
      case STATE_CANCELLED -> throw createInactiveRegionError(regionName, "cancelled");
      default -> timeout.await(connection.getClusterId(regionName));
    };
  }

  private static CommandFailure createInactiveRegionError(String regionName, String state) {
    return new CommandFailure(
        "region=%s is %s, expected an active region; see 'kestrel region list'"
            .formatted(regionName, state));
  }

  /** Returns the newest cluster of {@code regionName}, as f + 1 voters see it. */
  ClusterMembership getCluster(String regionName) {
    return MembershipViews.findCluster(timeout.await(operator.getMembership()), regionName)
        .orElseThrow(() -> createUnknownRegionError(regionName));
  }

  /** Returns the scope of a region's operators, or of the network's for null. */
  Scope getScope(@Nullable String regionName) {
    return regionName == null
        ? Scope.NETWORK
        : new Scope.RegionScope(getCluster(regionName).getClusterId());
  }

  /** Returns the name of a region that has operators. */
  String getRegionName(int clusterId) {
    return MembershipViews.findCluster(administrator.getMembership(), clusterId)
        .orElseThrow(
            () ->
                new CommandFailure("region %s lists no clusterId=%d".formatted(region, clusterId)))
        .getName();
  }

  /**
   * Reads the membership for a listing, which works without a quorum, and then warns that it may be
   * stale.
   */
  Listing readMembership(OutputOptions output) {
    CompletableFuture<Verified<AgreedMembership>> read = operator.readMembership();
    // Fails the command if not even f + 1 voters answer.
    Membership unconfirmed = timeout.await(operator.getMembership());
    try {
      Verified<AgreedMembership> answer =
          timeout.await(read.orTimeout(CONFIRMATION_TIMEOUT_SECONDS, TimeUnit.SECONDS));
      if (answer.freshness().isStale()) {
        output.printProgress(Staleness.formatWarning(answer).strip());
      }
      return new Listing(answer.value().view(), answer.freshness().isStale());
    } catch (CommandFailure _) {
      output.printProgress("Warning: this may be stale: no quorum of the region confirmed it");
      return new Listing(unconfirmed, true);
    }
  }

  /** Returns all pages of {@code query} as one. */
  RegistryPage readRegistry(ListRegistry.Builder query) {
    RegistryPage.Builder pages = RegistryPage.newBuilder();
    do {
      Verified<RegistryPage> page = timeout.await(operator.listRegistry(query.build()));
      if (page.freshness().isStale()) {
        throw new CommandFailure(
            "region %s cannot confirm that its answer is current; use another with --region"
                .formatted(region));
      }
      pages.mergeFrom(page.value());
      query.setFirstIndex(page.value().getNextIndex());
    } while (query.getFirstIndex() != 0);
    return pages.clearNextIndex().build();
  }

  Genesis readGenesis() {
    return GenesisFile.read(genesisFile);
  }

  Hash getNetworkId() {
    return connection.getNetworkId();
  }

  Signer getSigner() {
    return signer;
  }

  OperatorClient getOperator() {
    return operator;
  }

  Administrator getAdministrator() {
    return administrator;
  }

  @Override
  public void close() {
    connection.close();
  }
}
