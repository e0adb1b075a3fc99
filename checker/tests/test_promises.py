"""Each test changes a correct record in one way, and expects exactly one promise to be violated."""

import io
import struct
import tempfile
import unittest
from contextlib import redirect_stderr, redirect_stdout
from hashlib import sha256
from pathlib import Path
from uuid import UUID

from checker.__main__ import run_command
from checker.record import Record, RecordError
from checker.run import check_run
from checker.tests.sample_run import (
    CREDIT_LIMIT,
    DURATION_S,
    SampleRun,
    encode_command,
    encode_command_entry_body,
    encode_list,
    encode_member,
    encode_membership,
    encode_retirement,
)
from checker.violations import Promise

MEMBERSHIP_POSITION = 2
FIRST_TRANSFER_POSITION = 3
FIRST_TRANSFER_ID = str(UUID(int=0))
END_US = DURATION_S * 1_000_000


class RecordTest(unittest.TestCase):
    def setUp(self):
        self.sample = SampleRun()
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def find_violated_promises(self):
        violations, _ = check_run(self.directory / "workload.toml", self.directory)
        return set(violations.counts)

    def assert_violates(self, *promises):
        self.sample.write_files(self.directory)
        self.assertEqual(self.find_violated_promises(), set(promises))

    def replace_text(self, file_name, old, new):
        self.sample.write_files(self.directory)
        path = self.directory / file_name
        path.write_text(path.read_text().replace(old, new, 1))

    def change_last_transfer(self, **fields):
        self.sample.entries[-1].update(fields)
        self.sample.submissions[-1].update(fields)


class SubmissionTest(RecordTest):
    def test_accepts_retry_conflict_and_refused_retry(self):
        first = self.sample.submissions[0]
        self.sample.submissions += [
            first | dict(kind="retry"),
            first | dict(kind="conflict", status="conflict", amount=2),
            first | dict(kind="retry", status="refused", position=None),
        ]
        self.assert_violates()

    def test_rejects_lost_transfer(self):
        self.sample.entries.pop()
        self.assert_violates(Promise.RECEIPTS)

    def test_rejects_moved_transfer(self):
        self.sample.submissions[-1]["position"] -= 1
        self.assert_violates(Promise.RECEIPTS)

    def test_rejects_receipt_with_another_result(self):
        self.sample.submissions[0]["result"] = "insufficient_funds"
        self.assert_violates(Promise.RECEIPTS)

    def test_rejects_conflict_reported_as_saved(self):
        self.sample.submissions.append(self.sample.submissions[0] | dict(kind="conflict", amount=2))
        self.assert_violates(Promise.RECEIPTS)

    def test_rejects_transfer_id_recorded_twice(self):
        self.sample.submit_transfer(bank=0, second=0)
        self.sample.submissions.pop()
        self.assert_violates(Promise.AT_MOST_ONCE, Promise.ONLY_SUBMITTED_TRANSFERS)

    def test_rejects_recorded_refusal(self):
        self.sample.submissions[-1].update(status="refused", position=None)
        self.assert_violates(Promise.FINAL_REFUSALS)

    def test_rejects_transfer_without_submission(self):
        self.sample.submissions.pop()
        self.assert_violates(Promise.ONLY_SUBMITTED_TRANSFERS)

    def test_rejects_transfer_ordered_before_earlier_receipt(self):
        self.sample.submissions[0].update(scheduled_us=2000, completed_us=3000)
        self.assert_violates(Promise.REAL_TIME_ORDER)

    def test_rejects_unknown_outcome(self):
        self.sample.submissions[0].update(status="unknown", position=None)
        self.assert_violates(Promise.RECOVERY)


