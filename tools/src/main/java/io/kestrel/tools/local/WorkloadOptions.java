package io.kestrel.tools.local;

import io.kestrel.command.OutputOptions;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.support.InputException;
import io.kestrel.testkit.baseline.MergeProtocols;
import io.kestrel.testkit.report.Report;
import io.kestrel.testkit.report.ReportTables;
import io.kestrel.testkit.runner.RunOptions;
import io.kestrel.testkit.workload.Workload;
import io.kestrel.testkit.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of every command that runs or evaluates a workload. */
class WorkloadOptions {
  @Parameters(index = "0", paramLabel = "FILE", description = "The workload file.")
  private Path file;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "Where to write the record, the report and the replicas' logs.")
  private Path outputDirectory;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where the replicas keep their data during the run. Default: ${DEFAULT-VALUE}.")
  private Path dataDirectory;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Scale the rate curve so that its peak is N transfers/s.")
  private @Nullable Double peakRate;

  @Option(
      names = "--engine",
      paramLabel = "NAME",
      defaultValue = AgreementEngines.DEFAULT_NAME,
      description = "The local agreement protocol of every cluster. Default: ${DEFAULT-VALUE}.")
  private String engineName;

  @Option(
      names = "--report-only",
      description = "Check everything, but write no file with a row per submission, read or entry.")
  private boolean reportOnly;

  @Option(
      names = "--merge",
      paramLabel = "NAME",
      defaultValue = MergeProtocols.DEFAULT_NAME,
      description =
          "How the chains become one order: cuts, or for comparison timestamps or rounds:WINDOW."
              + " Default: ${DEFAULT-VALUE}.")
  private String mergeName;

  Workload readWorkload() {
    Workload workload = WorkloadParser.parseFile(file);
    return peakRate == null ? workload : workload.scaleToPeakRate(peakRate);
  }

  RunOptions createRunOptions(OutputOptions output) {
    if (!AgreementEngines.NAMES.contains(engineName)) {
      throw new InputException(
          "--engine=%s, expected one of %s".formatted(engineName, AgreementEngines.NAMES));
    }
    return new RunOptions(
        outputDirectory, dataDirectory, engineName, mergeName, reportOnly, output::printProgress);
  }

  /** Returns the arguments with which another process runs the same workload. */
  List<String> listWorkloadArguments() {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                file.toAbsolutePath().toString(),
                "--engine=" + engineName,
                "--merge=" + mergeName));
    if (peakRate != null) {
      arguments.add("--rate=" + peakRate);
    }
    return arguments;
  }

  /** Prints the summary and returns the exit code. */
  int printReport(Report report, OutputOptions output) {
    output.print(
        report,
        ReportTables.formatSummary(report) + "Report: " + outputDirectory.resolve("report.html"));
    return report.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
