"""Decodes the published examples in docs/format-vectors.txt."""

import unittest
from pathlib import Path

from checker.formats import FormatError, Reader, decode_entry, decode_genesis, read_command
from checker.merkle import MerkleTree
from checker.tests.sample_run import encode_command_entry_body

LINES = (Path(__file__).parents[2] / "docs/format-vectors.txt").read_text().splitlines()
VECTORS = {
    name: bytes.fromhex(value)
    for name, value in (line.split("=") for line in LINES if not line.startswith("#"))
}
ENTRY_NAMES = ("transfer", "failed_transfer", "command", "membership", "topology")
ENTRIES = [VECTORS[f"{name}_entry"] for name in ENTRY_NAMES]


class FormatsTest(unittest.TestCase):
    def test_decodes_genesis(self):
        [(region, configuration)] = decode_genesis(VECTORS["genesis"])
        self.assertEqual(region, "lagos")
        self.assertEqual([voter.name for voter in configuration.voters], ["r0", "r1", "r2", "r3"])

    def test_decodes_each_kind_of_entry(self):
        transfer, failed, command, membership, topology = (decode_entry(e).body for e in ENTRIES)
        self.assertEqual((transfer.payer, transfer.payee, transfer.amount), (100, 200, 1250))
        self.assertEqual(failed.result, "insufficient_funds")
        self.assertEqual(command.operations[0], ("add_member", "r4"))
        self.assertEqual(membership.configuration.epoch, 1)
        self.assertEqual(topology.cluster_ids, [0, 2])

    def test_decodes_command_version_2(self):
        reader = Reader(encode_command_entry_body(VECTORS["expiring_command"]))
        command = read_command(reader)
        reader.check_end()
        self.assertEqual((command.sequence, command.sequence_count), (5, 4096))
        self.assertEqual(command.expiry_ms, 1_800_000_000_000)
        expected_operations = [("withdraw_command", bytes(32)), ("activate_rules", 3, [(1, 4)])]
        self.assertEqual(command.operations, expected_operations)
        self.assertEqual(command.data, VECTORS["expiring_command"])

    def test_decodes_command_version_3(self):
        expiry = (1_800_000_000_000).to_bytes(8)
        data = b"\x03" + VECTORS["expiring_command"][1:].replace(expiry, expiry + (7).to_bytes(8))
        reader = Reader(encode_command_entry_body(data))
        command = read_command(reader)
        reader.check_end()
        self.assertEqual((command.expiry_ms, command.lead_ms), (1_800_000_000_000, 7))

    def test_rejects_command_version_4(self):
        reader = Reader(encode_command_entry_body(b"\x04" + VECTORS["expiring_command"][1:]))
        self.assertRaisesRegex(FormatError, "version=4", read_command, reader)

    def test_rejects_every_truncation(self):
        for entry in ENTRIES:
            for length in range(len(entry)):
                self.assertRaises(FormatError, decode_entry, entry[:length])

    def test_computes_root_of_published_checkpoint(self):
        tree = MerkleTree()
        for entry in ENTRIES:
            tree.append_entry(entry)
        root = VECTORS["certified_checkpoint"][19:51]
        self.assertEqual(tree.compute_root(), root.hex())