class LedgerTest(RecordTest):
    def test_rejects_gap_in_export(self):
        self.replace_text("ledger.csv", "\n5,transfer", "\n6,transfer")
        self.assertEqual(self.find_violated_promises(), {Promise.ONE_SEQUENCE})

    def test_rejects_overdraft(self):
        self.change_last_transfer(amount=CREDIT_LIMIT - DURATION_S + 2)
        self.sample.entries[-1]["distances"][1] = 0
        self.assert_violates(Promise.MONEY)

    def test_accepts_balance_at_credit_limit(self):
        self.change_last_transfer(amount=CREDIT_LIMIT - DURATION_S + 1)
        self.assert_violates()

    def test_rejects_settlement_across_currencies(self):
        self.sample.entries[-1]["currency"] = "USD"
        self.sample.entries[-1]["distances"][1] = 0
        self.assert_violates(Promise.MONEY)

    def test_rejects_failure_of_funded_transfer(self):
        self.change_last_transfer(result="insufficient_funds")
        self.assert_violates(Promise.MONEY)

    def test_rejects_link_that_skips_entry(self):
        self.sample.entries[-1]["distances"][0] += 3
        self.assert_violates(Promise.COMPLETE_STATEMENTS)

    def test_rejects_decreasing_chain_time(self):
        self.sample.entries[-1]["timestamp_ms"] = 0
        self.assert_violates(Promise.CHAIN_TIME)

    def test_rejects_expired_request(self):
        self.sample.entries[-1]["expiry_ms"] = self.sample.entries[-1]["timestamp_ms"] - 1
        self.assert_violates(Promise.CHAIN_TIME)


class ReadTest(RecordTest):
    def test_accepts_correct_answers(self):
        self.sample.add_read(0, 3, transfer_id=FIRST_TRANSFER_ID, position=-1)
        self.sample.add_read(2000, 4, transfer_id=FIRST_TRANSFER_ID, position=3)
        self.sample.add_read(3000, 4, account=0, balance=-1)
        self.assert_violates()

    def test_rejects_root_of_another_ledger(self):
        self.sample.add_read(0, 3, ledger_root="00" * 32)
        self.assert_violates(Promise.READS)

    def test_rejects_size_beyond_ledger(self):
        self.sample.add_read(END_US, len(self.sample.entries) + 1)
        self.assert_violates(Promise.READS)

    def test_rejects_read_older_than_earlier_read(self):
        self.sample.add_read(0, 3)
        self.sample.add_read(10, 2)
        self.assert_violates(Promise.READS)

    def test_rejects_read_older_than_earlier_receipt(self):
        self.sample.add_read(2000, FIRST_TRANSFER_POSITION)
        self.assert_violates(Promise.READS)

    def test_accepts_old_probe_that_is_stale(self):
        self.sample.add_probe(2000, FIRST_TRANSFER_POSITION, stale=True)
        self.assert_violates()

    def test_rejects_current_probe_without_receipt_of_another_client(self):
        self.sample.add_probe(2000, FIRST_TRANSFER_POSITION, stale=False)
        self.assert_violates(Promise.READS)

    def test_rejects_probe_that_goes_backward_across_restart(self):
        self.sample.add_probe(0, 3, stale=True)
        self.sample.add_probe(10, 2, stale=True)
        self.assert_violates(Promise.READS)

    def test_rejects_wrong_balance(self):
        self.sample.add_read(2000, 4, account=0, balance=0)
        self.assert_violates(Promise.READS)

    def test_rejects_absence_of_recorded_transfer(self):
        self.sample.add_read(2000, 4, transfer_id=FIRST_TRANSFER_ID, position=-1)
        self.assert_violates(Promise.READS)


class MembershipTest(RecordTest):
    def set_next_voters(self, voter_names, **options):
        self.sample.entries[MEMBERSHIP_POSITION]["body"] = encode_membership(voter_names, **options)

    def retire_sydney(self, is_requested):
        operations = [struct.pack(">BHH", 34, 2, 0)] if is_requested else []
        self.sample.add_entry("command", body=encode_command(b"\x01", 1, operations))
        self.sample.add_entry("topology", body=encode_retirement(2, 0))
        for replica in self.sample.replicas[-4:]:
            replica["member"] = False

    def test_rejects_entry_of_ended_epoch(self):
        self.sample.entries[FIRST_TRANSFER_POSITION]["epoch"] = 0
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_transfer_certified_outside_home_region(self):
        self.sample.entries[-1]["region"] = "lagos"
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_voter_that_no_command_added(self):
        self.set_next_voters(self.sample.voter_names + ["intruder"])
        self.sample.replicas.append(dict(id="intruder", member=True, byzantine=False))
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_reused_signing_key(self):
        self.set_next_voters(self.sample.voter_names, key_epoch=0)
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_wrong_link_to_previous_epoch(self):
        self.set_next_voters(self.sample.voter_names, previous_position=0)
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_replayed_command(self):
        self.sample.add_entry("command", body=self.sample.entries[1]["body"])
        self.assert_violates(Promise.MEMBERSHIP)

    def test_accepts_change_of_addresses(self):
        operation = bytes([56]) + encode_member("frankfurt-2")
        self.sample.add_entry("command", body=encode_command(b"\x02\x00\x00", 1, [operation]))
        self.assert_violates()

    def test_rejects_member_that_ledger_does_not_list(self):
        self.sample.replicas.append(dict(id="frankfurt-1", member=True, byzantine=False))
        self.assert_violates(Promise.MEMBERSHIP)

    def test_accepts_transfer_in_successor_region(self):
        self.retire_sydney(is_requested=True)
        self.sample.submit_transfer(bank=2, second=DURATION_S)
        self.sample.entries[-1].update(region="frankfurt", epoch=1)
        self.assert_violates()

    def move_bank_to_frankfurt(self):
        operation = b"\x0c" + (2).to_bytes(4, "big") + bytes(2)
        self.sample.add_entry("command", body=encode_command(b"\x01", 1, [operation]))
        self.sample.submit_transfer(bank=2, second=DURATION_S)

    def test_accepts_transfer_in_new_home(self):
        self.move_bank_to_frankfurt()
        self.sample.entries[-1].update(region="frankfurt", epoch=1)
        self.assert_violates()

    def test_rejects_transfer_in_former_home(self):
        self.move_bank_to_frankfurt()
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_entry_of_retired_region(self):
        self.retire_sydney(is_requested=True)
        self.sample.add_entry("command", "sydney", body=encode_command(b"\x01", 2, []))
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_retirement_without_command(self):
        self.retire_sydney(is_requested=False)
        self.assert_violates(Promise.MEMBERSHIP)


