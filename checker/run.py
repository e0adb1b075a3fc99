"""Applies every check to one run."""

from checker.availability import check_availability
from checker.external_events import read_external_events
from checker.history import History
from checker.ledger import Ledger
from checker.reads import check_probes, check_reads
from checker.record import Record
from checker.report import check_counts, check_events, check_replicas
from checker.timeline import Timeline
from checker.violations import Violations


def check_run(workload_file, output_directory, external_events_file=None):
    """Returns the violations, and a line that says how much was checked."""
    record = Record(workload_file, output_directory)
    external_events = (
        read_external_events(external_events_file, record.report) if external_events_file else ()
    )
    timeline = Timeline(record.workload, record.report, external_events)
    violations = Violations()
    ledger = Ledger(record, violations)
    history = History(record, ledger, violations)
    check_reads(record.reads, ledger, history, violations)
    check_probes(record.probes, history, violations)
    check_replicas(record.report, ledger, violations)
    check_events(record.report, violations)
    check_counts(record.report, history, violations)
    check_availability(timeline, history, violations)
    summary = (
        f"{len(ledger.results):,} entries, {history.submission_count:,} submissions,"
        f" {len(record.reads):,} reads, {len(timeline.events)} events"
    )
    return violations, summary
