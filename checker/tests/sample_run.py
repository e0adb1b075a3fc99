"""A small, correct record of a run, which tests change before they write it to files."""

import csv
import json
import struct
from hashlib import sha256
from uuid import UUID

from checker.formats import TRANSFER_RESULTS
from checker.record import MICROS_PER_SECOND, PROBE_COLUMNS, READ_COLUMNS, SUBMISSION_COLUMNS

RESULT_NUMBERS = {name: number for number, name in TRANSFER_RESULTS.items()}
REGIONS = ("frankfurt", "lagos", "sydney")
DURATION_S = 40
CREDIT_LIMIT = 1000
WORKLOAD = f"""
name = "sample"
duration_s = {DURATION_S}
topology.replicas = {{ frankfurt = 4, lagos = 4, sydney = 4 }}
events = [
  {{ at_s = 1, action = "replace", region = "frankfurt" }},
  {{ at_s = 10, action = "kill", region = "lagos", count = 2, duration_s = 20 }},
]
"""
OUTAGE_S = range(10, 30)


def compute_root(entries):
    """The recursive definition of RFC 9162, as a reference for the incremental tree."""
    if len(entries) <= 1:
        return sha256(b"".join(b"\x00" + entry for entry in entries)).digest()
    split = 1 << (len(entries) - 1).bit_length() - 1
    return sha256(b"\x01" + compute_root(entries[:split]) + compute_root(entries[split:])).digest()


def encode_varints(*values):
    data = bytearray()
    for value in values:
        while value > 0x7F:
            data.append(value & 0x7F | 0x80)
            value >>= 7
        data.append(value)
    return bytes(data)


def encode_string(text):
    return struct.pack(">H", len(text)) + text.encode()


def encode_list(elements):
    return struct.pack(">I", len(elements)) + b"".join(elements)


def create_key(label):
    return sha256(label.encode()).digest()


def encode_member(name):
    return encode_string(name) + create_key(name) + 2 * encode_string("host:1")


def list_genesis_voters(region):
    return [f"{region}-{number}" for number in range(1, 5)]


def encode_genesis():
    operators = b"\x01" + encode_list([create_key("operator")])
    clusters = []
    for region in REGIONS:
        voters = [
            encode_member(name) + encode_list([create_key(f"{name}/{epoch}") for epoch in (0, 1)])
            for name in list_genesis_voters(region)
        ]
        clusters.append(
            encode_string(region) + encode_string("linear") + operators + encode_list(voters)
        )
    return b"\x01" + encode_string("sample") + bytes(16) + operators + encode_list(clusters)


def encode_command_entry_body(command):
    """Appends an empty list of signatures and the result `ok`."""
    return command + encode_list([]) + bytes(3)


def encode_command(scope, sequence, operations):
    command = b"\x01" + scope + struct.pack(">Q", sequence) + encode_list(operations)
    return encode_command_entry_body(command)


def encode_membership(voter_names, previous_position=-1, key_epoch=1):
    """Starts epoch 1 of cluster 0."""
    voters = [
        encode_member(name) + b"\x01" + create_key(f"{name}/{key_epoch}") + b"\x01"
        for name in voter_names
    ]
    return struct.pack(">qBHQ", previous_position, 1, 0, 1) + encode_list(voters) + bytes(2)


def encode_retirement(cluster_id, successor_id):
    cluster_ids = [struct.pack(">H", id) for id in range(len(REGIONS)) if id != cluster_id]
    retirements = encode_list([struct.pack(">HH", cluster_id, successor_id)])
    return struct.pack(">I", 1) + encode_list(cluster_ids) + encode_list([]) + retirements


def encode_entry(entry):
    kind = ("transfer", "command", "membership", "topology").index(entry["kind"]) + 1
    header = struct.pack(">BBH", 1, kind, REGIONS.index(entry["region"]))
    header += encode_varints(entry["epoch"], entry["timestamp_ms"])
    if entry["kind"] != "transfer":
        return header + entry["body"]
    transfer = struct.pack(
        ">I16sqqq3sBB",
        entry["bank"],
        UUID(entry["transfer_id"]).bytes,
        *(entry[name] for name in ("payer_account", "payee_account", "amount")),
        entry["currency"].encode(),
        0,
        RESULT_NUMBERS[entry["result"]],
    )
    signature = b"\x01" + encode_varints(0, entry["expiry_ms"], 1, 0) + bytes(64)
    return header + transfer + encode_varints(*entry["distances"]) + signature


