"""Runs 'kestrel bench', and prints where the time of its measured period went."""

import argparse
import csv
import json
import math
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter
from datetime import datetime
from pathlib import Path

from checker.proc_sampler import ProcSampler

STAGES = ("certification", "validation", "log_sync", "agreement", "global_order", "execution")
SLOW_SECOND_COUNT = 4


def get_quantile(sorted_values, fraction):
    return sorted_values[max(0, math.ceil(fraction * len(sorted_values)) - 1)]


def format_number(value):
    if value is None:
        return "inf"
    return f"{value:.1f}" if value < 10 else f"{value:.0f}"


def format_requests(report):
    yield f"saved/s {report['saved_per_s']:.0f}, violations {len(report['violations'])}"
    for name, region in report["regions"].items():
        yield (
            f"{name} p50 {format_number(region['p50_ms'])} p99 {format_number(region['p99_ms'])}"
            f" refused {region['refused']} unknown {region['unknown']}"
        )


def format_stages(report):
    yield "stage, mean ms at: half, 90%, last replica"
    for stage in STAGES:
        means = sorted(
            (replica["stages_ms"][stage], replica["id"])
            for replica in report["replicas"]
            if stage in replica["stages_ms"]
        )
        if means:
            cells = (format_number(get_quantile(means, share)[0]) for share in (0.5, 0.9, 1))
            yield f"{stage} {' '.join(cells)} {means[-1][1]}"


def format_shares(seconds):
    kinds = ("user", "kernel", "queued", "disk")
    shares = [100 * seconds[kind] / seconds["elapsed"] for kind in kinds]
    return " ".join(format_number(share) for share in [*shares, max(0, 100 - sum(shares))])


def format_threads(report, sampler):
    """Splits the replicas at the 90% of their mean time from a request to its execution."""
    replica_ids = [
        replica["id"]
        for replica in sorted(
            report["replicas"],
            key=lambda r: sum(r["stages_ms"].get(s, 0) for s in ("certification", "global_order")),
        )
        if replica["id"] in sampler.seconds
    ]
    split_index = math.ceil(0.9 * len(replica_ids))
    yield "thread, % in: user, kernel, run queue, disk, sleep"
    for label, ids in (("first90", replica_ids[:split_index]), ("last", replica_ids[split_index:])):
        for group in ("replica", "log") if ids else ():
            total = sum((sampler.seconds[replica_id][group] for replica_id in ids), Counter())
            yield f"{label} {group} {format_shares(total)}"
    yield "last: " + " ".join(replica_ids[split_index:])


def format_machine(seconds):
    def get_rate(*kinds):
        return format_number(sum(seconds[kind] for kind in kinds) / seconds["elapsed"])

    return (
        f"user {get_rate('user', 'nice')} kernel {get_rate('kernel', 'irq', 'softirq')}"
        f" idle {get_rate('idle', 'iowait')} steal {get_rate('steal')} io {get_rate('io_stall')}"
    )


def format_cores(sampler):
    machine = sum(sampler.intervals, Counter())
    yield f"cores: {format_machine(machine)}"
    cores = Counter()
    for groups in sampler.seconds.values():
        for group, seconds in groups.items():
            cores[group] += (seconds["user"] + seconds["kernel"]) / machine["elapsed"]
    yield " ".join(f"{group} {format_number(count)}" for group, count in cores.most_common())


def read_causes(output_directory, start_time):
    """Returns the second and the cause of each slow_second event since start_time."""
    causes = []
    for log_file in (output_directory / "logs").glob("*.log"):
        for line in log_file.read_text().splitlines():
            if "event=slow_second" in line:
                logged_time = datetime.fromisoformat(line.split()[0].removeprefix("time="))
                second = logged_time.timestamp() - start_time
                if second >= 0:
                    causes.append((second, line.partition("cause=")[2].split()[0]))
    return causes


def format_slow_seconds(output_directory, sampler, start_time):
    worst_p99_ms = {}
    with (output_directory / "timeline.csv").open() as file:
        for row in csv.DictReader(file):
            second, p99_ms = int(float(row["start_s"])), float(row["p99_ms"])
            if 0 <= second < len(sampler.intervals) and float(row["offered_per_s"]) > 0:
                cell = (math.inf if math.isnan(p99_ms) else p99_ms, row["region"])
                worst_p99_ms[second] = max(cell, worst_p99_ms.get(second, cell))
    seconds = sorted(worst_p99_ms, key=worst_p99_ms.get)
    yield f"median second's p99 {worst_p99_ms[get_quantile(seconds, 0.5)][0]:.0f}; slowest:"
    causes = read_causes(output_directory, start_time)
    for second in sorted(seconds[-SLOW_SECOND_COUNT:]):
        p99_ms, region = worst_p99_ms[second]
        counts = Counter(cause for logged, cause in causes if second <= logged < second + 3)
        cause = " ".join(name for name, _ in counts.most_common(1))
        yield f"{second}s {region} {p99_ms:.0f} {format_machine(sampler.intervals[second])} {cause}"
    counts = Counter(cause for _, cause in causes)
    yield "causes: " + " ".join(f"{name} {count}" for name, count in counts.most_common())


def sample_each_second(sampler, duration_s):
    start_s = time.monotonic()
    for second in range(int(duration_s) + 1):
        time.sleep(max(0, start_s + second - time.monotonic()))
        sampler.take_sample()


def run_bench(options, bench_options, data_directory):
    """Returns the exit code, the sampler, and the wall time at the end of the warm-up."""
    duration_s = tomllib.loads(options.workload_file.read_text())["duration_s"]
    sampler = ProcSampler(data_directory)
    thread = threading.Thread(target=sample_each_second, args=(sampler, duration_s), daemon=True)
    command = [options.launcher, "bench", options.workload_file, *bench_options]
    command += ["--output-directory", options.output_directory, "--data-directory", data_directory]
    start_time = None
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        for line in process.stdout:
            print(line, end="", flush=True)
            if line.startswith("Measuring for"):
                start_time = time.time()
                thread.start()
    if start_time is not None:
        thread.join()
    return process.returncode, sampler, start_time


def run_command(arguments):
    parser = argparse.ArgumentParser(prog="bin/profile-run", description=__doc__)
    parser.add_argument("launcher", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("workload_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--data-directory", type=Path)
    options, bench_options = parser.parse_known_args(arguments)
    report_file = options.output_directory / "report.json"
    report_file.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=options.data_directory) as data_directory:
        exit_code, sampler, start_time = run_bench(
            options, bench_options, Path(data_directory).resolve()
        )
    if report_file.exists():
        report = json.loads(report_file.read_text())
        for lines in (
            format_requests(report),
            format_stages(report),
            format_threads(report, sampler),
            format_cores(sampler),
            format_slow_seconds(options.output_directory, sampler, start_time),
        ):
            print("\n".join(lines))
    return exit_code


if __name__ == "__main__":
    sys.exit(run_command(sys.argv[1:]))
