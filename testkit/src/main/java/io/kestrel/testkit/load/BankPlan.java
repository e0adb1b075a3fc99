package io.kestrel.testkit.load;

import io.kestrel.client.Signer;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.traffic.TrafficPlanner;
import io.kestrel.testkit.workload.Workload;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the banks need to know about a run. It is the same in every process. */
public record BankPlan(
    Workload workload, TrafficPlanner traffic, Genesis genesis, SeededNetwork keys) {
  /** Returns those of {@code bankIds} whose first home is {@code region}, in ascending order. */
  int[] listBankIds(int region, BitSet bankIds) {
    return traffic.getBanks().getBankIds(region).stream().filter(bankIds::get).toArray();
  }

  /** Returns all submissions of each region that has one of {@code bankIds}, by region index. */
  Map<Integer, SubmissionTable> planSubmissions(BitSet bankIds) {
    return new TreeMap<>(
        IntStream.range(0, traffic.getBanks().getRegionCount())
            .parallel()
            .filter(region -> listBankIds(region, bankIds).length > 0)
            .boxed()
            .collect(Collectors.toMap(region -> region, traffic::planSubmissions)));
  }

  Signer createSigner(int bankId) {
    return Signer.create(keys.getBankKey(bankId));
  }
}
