package io.kestrel.core.replica;

import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;

/** Sends another stage's messages through ordering, and loses them while its queue is full. */
final class StageNetwork implements Network {
  private final StagePort<Network> port;
  private final Diagnostics diagnostics;

  StageNetwork(
      StageId stage,
      StageLinks links,
      MemoryBudget budget,
      Network network,
      Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    port =
        links.createPort(
            stage.getLabel() + "_outgoing_bytes",
            stage,
            StageId.ORDERING,
            PeerMessageRelay.getMaxQueuedBytes(stage, budget));
    port.bind(network);
  }

  @Override
  public void start(NetworkListener listener) {
    throw new UnsupportedOperationException("only the ordering stage starts the network");
  }

  @Override
  public void send(PublicKey peer, Topic topic, byte[] message) {
    if (port.isFull()) {
      diagnostics.countEvent("stage_message_dropped");
    } else {
      port.send(
          PeerMessageRelay.computeCost(message), network -> network.send(peer, topic, message));
    }
  }

  @Override
  public void connectToSeed(String address) {
    if (!port.isFull()) {
      port.send(network -> network.connectToSeed(address));
    }
  }
}
