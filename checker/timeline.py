"""Derives from a run's events when each region must commit, and when it must refuse."""

import math
from collections import namedtuple
from itertools import count, groupby, product, takewhile

from checker.clusters import compute_fault_tolerance
from checker.record import RecordError

DEFAULT_REPLICAS = {"frankfurt": 13, "singapore": 10, "sao-paulo": 7, "lagos": 4, "sydney": 4}
STOPPING_ACTIONS = {"kill", "pause", "isolate"}
DEGRADING_ACTIONS = {
    "lie",
    "slow",
    "throttle",
    "restart",
    "periodic_pause",
    "slow_disk",
    "hung_disk",
    "packet_loss",
}
# A killed replica's event completes when its process starts. It counts as degraded for this long
# afterwards, by the state of its disk.
RECOVERY_SECONDS = {"intact": 5, "old": 15, "empty": 15}

COMMITS, REFUSES = "commits", "refuses"

# `options` is the event's table in the workload file.
Event = namedtuple("Event", "action region replicas start_s end_s options")
Interval = namedtuple("Interval", "expectation start_s end_s")


def list_events(workload, report):
    """Pairs each event of the report with its table in the workload file."""
    occurrences = []
    for options in workload.get("events", []):
        first_s = options["at_s"]
        times_s = count(first_s, options["every_s"]) if "every_s" in options else [first_s]
        for time_s in takewhile(lambda time_s: time_s < workload["duration_s"], times_s):
            occurrences.append((time_s, options))
    tables = [options for _, options in sorted(occurrences, key=lambda pair: pair[0])]
    actual = [(event["action"], event["region"]) for event in report["events"]]
    expected = [(options["action"], options.get("region")) for options in tables]
    if actual != expected:
        raise RecordError(f"report.json has events={actual}, expected {expected}")
    return [
        Event(
            event["action"],
            event["region"],
            set(event["replicas"]),
            event["started_s"],
            math.inf if event["completed_s"] is None else event["completed_s"],
            options,
        )
        for event, options in zip(report["events"], tables)
    ]


def get_recovery_end(event):
    is_kill = event.action == "kill"
    return event.end_s + (RECOVERY_SECONDS[event.options.get("disk", "intact")] if is_kill else 0)


class Timeline:
    def __init__(self, workload, report, external_events=()):
        self.events = [*list_events(workload, report), *external_events]
        self.genesis_counts = workload.get("topology", {}).get("replicas", DEFAULT_REPLICAS)
        times_s = {-workload.get("warmup_s", 0), workload["duration_s"], math.inf}
        for event in self.events:
            times_s |= {event.start_s, event.end_s, get_recovery_end(event)}
        self.boundaries_s = sorted(times_s)

    def list_intervals(self, region):
        """Returns the maximal intervals with one expectation for the banks of `region`."""
        steps = zip(self.boundaries_s, self.boundaries_s[1:])
        intervals = []
        for expectation, group in groupby(
            steps, lambda step: self.get_expectation(region, step[0])
        ):
            group = list(group)
            intervals.append(Interval(expectation, group[0][0], group[-1][1]))
        return intervals

    def get_expectation(self, region, time_s):
        """Returns COMMITS, REFUSES, or None if either is allowed."""
        voter_counts = dict(self.genesis_counts)
        for event in self.events:
            if event.end_s <= time_s:
                update_voter_counts(voter_counts, event)
                if event.action == "retire_region" and event.region == region:
                    region = event.options["successor"]
        current_events = [
            event for event in self.events if event.start_s <= time_s < get_recovery_end(event)
        ]
        stopped, impaired = set(), set()
        for name, voter_count in voter_counts.items():
            events = [event for event in current_events if event.region == name]
            stopped_count, impaired_count = count_faulty_voters(events, time_s)
            if stopped_count > compute_fault_tolerance(voter_count):
                stopped.add(name)
            if impaired_count > compute_fault_tolerance(voter_count):
                impaired.add(name)
        if region in stopped:
            is_changing = any(
                event.region == region and event.action not in STOPPING_ACTIONS | DEGRADING_ACTIONS
                for event in current_events
            )
            return None if is_changing else REFUSES
        for group in list_connected_groups(voter_counts.keys() - impaired, current_events):
            if region in group and 2 * len(group) > len(voter_counts):
                return COMMITS
        return None


def update_voter_counts(voter_counts, event):
    if event.action in ("join", "add_region"):
        voter_counts[event.region] = voter_counts.get(event.region, 0) + len(event.replicas)
    elif event.action == "leave":
        voter_counts[event.region] -= len(event.replicas)
    elif event.action == "retire_region":
        del voter_counts[event.region]


def count_faulty_voters(events, time_s):
    """Returns the numbers of voters that cannot vote, and of those that may fail to vote."""
    stopped, impaired = set(), set()
    for event in events:
        if event.action in STOPPING_ACTIONS and time_s < event.end_s:
            stopped |= event.replicas
        if event.action in STOPPING_ACTIONS | DEGRADING_ACTIONS:
            impaired |= event.replicas
    return len(stopped), len(impaired)


def list_connected_groups(regions, events):
    """Yields the largest subsets of `regions` that no partition divides."""
    partitions = [event.options["sides"] for event in events if event.action == "partition"]
    for chosen_sides in product(*partitions):
        group = set(regions)
        for sides, chosen_side in zip(partitions, chosen_sides):
            group -= set().union(*sides) - set(chosen_side)
        yield group
