package io.kestrel.paymentfiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Look-ups fit their timeout on a slow link, and reach their full size on a fast one. */
class LookupSizerTest {
  private Duration elapsedTime = Duration.ZERO;
  private final LookupSizer sizer = new LookupSizer(() -> elapsedTime.toNanos());

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void readsReceiptsOnASlowLinkWithinAThirdOfTheTimeout(int absentIdCount) {
    readPages(absentIdCount, idCount -> computeSlowLinkDuration(16 * idCount));

    assertThat(readPages(2_000, idCount -> computeSlowLinkDuration(250 * idCount)))
        .map(idCount -> computeSlowLinkDuration(250 * idCount))
        .allSatisfy(duration -> assertThat(duration).isLessThan(Duration.ofSeconds(10)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 600, 4_600})
  void reachesTheFullSizeAtAnyFixedLatency(long latencyMillis) {
    assertThat(readPages(3_010, _ -> Duration.ofMillis(latencyMillis)))
        .containsExactly(64, 128, 256, 512, 1_024, 1_024, 2);
  }

  /** Four voters each send {@code byteCount} bytes through one link of 256 kbit/s. */
  private static Duration computeSlowLinkDuration(int byteCount) {
    return Duration.ofMillis(4L * 8 * byteCount / 256);
  }

  private List<Integer> readPages(int idCount, Function<Integer, Duration> getDuration) {
    List<UUID> ids = IntStream.range(0, idCount).mapToObj(index -> new UUID(0, index)).toList();
    List<List<UUID>> pages = new ArrayList<>();
    sizer.readPages(
        ids,
        page -> {
          pages.add(page);
          elapsedTime = elapsedTime.plus(getDuration.apply(page.size()));
        });
    assertThat(pages.stream().flatMap(List::stream).toList()).isEqualTo(ids);
    return pages.stream().map(List::size).toList();
  }
}