def encode_version_2_command(sequence=1, sequence_count=8, expiry_ms=10_000, operations=()):
    header = struct.pack(">BBQHQ", 2, 1, sequence, sequence_count, expiry_ms)
    return header + encode_list(operations)


class CommandVersion2Test(RecordTest):
    """The network's next sequence number is 1."""

    def add_commands(self, *commands):
        for command in commands:
            self.sample.add_entry("command", body=encode_command_entry_body(command))

    def test_accepts_commands_that_share_sequence_range(self):
        self.add_commands(encode_version_2_command(), encode_version_2_command(sequence_count=2))
        self.assert_violates()

    def test_rejects_command_after_its_sequence_range(self):
        self.add_commands(encode_version_2_command(), encode_version_2_command(sequence_count=1))
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_command_before_its_sequence_range(self):
        self.add_commands(encode_version_2_command(sequence=2))
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_replay_within_sequence_range(self):
        self.add_commands(encode_version_2_command(), encode_version_2_command())
        self.assert_violates(Promise.MEMBERSHIP)

    def test_accepts_command_at_its_expiry(self):
        self.add_commands(encode_version_2_command(expiry_ms=len(self.sample.entries)))
        self.assert_violates()

    def test_rejects_expired_command(self):
        self.add_commands(encode_version_2_command(expiry_ms=len(self.sample.entries) - 1))
        self.assert_violates(Promise.MEMBERSHIP)

    def test_rejects_withdrawn_command(self):
        command = encode_version_2_command()
        withdrawal = bytes([18]) + sha256(b"\x17" + command).digest()
        self.add_commands(encode_version_2_command(operations=[withdrawal]))
        self.assert_violates()
        self.add_commands(command)
        self.assert_violates(Promise.MEMBERSHIP)


class AvailabilityTest(RecordTest):
    def test_accepts_stall_of_nine_seconds(self):
        self.sample = SampleRun(stall_s=range(10, 19))
        self.assert_violates()

    def test_rejects_stall_above_ten_seconds(self):
        self.sample = SampleRun(stall_s=range(10, 20))
        self.assert_violates(Promise.AVAILABILITY)

    def test_rejects_receipt_without_quorum(self):
        self.sample = SampleRun(outage_s=set(range(10, 30)) - {12})
        self.assert_violates(Promise.AVAILABILITY)

    def test_rejects_write_held_until_quorum_returns(self):
        self.sample = SampleRun(outage_s=set(range(10, 30)) - {20})
        self.sample.submissions[3 * 20 + 1]["completed_us"] = 31_000_000
        self.assert_violates(Promise.AVAILABILITY)


