package io.kestrel.server.transport;

import java.util.Map;

/**
 * The paths on which a replica has recently sent live messages to other regions.
 *
 * @param datagramPeerCount the peers that datagrams reach
 * @param fallbackPeerCount the peers that get those messages over TCP instead
 */
public record DatagramStatistics(
    int datagramPeerCount,
    int fallbackPeerCount,
    Map<String, Double> roundTripSecondsByAddress,
    Map<String, Double> lossRateByAddress) {}