class SampleRun:
    """Bank N is in region N, and pays 1 a second from account 2N to its account 2N + 1.

    Frankfurt replaces a voter first. Lagos refuses its transfers during OUTAGE_S, and Frankfurt
    during `stall_s`.
    """

    def __init__(self, stall_s=(), outage_s=OUTAGE_S):
        self.entries, self.submissions, self.reads, self.probes = [], [], [], []
        self.last_positions = [-1] * len(REGIONS)
        self.voter_names = list_genesis_voters("frankfurt")[1:] + ["frankfurt-5"]
        self.add_setup_entries()
        for second in range(DURATION_S):
            for bank, refused_s in enumerate((stall_s, outage_s, ())):
                self.submit_transfer(bank, second, is_refused=second in refused_s)
        members = self.voter_names + list_genesis_voters("lagos") + list_genesis_voters("sydney")
        self.replicas = [
            dict(id=name, region=name.rpartition("-")[0], member=True, byzantine=False)
            for name in members
        ]
        self.events = [
            dict(action="replace", region="frankfurt", replicas=[], started_s=1, completed_s=2),
            dict(action="kill", region="lagos", replicas=["a", "b"], started_s=10, completed_s=30),
        ]
        self.errors = []

    def add_setup_entries(self):
        operations = []
        for bank in range(len(REGIONS)):
            admission = encode_string("bank") + struct.pack(">H", bank) + create_key(str(bank))
            accounts = struct.pack(">QI", 2 * bank, 2) + encode_string("EUR")
            operations.append(struct.pack(">BI", 1, bank) + admission)
            operations.append(struct.pack(">BI", 7, bank) + accounts + CREDIT_LIMIT.to_bytes(8))
        replacement = b"\x32" + encode_string("frankfurt-1") + encode_member("frankfurt-5")
        self.add_entry("command", epoch=0, body=encode_command(b"\x01", 0, operations))
        self.add_entry("command", epoch=0, body=encode_command(b"\x02\x00\x00", 0, [replacement]))
        self.add_entry("membership", epoch=0, body=encode_membership(self.voter_names))

    def add_entry(self, kind, region="frankfurt", **fields):
        defaults = dict(epoch=int(region == "frankfurt"), timestamp_ms=len(self.entries))
        self.entries.append(dict(kind=kind, region=region) | defaults | fields)

    def submit_transfer(self, bank, second, is_refused=False):
        scheduled_us = second * MICROS_PER_SECOND
        transfer_id = str(UUID(int=second))
        fields = dict(region=REGIONS[bank], bank=bank, transfer_id=transfer_id, amount=1)
        outcome = dict(status="refused")
        if not is_refused:
            position = len(self.entries)
            outcome = dict(status="saved", position=position, result="ok")
            distance, self.last_positions[bank] = position - self.last_positions[bank], position
            accounts = dict(payer_account=2 * bank, payee_account=2 * bank + 1, currency="EUR")
            details = dict(result="ok", distances=[distance] * 3 + [0], expiry_ms=10_000)
            self.add_entry("transfer", **fields, **accounts, **details)
        times = dict(scheduled_us=scheduled_us, completed_us=scheduled_us + 1000)
        self.submissions.append(dict(kind="new") | fields | times | outcome)

    def add_read(self, started_us, ledger_size, **fields):
        times = dict(started_us=started_us, completed_us=started_us + 1)
        self.reads.append(dict(bank=0, ledger_size=ledger_size) | times | fields)

    def add_probe(self, started_us, ledger_size, stale):
        """Each probe is the answer of another process."""
        times = dict(started_us=started_us, completed_us=started_us + 1)
        fields = dict(bank=0, ledger_size=ledger_size, stale=str(stale).lower())
        self.probes.append(fields | times | dict(process=len(self.probes) + 1))

    def write_files(self, directory):
        """Derives the roots and counts that a test has not set."""
        encoded_entries = [encode_entry(entry) for entry in self.entries]

        def add_root(row):
            size = row.get("ledger_size", len(encoded_entries))
            root = compute_root(encoded_entries[:size]).hex()
            return dict(ledger_size=size, ledger_root=root) | row

        values = [encode_genesis(), *encoded_entries]
        (directory / "ledger.bin").write_bytes(b"".join(len(v).to_bytes(4) + v for v in values))
        rows = [dict(position=position) | entry for position, entry in enumerate(self.entries)]
        columns = "position kind region epoch bank transfer_id payer_account payee_account amount"
        write_csv(directory / "ledger.csv", columns + " currency result", rows)
        write_csv(directory / "history.csv", SUBMISSION_COLUMNS, self.submissions)
        write_csv(directory / "reads.csv", READ_COLUMNS, map(add_root, self.reads))
        write_csv(directory / "probes.csv", PROBE_COLUMNS, map(add_root, self.probes))
        report = dict(
            name="sample",
            errors=self.errors,
            events=self.events,
            replicas=[add_root(replica) for replica in self.replicas],
            regions={region: self.count_statuses(region) for region in REGIONS},
        )
        (directory / "report.json").write_text(json.dumps(report))
        (directory / "workload.toml").write_text(WORKLOAD)

    def count_statuses(self, region):
        statuses = [
            row["status"]
            for row in self.submissions
            if (row["region"], row["kind"]) == (region, "new")
        ]
        names = ("saved", "conflict", "refused", "unknown")
        return dict(submitted=len(statuses)) | {name: statuses.count(name) for name in names}


def write_csv(path, columns, rows):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, columns.split(), extrasaction="ignore")
        writer.writeheader()
        writer.writerows(rows)
