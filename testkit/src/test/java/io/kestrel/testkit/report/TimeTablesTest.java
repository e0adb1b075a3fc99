package io.kestrel.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.profile.MachineProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeTablesTest {
  private static final Report.Lateness PUNCTUAL = new Report.Lateness(10, 1, 20, 500);

  @Test
  void givesHalfNinetyPercentAndTheLastOfEachRolesMachines() {
    List<MachineProfile> machines = new ArrayList<>();
    for (int index = 20; index >= 1; index--) {
      machines.add(createMachine(index, MachineProfile.Role.REPLICA, "ordering", 0));
    }
    machines.add(createMachine(99, MachineProfile.Role.BANKS, "kestrel-client", 0));

    List<List<List<String>>> tables = new TimeTables(machines, List.of()).listTables();

    assertThat(tables).hasSize(2);
    assertThat(tables.get(0))
        .contains(
            List.of("machine busy, %", "10", "18", "20", "node20"),
            List.of("threads 'ordering', cores", "0.10", "0.18", "0.20", "process20"),
            List.of("  waits for a core, %", "20", "36", "40", "process20"))
        .noneMatch(row -> row.getFirst().startsWith("disk wait"));
    assertThat(tables.get(1)).contains(List.of("machine busy, %", "99", "99", "99", "node99"));
  }

  @Test
  void saturatedReplicaIsNoLimitOfTheLoadGenerator() {
    List<MachineProfile> machines =
        List.of(
            createMachine(1, MachineProfile.Role.REPLICA, "ordering", 100),
            createMachine(2, MachineProfile.Role.BANKS, "C2 CompilerThre", 100),
            createMachine(3, MachineProfile.Role.BANKS, "kestrel-client", 1));

    assertThat(HarnessLimits.findLimits(PUNCTUAL, PUNCTUAL, PUNCTUAL, false, machines)).isEmpty();
  }

  @Test
  void namesEachLimitOfTheLoadGenerator() {
    Report.Lateness late = new Report.Lateness(10, 1, 75, 500);
    List<MachineProfile> machines =
        List.of(createMachine(3, MachineProfile.Role.BANKS, "kestrel-client", 10));

    assertThat(HarnessLimits.findLimits(PUNCTUAL, late, PUNCTUAL, true, machines))
        .containsExactly(
            "the SDK's threads ran 75 ms late at p99",
            "a thread of the banks had no idle time in processes=[process3]",
            "a bank process reached its limit of open files");
  }

  private static MachineProfile createMachine(
      int percent, MachineProfile.Role role, String threadName, double saturatedPercent) {
    var threads =
        new MachineProfile.ThreadGroupProfile(
            percent / 100.0, percent, 0, 2 * percent, saturatedPercent);
    var process =
        new MachineProfile.ProcessProfile("process" + percent, role, Map.of(threadName, threads));
    return new MachineProfile("node" + percent, 4, percent, 0, null, 0, List.of(process));
  }
}
