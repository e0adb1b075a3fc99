import unittest
from collections import Counter

from checker.proc_sampler import TICKS_PER_S, parse_thread
from checker.time_profile import format_shares, format_stages


class TimeProfileTest(unittest.TestCase):
    def test_parses_thread_name_with_spaces_and_parentheses(self):
        stat = f"7 (C2 Compiler (1) x) D 1 1 1 0 -1 0 0 0 0 0 {2 * TICKS_PER_S} {TICKS_PER_S} 0 0"

        self.assertEqual(
            parse_thread(stat, "3000000000 500000000 9"),
            ("compiler", "D", {"user": 2, "kernel": 1, "queued": 0.5}),
        )

    def test_reports_median_ninetieth_percentile_and_last_replica(self):
        replicas = [{"id": f"r{n}", "stages_ms": {"agreement": 10 * n}} for n in range(20, 0, -1)]

        self.assertEqual(
            list(format_stages({"replicas": replicas}))[1:], ["agreement 100 180 200 r20"]
        )

    def test_counts_remaining_time_as_sleep(self):
        seconds = Counter(user=2, kernel=1, queued=3, disk=0.5, elapsed=10)

        self.assertEqual(format_shares(seconds), "20 10 30 5.0 35")
