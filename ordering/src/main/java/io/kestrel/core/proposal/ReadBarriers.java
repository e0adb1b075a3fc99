package io.kestrel.core.proposal;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;

/**
 * Asks the leader for the batch that a current read awaits. If that batch has no ledger records, it
 * is flagged as a read barrier, so that all clusters order it without waiting for their heartbeats.
 * A lost request only delays the read until those heartbeats.
 */
public final class ReadBarriers {
  /** A voter can have locked the batch above the leader's tip, and then awaits the next one. */
  private static final int MAX_HEIGHTS_AHEAD = 2;

  /** The message of {@link Topic#READ_BARRIERS}. */
  private record BarrierRequest(long height) implements Encodable {
    static BarrierRequest decode(ByteReader reader) {
      return new BarrierRequest(reader.readNonNegativeLong("height"));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(height);
    }
  }

  private final PublicKey identityKey;
  private final ChainStore chains;
  private final LeaderLocator leaderLocator;
  private final Network network;
  private Runnable changeListener = () -> {};
  private long requestedHeight;

  public ReadBarriers(
      PublicKey identityKey, ChainStore chains, LeaderLocator leaderLocator, Network network) {
    this.identityKey = identityKey;
    this.chains = chains;
    this.leaderLocator = leaderLocator;
    this.network = network;
  }

  /** Sets the task that runs whenever a barrier may have become due. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Requests the prompt ordering of the own chain up to {@code height}, once per height. */
  public void requestHeight(long height) {
    if (height <= requestedHeight) {
      return;
    }
    requestedHeight = height;
    PublicKey leader = leaderLocator.findLeader();
    if (identityKey.equals(leader)) {
      changeListener.run();
    } else if (leader != null) {
      network.send(leader, Topic.READ_BARRIERS, new BarrierRequest(height).toBytes());
    }
  }

  public void onMessage(byte[] message) {
    long height = ByteReader.decode(message, BarrierRequest::decode).height();
    Chain chain = chains.findOwnChain();
    if (chain != null) {
      requestHeight(Math.min(height, chain.getHeight() + MAX_HEIGHTS_AHEAD));
    }
  }

  /** Returns whether no batch at or above the requested height is ordered promptly yet. */
  boolean isDue(Chain chain) {
    return requestedHeight > chain.getLastLink().getLastLedgerHeight();
  }
}
