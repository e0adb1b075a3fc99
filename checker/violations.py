"""The promises, as docs/process-tests.md lists them, and their violations."""

from collections import Counter
from enum import Enum

MAX_DETAILS_PER_PROMISE = 10


class Promise(Enum):
    RECEIPTS = "P1"
    ONE_SEQUENCE = "P2"
    READS = "P3"
    AT_MOST_ONCE = "P4"
    MEMBERSHIP = "P5"
    AVAILABILITY = "P6"
    MONEY = "P7"
    RECOVERY = "P8"
    FINAL_REFUSALS = "D1"
    ONLY_SUBMITTED_TRANSFERS = "D2"
    REAL_TIME_ORDER = "D3"
    COMPLETE_STATEMENTS = "D4"
    CHAIN_TIME = "D5"
    ACCURATE_REPORT = "D6"


class Violations:
    """Counts all violations, and keeps the details of the first few of each promise."""

    def __init__(self):
        self.counts = Counter()
        self.details = []

    def add_violation(self, promise, detail):
        self.counts[promise] += 1
        if self.counts[promise] <= MAX_DETAILS_PER_PROMISE:
            self.details.append((promise, detail))

    def format_lines(self):
        lines = [f"{promise.value}: {detail}" for promise, detail in self.details]
        for promise, count in self.counts.items():
            if count > MAX_DETAILS_PER_PROMISE:
                lines.append(f"{promise.value}: {count - MAX_DETAILS_PER_PROMISE} more")
        return lines
