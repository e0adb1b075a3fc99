package io.kestrel.core.adapter;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.core.runtime.GatedNetwork;
import io.kestrel.core.stage.PeerControl;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.List;

/** Applies execution's {@link PeerControl} calls on the ordering stage. */
public final class PeerControlAdapter implements PeerControl {
  private final PeerDirectory directory;
  private final PeerPublisher publisher;
  private final LocalAgreement agreement;
  private final GatedNetwork network;

  public PeerControlAdapter(
      PeerDirectory directory,
      PeerPublisher publisher,
      LocalAgreement agreement,
      GatedNetwork network) {
    this.directory = directory;
    this.publisher = publisher;
    this.agreement = agreement;
    this.network = network;
  }

  @Override
  public void addDiscovered(Configuration configuration) {
    directory.addDiscovered(configuration);
    publisher.publishChangedPeers();
  }

  @Override
  public void addRetiredSources(List<Member> members) {
    directory.addRetiredSources(members);
  }

  @Override
  public void stopVoting() {
    agreement.handOverLeadership();
    network.restrictToRecovery();
  }
}
