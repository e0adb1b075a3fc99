"""Replays ledger.bin, and keeps what the clients' answers are compared with."""

from array import array
from collections import defaultdict

from checker.accounts import Accounts
from checker.clusters import Clusters
from checker.formats import FormatError, decode_entry, decode_genesis
from checker.merkle import MerkleTree
from checker.record import RecordError, create_transfer_key
from checker.settlement import Settlement
from checker.violations import Promise

EXPORT_COLUMNS = (
    "position kind region epoch bank transfer_id payer_account payee_account amount currency result"
)
# The other kinds follow from an entry of these, and have no row in history.csv.
PLANNED_KINDS = {"payment", "reservation", "group"}


class Ledger:
    """`amounts` and `results` are indexed by position; `results` is None for other entries."""

    def __init__(self, record, violations):
        self.violations = violations
        self.positions_by_key = {}
        self.amounts = array("q")
        self.results = []
        self.roots_by_size = {}
        self.balances_by_size_and_account = {}
        self.exported_size = 0
        self.accounts = Accounts(violations)
        self.settlement = Settlement(self.accounts, violations)
        self.tree = MerkleTree()
        values = record.read_ledger_values()
        try:
            self.clusters = Clusters(decode_genesis(next(values, b"")), violations)
            self.replay_entries(record, values)
        except FormatError as error:
            raise RecordError(f"ledger.bin, at position={self.tree.size}: {error}") from error

    def replay_entries(self, record, entries):
        observed_sizes = defaultdict(set)  # The accounts whose balance was read at each size.
        for replica in record.report["replicas"]:
            observed_sizes[replica["ledger_size"]] = set()
        for read in record.reads:
            observed_sizes[read.ledger_size].add(read.account)
        exported_rows = record.read_rows("ledger.csv", EXPORT_COLUMNS)
        self.capture_state(observed_sizes[0])
        for position, data in enumerate(entries):
            cells = self.apply_entry(position, decode_entry(data))
            if row := next(exported_rows, None):
                self.exported_size += 1
                if row[: len(cells)] != cells:
                    self.violations.add_violation(
                        Promise.ONE_SEQUENCE, f"ledger.csv has {row=}, expected {cells}"
                    )
            self.tree.append_entry(data)
            if position + 1 in observed_sizes:
                self.capture_state(observed_sizes[position + 1])
        if row := next(exported_rows, None):
            self.violations.add_violation(Promise.ONE_SEQUENCE, f"ledger.bin ends before {row=}")

    def capture_state(self, account_numbers):
        size = self.tree.size
        self.roots_by_size[size] = self.tree.compute_root()
        for number in account_numbers:
            if account := self.accounts.accounts.get(number):
                self.balances_by_size_and_account[size, number] = account.balance

    def apply_entry(self, position, entry):
        """Returns the leading cells that ledger.csv must have for `entry`."""
        cluster = self.clusters.clusters.get(entry.cluster_id)
        if cluster is None:
            raise FormatError(f"cluster={entry.cluster_id} was never part of the network")
        is_expiry = entry.kind == "transfer" and entry.body.kind == "expiry"
        kind = "expiry" if is_expiry else entry.kind
        cells = (str(position), kind, cluster.region, str(entry.epoch))
        # A topology entry repeats the origin of an earlier command.
        if entry.kind != "topology":
            self.clusters.check_origin(position, entry)
        is_leg = entry.kind == "transfer" and entry.body.kind == "leg"
        self.settlement.check_leg_order(position, is_leg)
        if entry.kind == "transfer":
            return cells + self.apply_transfer(position, entry)
        self.amounts.append(0)
        self.results.append(None)
        if entry.kind == "command":
            if entry.timestamp_ms > entry.body.expiry_ms + entry.body.lead_ms:
                self.clusters.report_violation(position, "the command had expired")
            self.apply_command(position, entry.body)
        elif entry.kind == "membership":
            self.clusters.apply_membership(position, entry.cluster_id, entry.body)
        else:
            self.clusters.apply_topology(position, entry.body)
            for cluster_id, successor_id in entry.body.retirements:
                self.accounts.move_banks(cluster_id, successor_id)
        return cells

    def apply_command(self, position, command):
        self.clusters.check_sequence(position, command)
        if command.succeeded:
            for operation in command.operations:
                self.accounts.apply_operation(operation)
                self.clusters.apply_operation(command.scope, operation)

    def apply_transfer(self, position, entry):
        transfer = entry.body
        transfer_id = format_uuid(transfer.id)
        key = create_transfer_key(transfer.bank, transfer_id)
        has_key = transfer.kind not in ("expiry", "leg") and transfer.result != "duplicate_id"
        first_position = self.positions_by_key.setdefault(key, position) if has_key else position
        if first_position != position:
            self.violations.add_violation(
                Promise.AT_MOST_ONCE, f"transfer={key} is at {first_position} and {position}"
            )
        if transfer.expiry_ms is not None and transfer.expiry_ms < entry.timestamp_ms:
            self.violations.add_violation(
                Promise.CHAIN_TIME,
                f"position={position}: expiry_ms={transfer.expiry_ms},"
                f" expected at least {entry.timestamp_ms}",
            )
        movement = transfer.action.legs[0] if transfer.kind == "group" else transfer
        self.amounts.append(movement.amount)
        self.results.append(transfer.result if transfer.kind in PLANNED_KINDS else None)
        if transfer.kind == "payment":
            self.accounts.apply_transfer(position, entry.cluster_id, transfer)
        else:
            self.settlement.apply_transfer(position, entry)
        return (
            str(transfer.bank),
            "" if transfer.kind == "leg" else transfer_id,
            str(transfer.payer),
            str(transfer.payee),
            str(transfer.amount),
            transfer.currency.decode(),
            transfer.result,
        )


def format_uuid(data):
    text = data.hex()
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"
