"""The command line. Exit codes: 0 no violation, 1 a violation, 2 unreadable input."""

import argparse
import sys
from pathlib import Path

from checker.record import RecordError
from checker.run import check_run


def run_command(arguments):
    parser = argparse.ArgumentParser(
        prog="bin/check-run",
        description="Checks a 'kestrel bench' run against the promises in docs/process-tests.md.",
    )
    parser.add_argument("workload_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--external-events",
        type=Path,
        metavar="FILE",
        help="a TOML file of the faults that were injected from outside the runner",
    )
    options = parser.parse_args(arguments)
    try:
        violations, summary = check_run(
            options.workload_file, options.output_directory, options.external_events
        )
    except (OSError, RecordError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    for line in violations.format_lines():
        print(line)
    print(f"{summary}: {violations.counts.total()} violations")
    return 1 if violations.counts else 0


if __name__ == "__main__":
    sys.exit(run_command(sys.argv[1:]))
