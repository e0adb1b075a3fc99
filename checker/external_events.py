"""Reads the faults that were injected from outside the runner, such as a power loss."""

import tomllib

from checker.record import RecordError
from checker.timeline import RECOVERY_SECONDS, STOPPING_ACTIONS, Event

TIME_KEYS = {"action", "at_s", "duration_s"}
REQUIRED_KEYS = dict.fromkeys(STOPPING_ACTIONS, {"region", "replicas"}) | {"partition": {"sides"}}
OPTIONAL_KEYS = {"kill": {"disk"}, "partition": {"one_way"}}


def read_external_events(path, report):
    try:
        document = tomllib.loads(path.read_text())
        require(document.keys() == {"events"}, f"keys={sorted(document)}, expected only events")
        return [parse_event(options, report) for options in document["events"]]
    except (ValueError, TypeError, AttributeError, RecordError) as error:
        raise RecordError(f"{path} is malformed: {error}") from error


def parse_event(options, report):
    action = options.get("action")
    require(action in REQUIRED_KEYS, f"{action=}, expected one of {sorted(REQUIRED_KEYS)}")
    expected_keys = TIME_KEYS | REQUIRED_KEYS[action]
    require(
        options.keys() - OPTIONAL_KEYS.get(action, set()) == expected_keys,
        f"{action=} has keys={sorted(options)}, expected {sorted(expected_keys)}",
    )
    disk, start_s, duration_s = (
        options.get("disk", "intact"),
        options["at_s"],
        options["duration_s"],
    )
    require(disk in RECOVERY_SECONDS, f"{disk=}, expected one of {sorted(RECOVERY_SECONDS)}")
    require(duration_s > 0, f"{duration_s=}, expected a positive number")
    region, replicas = options.get("region"), set(options.get("replicas", ()))
    regions = set().union(*options["sides"]) if action == "partition" else {region}
    members = {row["id"] for row in report["replicas"] if row["region"] == region}
    unknown_names = (regions - {row["region"] for row in report["replicas"]}) | (replicas - members)
    require(not unknown_names, f"report.json has no {sorted(unknown_names)} for {options}")
    return Event(action, region, replicas, start_s, start_s + duration_s, options)


def require(condition, detail):
    if not condition:
        raise RecordError(detail)
