package io.kestrel.testkit.simulator;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class LongOutageCampaignTest {
  private static final long FIRST_SEED = Long.getLong("kestrel.seed", 1);
  private static final long SEED_COUNT = Long.getLong("outages.seedCount", 2);

  static Stream<Arguments> listRuns() {
    return Stream.of(LongOutageCampaign.Variant.values())
        .flatMap(
            variant ->
                LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .mapToObj(seed -> Arguments.of(variant, seed)));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void everyVoterRecoversTheWholeLedger(LongOutageCampaign.Variant variant, long seed) {
    new LongOutageCampaign(variant, seed).runScenario();
  }
}
