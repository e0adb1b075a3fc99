"""Samples the scheduler's counters of a run's replicas, and of the machine, from Linux's /proc."""

import os
import time
from collections import Counter, defaultdict
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
MACHINE_FIELDS = ("user", "nice", "kernel", "idle", "iowait", "irq", "softirq", "steal")
# The first matching prefix of a thread's name gives its group.
THREAD_GROUPS = {
    "replica": "replica",
    "datagram": "datagram",
    "api": "api",
    "storage-log": "log",
    "storage": "storage",
    "C1 ": "compiler",
    "C2 ": "compiler",
    "GC ": "collector",
    "VM ": "collector",
}


def get_thread_group(thread_name):
    return next((v for k, v in THREAD_GROUPS.items() if thread_name.startswith(k)), "worker")


def parse_thread(stat, schedstat):
    """Returns a thread's group, its state, and its seconds since it started."""
    name, _, rest = stat.partition("(")[2].rpartition(") ")
    fields = rest.split()
    seconds = {
        "user": int(fields[11]) / TICKS_PER_S,
        "kernel": int(fields[12]) / TICKS_PER_S,
        "queued": int(schedstat.split()[1]) / 1e9,
    }
    return get_thread_group(name), fields[0], seconds


def read_machine():
    """Returns the seconds of all cores by kind, and those in which a task waited for a disk."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    seconds = Counter({k: int(v) / TICKS_PER_S for k, v in zip(MACHINE_FIELDS, ticks)})
    pressure = Path("/proc/pressure/io").read_text().split()[4]
    seconds["io_stall"] = int(pressure.removeprefix("total=")) / 1e6
    return seconds


def find_replicas(data_directory):
    """Returns the /proc directory of each replica whose configuration is in data_directory."""
    replicas = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_bytes().split(b"\0")
        except (FileNotFoundError, ProcessLookupError):
            continue
        for argument in map(os.fsdecode, arguments):
            if argument.startswith(str(data_directory)) and argument.endswith(".toml"):
                replicas[Path(argument).parent.name] = process
    return replicas


class ProcSampler:
    """Adds up the intervals between calls of take_sample."""

    def __init__(self, data_directory):
        self.data_directory = data_directory
        # By replica and thread group: user, kernel, queued, disk and elapsed seconds.
        self.seconds = defaultdict(lambda: defaultdict(Counter))
        # For each interval, the machine's seconds with "elapsed".
        self.intervals = []
        self.previous_threads = {}
        self.previous_machine = None

    def take_sample(self):
        machine = read_machine()
        machine["elapsed"] = time.monotonic()
        elapsed_s = 0
        if self.previous_machine is not None:
            self.intervals.append(machine - self.previous_machine)
            elapsed_s = self.intervals[-1]["elapsed"]
        self.previous_machine = machine
        for replica_id, process in find_replicas(self.data_directory).items():
            try:
                for thread in (process / "task").iterdir():
                    self.sample_thread(replica_id, thread, elapsed_s)
            except (FileNotFoundError, ProcessLookupError):
                continue  # It has ended. The next sample covers the threads that remain.

    def sample_thread(self, replica_id, thread, elapsed_s):
        group, state, seconds = parse_thread(
            (thread / "stat").read_text(), (thread / "schedstat").read_text()
        )
        previous = self.previous_threads.get(thread)
        self.previous_threads[thread] = seconds
        if previous is not None:
            total = self.seconds[replica_id][group]
            total.update({kind: value - previous[kind] for kind, value in seconds.items()})
            # The kernel has no counter of uninterruptible sleep, so the state is sampled.
            total.update(elapsed=elapsed_s, disk=elapsed_s if state == "D" else 0)
