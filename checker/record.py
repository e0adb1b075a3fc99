"""Reads a workload file and the files that `kestrel bench` wrote for it."""

import csv
import json
import tomllib
from collections import namedtuple
from operator import itemgetter

MICROS_PER_SECOND = 1_000_000
SUBMISSION_COLUMNS = (
    "region bank transfer_id amount kind scheduled_us completed_us status position result"
)
READ_COLUMNS = (
    "bank started_us completed_us ledger_size ledger_root account balance transfer_id position"
)

Submission = namedtuple("Submission", SUBMISSION_COLUMNS)
Read = namedtuple("Read", READ_COLUMNS)
PROBE_COLUMNS = "bank started_us completed_us ledger_size ledger_root stale process"
Probe = namedtuple("Probe", PROBE_COLUMNS)


class RecordError(Exception):
    """A file is not in its documented format."""


def parse_optional(cell):
    return int(cell) if cell else None


def create_transfer_key(bank, transfer_id):
    """A transfer ID is unique per bank. Both arguments are in their CSV form."""
    return f"{bank}/{transfer_id}"


class Record:
    """The large files are read row by row on each call."""

    def __init__(self, workload_file, output_directory):
        self.output_directory = output_directory
        defaults = {
            "name": workload_file.name.removesuffix(".toml"),
            "warmup_s": 20,
            "duration_s": 60,
        }
        try:
            self.workload = defaults | tomllib.loads(workload_file.read_text())
            self.report = json.loads((output_directory / "report.json").read_text())
        except ValueError as error:
            raise RecordError(f"{workload_file} or report.json is malformed: {error}") from error
        if self.report["name"] != self.workload["name"]:
            raise RecordError(
                f"report.json has name={self.report['name']}, expected {self.workload['name']}"
            )
        self.reads = [
            Read(*map(int, row[:4]), row[4], *map(parse_optional, row[5:7]), row[7], row[8])
            for row in self.read_rows("reads.csv", READ_COLUMNS)
        ]
        # A record that follows only the fixed interface has no probes.
        has_probes = (output_directory / "probes.csv").exists()
        self.probes = [
            Probe(*map(int, row[:4]), row[4], row[5] == "true", int(row[6]))
            for row in (self.read_rows("probes.csv", PROBE_COLUMNS) if has_probes else ())
        ]

    def read_rows(self, file_name, columns):
        with open(self.output_directory / file_name, newline="") as file:
            rows = csv.reader(file)
            header = next(rows, [])
            if not set(columns.split()) <= set(header):
                raise RecordError(f"{file_name} has columns={header}, expected {columns}")
            yield from map(itemgetter(*map(header.index, columns.split())), rows)

    def read_submissions(self):
        for row in self.read_rows("history.csv", SUBMISSION_COLUMNS):
            region, bank, id, amount, kind, scheduled, completed, status, position, result = row
            yield Submission(
                region,
                int(bank),
                id,
                int(amount),
                kind,
                int(scheduled),
                parse_optional(completed),
                status,
                parse_optional(position),
                result,
            )

    def read_ledger_values(self):
        """Yields the bytes of the genesis, and then those of each entry."""
        with open(self.output_directory / "ledger.bin", "rb") as file:
            while length := file.read(4):
                yield file.read(int.from_bytes(length, "big"))