class ExternalEventTest(RecordTest):
    """Frankfurt refuses its transfers from 10 s to 30 s, which the workload does not explain."""

    def setUp(self):
        super().setUp()
        self.sample = SampleRun(stall_s=range(10, 30), outage_s=())
        self.sample.events[1]["replicas"] = ["a"]

    def check_with_event(self, **changes):
        outage = dict(action="kill", region="frankfurt", at_s=10, duration_s=20)
        options = outage | dict(replicas=["frankfurt-2", "frankfurt-3"]) | changes
        lines = [f"{key} = {value!r}" for key, value in options.items() if value is not None]
        events_file = self.directory / "events.toml"
        events_file.write_text("\n".join(["[[events]]", *lines]))
        self.sample.write_files(self.directory)
        violations, _ = check_run(self.directory / "workload.toml", self.directory, events_file)
        return set(violations.counts)

    def test_rejects_stall_without_event(self):
        self.assert_violates(Promise.AVAILABILITY)

    def test_accepts_stall_during_outage(self):
        self.assertEqual(self.check_with_event(), set())

    def test_accepts_stall_during_partition(self):
        partition = dict(action="partition", sides=[["frankfurt"], ["lagos", "sydney"]])
        self.assertEqual(self.check_with_event(**partition, region=None, replicas=None), set())

    def test_rejects_stall_while_quorum_remains(self):
        self.assertEqual(self.check_with_event(replicas=["frankfurt-2"]), {Promise.AVAILABILITY})

    def test_rejects_stall_that_outlasts_outage(self):
        self.assertEqual(self.check_with_event(duration_s=4), {Promise.AVAILABILITY})

    def test_rejects_receipt_during_outage(self):
        self.assertEqual(self.check_with_event(duration_s=25), {Promise.AVAILABILITY})

    def test_rejects_lost_transfer_despite_outage(self):
        self.sample.entries.pop()
        self.assertIn(Promise.RECEIPTS, self.check_with_event())

    def test_rejects_malformed_event(self):
        for changes in (
            dict(action="lie"),
            dict(duration_s=None),
            dict(duration_s="20"),
            dict(count=2),
            dict(disk="new"),
            dict(region="paris"),
            dict(replicas=["frankfurt-2", "lagos-1"]),
        ):
            with self.subTest(changes), self.assertRaises(RecordError):
                self.check_with_event(**changes)


class ReportTest(RecordTest):
    def test_rejects_replica_with_another_root(self):
        self.sample.replicas[0]["ledger_root"] = "00" * 32
        self.assert_violates(Promise.ONE_SEQUENCE)

    def test_ignores_root_of_byzantine_replica(self):
        self.sample.replicas[0].update(ledger_root="00" * 32, byzantine=True)
        self.assert_violates()

    def test_rejects_member_that_did_not_catch_up(self):
        self.sample.replicas[0]["ledger_size"] = 10
        self.assert_violates(Promise.RECOVERY)

    def test_rejects_incomplete_change(self):
        self.sample.events[0]["completed_s"] = None
        self.assert_violates(Promise.RECOVERY)

    def test_rejects_run_with_error(self):
        self.sample.errors.append("replica=lagos-1 exited")
        self.assert_violates(Promise.RECOVERY)

    def test_rejects_hidden_refusals(self):
        self.replace_text("report.json", '"refused": 20', '"refused": 0')
        self.assertEqual(self.find_violated_promises(), {Promise.ACCURATE_REPORT})


class CommandTest(RecordTest):
    def get_exit_code(self):
        with redirect_stdout(io.StringIO()), redirect_stderr(io.StringIO()):
            return run_command([str(self.directory / "workload.toml"), str(self.directory)])

    def test_exits_with_0_for_correct_record(self):
        self.sample.write_files(self.directory)
        self.assertEqual(self.get_exit_code(), 0)

    def test_applies_the_defaults_of_a_workload_file(self):
        self.replace_text("workload.toml", f'name = "sample"\nduration_s = {DURATION_S}', "")
        workload_file = (self.directory / "workload.toml").rename(self.directory / "sample.toml")
        workload = Record(workload_file, self.directory).workload
        self.assertEqual((workload["warmup_s"], workload["duration_s"]), (20, 60))

    def test_exits_with_1_for_violation(self):
        self.sample.entries.pop()
        self.sample.write_files(self.directory)
        self.assertEqual(self.get_exit_code(), 1)

    def test_exits_with_2_for_truncated_ledger(self):
        self.sample.write_files(self.directory)
        path = self.directory / "ledger.bin"
        path.write_bytes(path.read_bytes()[:-1])
        self.assertEqual(self.get_exit_code(), 2)

    def test_exits_with_2_for_record_of_another_workload(self):
        self.replace_text("workload.toml", '"kill"', '"pause"')
        self.assertEqual(self.get_exit_code(), 2)
