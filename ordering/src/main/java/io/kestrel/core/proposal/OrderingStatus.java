package io.kestrel.core.proposal;

/**
 * One replica's view of its cluster and of the global order.
 *
 * @param leader the name of the cluster's leader
 * @param voting whether this replica is a voter that has finished its restart protocol
 */
public record OrderingStatus(
    long epoch,
    long view,
    String leader,
    boolean leading,
    boolean voting,
    int voterCount,
    int quorumSize,
    int responsiveVoterCount,
    long height,
    long chainTimeMillis,
    long term) {}
