package io.kestrel.core.command;

import io.kestrel.consensus.ChainTip;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.membership.Configuration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The latest verified complaint of each voter of one epoch. */
public final class ComplaintTally {
  /** A voter repeats its complaint more often than this for as long as the cause lasts. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final NavigableMap<Integer, Arrival> arrivalByVoterIndex = new TreeMap<>();
  private long epoch = -1;
  private long lastArrivalNanos;

  private record Arrival(Complaint complaint, long nanos) {}

  ComplaintTally() {}

  /** Returns the highest term that f + 1 of {@code complaints}, by distinct voters, reach, or 0. */
  public static long findComplainedTerm(List<Complaint> complaints, Configuration configuration) {
    long[] terms = new long[complaints.size()];
    Arrays.setAll(terms, index -> complaints.get(index).term());
    return MergeRules.findHighestReachedBy(configuration.getWeakQuorumSize(), terms);
  }

  void add(Complaint complaint, long complaintEpoch, long nowNanos) {
    if (complaintEpoch != epoch) {
      epoch = complaintEpoch;
      arrivalByVoterIndex.clear();
    }
    int voterIndex = complaint.signature().voterIndex();
    Arrival known = arrivalByVoterIndex.get(voterIndex);
    // A peer may replay a voter's old complaint, which must not displace a newer one.
    if (known == null
        || complaint.networkEpoch() > known.complaint().networkEpoch()
        || (complaint.networkEpoch() == known.complaint().networkEpoch()
            && complaint.term() > known.complaint().term())) {
      arrivalByVoterIndex.put(voterIndex, new Arrival(complaint, nowNanos));
      lastArrivalNanos = nowNanos;
    }
  }

  void removeExpired(long nowNanos) {
    arrivalByVoterIndex.values().removeIf(arrival -> nowNanos - arrival.nanos() > LIFETIME_NANOS);
  }

  long getLastArrivalNanos() {
    return lastArrivalNanos;
  }

  /** Returns the complaints in voter order if they raise the requested term, and otherwise none. */
  List<Complaint> selectEffective(ChainTip tip, int networkEpoch) {
    if (arrivalByVoterIndex.isEmpty() || tip.nextConfiguration().epoch() != epoch) {
      return List.of();
    }
    List<Complaint> complaints =
        arrivalByVoterIndex.values().stream()
            .map(Arrival::complaint)
            .filter(complaint -> complaint.networkEpoch() == networkEpoch)
            .toList();
    MergeFields merge = tip.header().merge();
    long knownTerm =
        merge.networkEpoch() == networkEpoch ? Math.max(merge.term(), merge.requestedTerm()) : 0;
    return findComplainedTerm(complaints, tip.nextConfiguration()) > knownTerm
        ? complaints
        : List.of();
  }
}
