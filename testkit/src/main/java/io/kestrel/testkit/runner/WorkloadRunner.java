package io.kestrel.testkit.runner;

import io.kestrel.server.local.PortReservations;
import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.report.Report;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Runs a whole workload on this machine. */
public final class WorkloadRunner {
  private WorkloadRunner() {}

  /** Returns the report, having written it and the run's record to the output directory. */
  public static Report runWorkload(Workload workload, RunOptions options)
      throws IOException, InterruptedException {
    try (PortReservations ports = new PortReservations()) {
      RunPlan plan =
          RunPlan.create(workload, options.engineName(), (_, _) -> ports.reserveAddress());
      plan.requireEnoughHeap();
      Path directory = options.dataDirectory().resolve("kestrel-" + UUID.randomUUID());
      try (HostRun run =
          new HostRun(plan, HostRole.createForWholeRun(workload), options, directory)) {
        HostRecord record = run.execute();
        EntrySource ledger =
            run.stopReplicas()
                .orElseThrow(
                    () -> new RunFailure("no correct member holds the whole ledger; see the logs"));
        options.progress().accept("Checking the record against the ledger");
        return new RunEvaluator(plan, List.of(record))
            .evaluateRun(run.getSubmissions(), ledger, options);
      }
    }
  }
}
