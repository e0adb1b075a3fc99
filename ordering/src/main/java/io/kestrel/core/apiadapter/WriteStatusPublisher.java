package io.kestrel.core.apiadapter;

import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.proposal.BatchPacer;
import io.kestrel.core.stage.AdmissionStatus;
import io.kestrel.core.stage.OrderingToApi;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.runtime.LatencyHistogram;

/**
 * Sends the API a {@link OrderingToApi.WriteStatus} per tick, and keeps its replies. At most one is
 * in flight; the one that is due meanwhile follows the reply. Used on the ordering stage.
 */
public final class WriteStatusPublisher implements ChainListener {
  /** One status, and the reports of batches. */
  public static final int PORT_CAPACITY = 32;

  private final StagePort<OrderingToApi> api;
  private final ChainStore chains;
  private final ViewHolder executed;
  private final PeerDirectory directory;
  private final WriteAvailability availability;
  private final BatchPacer pacer;
  private OrderingToApi.ApiStatus apiStatus =
      new OrderingToApi.ApiStatus(false, new LatencyHistogram().getTotals(), AdmissionStatus.IDLE);
  private boolean isDraining;
  private boolean isDrainAcknowledged;
  private boolean hasPublishedRefusal;
  private boolean isInFlight;
  private boolean isDue;

  public WriteStatusPublisher(
      StagePort<OrderingToApi> api,
      ChainStore chains,
      ViewHolder executed,
      PeerDirectory directory,
      WriteAvailability availability,
      BatchPacer pacer) {
    this.api = api;
    this.chains = chains;
    this.executed = executed;
    this.directory = directory;
    this.availability = availability;
    this.pacer = pacer;
  }

  /** While {@code draining}, clients are asked to send new calls to other voters. */
  public void setDraining(boolean draining) {
    isDraining = draining;
    publishStatus();
  }

  /** Returns false once the draining API has reported that no client awaits a receipt there. */
  public boolean isServingSubmissions() {
    publishStatus();
    return !isDrainAcknowledged || apiStatus.isServingSubmissions();
  }

  public LatencyHistogram.Totals getCommitLatency() {
    return apiStatus.commitLatency();
  }

  public AdmissionStatus getAdmissionStatus() {
    return apiStatus.admission();
  }

  /** Feeds the API's admission, and ends a refusal without waiting for the tick. */
  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (chain.getClusterId() == chains.getOwnClusterId()
        && !payload.requests().isEmpty()
        && !api.isFull()) {
      long height = chain.getHeight();
      api.send(target -> target.onOwnBatchCertified(height, payload));
    }
    if (hasPublishedRefusal && availability.findRefusal() == null) {
      publishStatus();
    }
  }

  /** Called at every tick, and at each change that clients must learn at once. */
  public void publishStatus() {
    isDue = isInFlight;
    if (isInFlight) {
      return;
    }
    OrderingToApi.WriteStatus status = captureStatus();
    hasPublishedRefusal = status.refusal() != null;
    isInFlight = true;
    api.ask(
        target -> target.exchangeStatus(status),
        reply -> {
          apiStatus = reply;
          isDrainAcknowledged = status.isDraining();
          isInFlight = false;
          if (isDue) {
            publishStatus();
          }
        });
  }

  private OrderingToApi.WriteStatus captureStatus() {
    return new OrderingToApi.WriteStatus(
        chains.getChainTimeMillis(),
        availability.findRefusal(),
        isDraining,
        pacer.getIntervalNanos(),
        pacer.getBaseIntervalNanos(),
        computeLingerNanos(),
        availability.getExtraDelayNanos(),
        availability.getUnorderedNanos(),
        directory.getLocalPeers());
  }

  /**
   * Another region's transfer waits for its own batch and then for a cut. The coordinator's batch
   * is the cut, so its banks can linger for an interval more, and still get their receipts first.
   */
  private long computeLingerNanos() {
    Topology topology = executed.getLedger().getTopology();
    boolean coordinatesOthers =
        topology.clusterIds().size() > 1
            && topology.getCoordinatorId(executed.getExecutedCut().term())
                == chains.getOwnClusterId();
    long stretchNanos = pacer.getIntervalNanos() - pacer.getBaseIntervalNanos();
    return pacer.getRequestIntervalNanos() / 2 + (coordinatesOthers ? stretchNanos : 0);
  }
}
