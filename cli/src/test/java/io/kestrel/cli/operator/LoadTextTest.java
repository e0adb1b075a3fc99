package io.kestrel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.AdmissionStatus;
import io.kestrel.support.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadTextTest {
  @Test
  void sumsTheRatesAndNamesTheFullestVoter() {
    RegionStatus status =
        createStatus(
            new AdmissionStatus(900, 0.2, "execution", 0, 0, List.of()),
            new AdmissionStatus(100, 0.95, "certification", 40, 7, List.of(12, 3)));

    assertThat(LoadText.formatTable(List.of(status)))
        .containsPattern("lagos +1000 +5% +certification at lagos-1 +at least 7: 12, 3");
  }

  @Test
  void omitsARegionWithoutTraffic() {
    assertThat(
            LoadText.formatTable(List.of(createStatus(AdmissionStatus.IDLE, AdmissionStatus.IDLE))))
        .isEmpty();
  }

  private static RegionStatus createStatus(AdmissionStatus first, AdmissionStatus second) {
    return new RegionStatus(
        "lagos",
        true,
        false,
        "",
        List.of(createVoter("lagos-0", first), createVoter("lagos-1", second)),
        null);
  }

  private static RegionStatus.VoterRow createVoter(String name, AdmissionStatus admission) {
    return new RegionStatus.VoterRow(
        name,
        "follower",
        0L,
        0L,
        "",
        "",
        VoterDiagnosis.create(name, null, List.of(), 1),
        List.of(),
        Json.createTree(Map.of("admission", admission)));
  }
}
