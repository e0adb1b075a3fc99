package io.kestrel.core.stage;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * For each chain, a lower bound on how far its time is ahead of the network time.
 *
 * <p>A batch far ahead of the network time follows either a step of its region's clocks or an
 * outage of ordering. Only a later batch of other regions tells which. So one header of each chain
 * is a probe: once a majority of the acceptors has imported it, the network time is not older than
 * the probe, and their difference is a lead of the clocks.
 */
public record ClockLeads(List<Lead> leads) implements Encodable {
  public static final ClockLeads EMPTY = new ClockLeads(List.of());

  /** The result of a chain's last probe, and its current probe. */
  public record Lead(int clusterId, long leadMillis, long probeHeight, long probeTimeMillis)
      implements Encodable {
    static Lead decode(ByteReader reader) {
      return new Lead(
          reader.readShort(),
          reader.readNonNegativeLong("leadMillis"),
          reader.readNonNegativeLong("probeHeight"),
          reader.readNonNegativeLong("probeTimeMillis"));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeShort(clusterId).writeLong(leadMillis);
      writer.writeLong(probeHeight).writeLong(probeTimeMillis);
    }
  }

  public ClockLeads {
    leads = List.copyOf(leads);
  }

  static ClockLeads decode(ByteReader reader) {
    return new ClockLeads(reader.readList(ChainHeights.MAX_CLUSTER_COUNT, Lead::decode));
  }

  /** Returns the leads at a cut, given the newest header that it covers of each chain. */
  public ClockLeads applyCut(
      Topology topology,
      NavigableMap<Integer, BatchHeader> coveredHeaders,
      long networkTimeMillis) {
    List<Lead> nextLeads = new ArrayList<>(coveredHeaders.size());
    for (BatchHeader header : coveredHeaders.values()) {
      Lead lead = findLead(header.clusterId());
      if (lead == null || isImportedByMajority(lead, topology, coveredHeaders)) {
        long leadMillis =
            lead == null ? 0 : Math.max(0, lead.probeTimeMillis() - networkTimeMillis);
        lead = new Lead(header.clusterId(), leadMillis, header.height(), header.timestampMillis());
      }
      nextLeads.add(lead);
    }
    return new ClockLeads(nextLeads);
  }

  /** Returns the time of {@code header}, less the proved lead of its chain. */
  public long getLatestTimeMillis(BatchHeader header) {
    return header.timestampMillis() - getLeadMillis(header.clusterId());
  }

  public long getLeadMillis(int clusterId) {
    Lead lead = findLead(clusterId);
    return lead == null ? 0 : lead.leadMillis();
  }

  private @Nullable Lead findLead(int clusterId) {
    for (Lead lead : leads) {
      if (lead.clusterId() == clusterId) {
        return lead;
      }
    }
    return null;
  }

  private static boolean isImportedByMajority(
      Lead lead, Topology topology, Map<Integer, BatchHeader> headers) {
    return topology.hasMajority(
        clusterId ->
            requireNonNull(headers.get(clusterId)).getCoveredHeight(lead.clusterId())
                >= lead.probeHeight());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(leads);
  }
}
