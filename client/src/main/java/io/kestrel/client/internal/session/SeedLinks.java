package io.kestrel.client.internal.session;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.List;
import java.util.stream.Stream;

/** Links to addresses of unknown identity and region. They serve configuration proofs only. */
final class SeedLinks implements ReplicaLink.PushHandler {
  private static final int MIN_RECONNECT_TICK_COUNT = 10;
  private static final int MAX_RECONNECT_TICK_COUNT = 640;

  /** A replica that claims newer proofs has this long to deliver a page of them. */
  private static final int PAGE_TICK_COUNT = 40;

  /** An address whose connections are all pending gets a further one at this interval. */
  private static final int EXTRA_LINK_TICK_COUNT = 8;

  private static final int MAX_LINK_COUNT_PER_ADDRESS = 4;

  private final SessionEnvironment environment;
  private final List<String> addresses;
  private List<ReplicaLink> links = List.of();
  private long openTickCount;
  private int idleTickCount;
  private int reconnectTickCount = MIN_RECONNECT_TICK_COUNT;

  SeedLinks(SessionEnvironment environment, List<String> addresses) {
    this.environment = environment;
    this.addresses = addresses;
  }

  List<ReplicaLink> getLinks() {
    return links;
  }

  /** Connects, or keeps the links connected. Runs once per tick while the seeds are needed. */
  void keepOpen() {
    if (links.isEmpty()) {
      openTickCount = 0;
      links =
          addresses.stream()
              .map(address -> new ReplicaLink(environment, address, null, this))
              .toList();
    }
    if (++openTickCount % EXTRA_LINK_TICK_COUNT == 0) {
      addresses.stream().distinct().forEach(this::addLinkIfPending);
    }
    links.forEach(link -> link.onTick(/* dialWindowTickCount= */ 0));
  }

  /**
   * A bootstrap address may have led to a hung replica. The pending connections stay open, because
   * they may just be slow.
   */
  private void addLinkIfPending(String address) {
    List<ReplicaLink> addressLinks =
        links.stream().filter(link -> link.getAddress().equals(address)).toList();
    if (addressLinks.size() < MAX_LINK_COUNT_PER_ADDRESS
        && addressLinks.stream().allMatch(ReplicaLink::isConnectionPending)) {
      ReplicaLink added = new ReplicaLink(environment, address, null, this);
      links = Stream.concat(links.stream(), Stream.of(added)).toList();
    }
  }

  /** Returns whether a seed is still connecting, or claims a configuration after {@code known}. */
  boolean mayHaveEpochAfter(Configuration known) {
    return links.stream()
        .anyMatch(
            link ->
                (link.isFirstConnectionPending() || link.isResponsive())
                    && link.mayHaveEpochAfter(known));
  }

  void onConfigurationAdvanced() {
    idleTickCount = 0;
    reconnectTickCount = MIN_RECONNECT_TICK_COUNT;
  }

  /**
   * Reconnects to the seeds, at doubling intervals, while none leads beyond {@code known}. A
   * bootstrap address may have led to a replica that lies or is cut off. Runs once per tick.
   */
  void reconnectIfIdle(Configuration known) {
    if (++idleTickCount < reconnectTickCount) {
      return;
    }
    for (ReplicaLink link : links) {
      if (link.isResponsive()
          && (!link.mayHaveEpochAfter(known) || idleTickCount >= PAGE_TICK_COUNT)) {
        link.onClosed("it has proved no newer configuration");
      }
    }
    idleTickCount = 0;
    reconnectTickCount = Math.min(2 * reconnectTickCount, MAX_RECONNECT_TICK_COUNT);
  }

  void close() {
    onConfigurationAdvanced();
    Failure reason = Failures.create(ErrorCode.UNREACHABLE, "the seed is no longer needed");
    links.forEach(link -> link.disconnect(reason));
    links = List.of();
  }

  @Override
  public void onState(ReplicaLink link) {}

  @Override
  public void onConfigurationProofs(ReplicaLink link, ConfigurationProofs proofs) {}

  @Override
  public Certified<Checkpoint> verifyCheckpoint(ByteString checkpoint) {
    throw new VerificationException("a seed pushed entries, expected configuration proofs only");
  }
}
