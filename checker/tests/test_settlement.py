"""Each test executes correct entries, and then one that breaks a rule of settlement."""

import unittest

from checker.accounts import Accounts
from checker.formats import Entry, Group, Leg, Reservation, ReservationEnd, Return, Transfer
from checker.settlement import Settlement
from checker.violations import Promise, Violations

DEADLINE_MS = 50
END = ReservationEnd(0, b"", 100)
LEGS = [Leg(0, 1, 5000, b"EUR"), Leg(1, 0, 4900, b"EUR")]


class SettlementTest(unittest.TestCase):
    """Bank N owns account N, which has a credit limit of 100."""

    def setUp(self):
        self.violations = Violations()
        self.accounts = Accounts(self.violations)
        for bank in (0, 1):
            self.accounts.apply_operation(("admit_bank", bank, "", 0, b""))
            self.accounts.apply_operation(("open_accounts", bank, bank, 1, "EUR", 100))
        self.settlement = Settlement(self.accounts, self.violations)
        self.position = 0

    def apply_entry(self, kind, result, action, bank=0, leg=Leg(0, 1, 100, b"EUR"), time_ms=0):
        self.assertNotIn(Promise.MONEY, self.violations.counts)
        transfer = Transfer(bank, b"", *leg, result, [], None, kind, action, time_ms)
        self.settlement.check_leg_order(self.position, kind == "leg")
        self.settlement.apply_transfer(self.position, Entry("transfer", 0, 0, 0, transfer))
        self.position += 1

    def assert_rejects_entry(self, *fields, **named_fields):
        self.apply_entry(*fields, **named_fields)
        self.assertIn(Promise.MONEY, self.violations.counts)

    def add_reservation(self):
        self.apply_entry("reservation", "reserved", Reservation(DEADLINE_MS))

    def test_rejects_second_end(self):
        self.add_reservation()
        self.apply_entry("commit", "ok", END, bank=1)
        self.assert_rejects_entry("expiry", "expired", END, time_ms=DEADLINE_MS + 1)

    def test_links_failed_commit_of_payer_bank_into_payer_statement(self):
        self.add_reservation()
        self.apply_entry("commit", "ok", END, bank=1)
        self.apply_entry("commit", "reservation_not_open", END)
        self.assertEqual(self.accounts.accounts[0].last_position, 2)

    def test_rejects_late_commit(self):
        self.add_reservation()
        self.assert_rejects_entry("commit", "ok", END, bank=1, time_ms=DEADLINE_MS + 1)

    def test_rejects_early_expiry(self):
        self.add_reservation()
        self.assert_rejects_entry("expiry", "expired", END, time_ms=DEADLINE_MS)

    def test_rejects_reservation_of_held_funds(self):
        self.add_reservation()
        self.assert_rejects_entry("reservation", "reserved", Reservation(DEADLINE_MS))

    def test_rejects_partial_group(self):
        self.apply_entry("group", "group_settled", Group(DEADLINE_MS, LEGS, [1]))
        self.apply_entry("leg", "ok", None, leg=LEGS[0])
        self.assert_rejects_entry("leg", "group_failed", None, bank=1, leg=LEGS[1])

    def test_rejects_unsigned_debit(self):
        self.assert_rejects_entry("group", "group_settled", Group(DEADLINE_MS, LEGS, []))

    def test_rejects_returns_above_original(self):
        self.add_reservation()
        self.apply_entry("commit", "ok", END, bank=1)
        leg = Leg(1, 0, 60, b"EUR")
        self.apply_entry("return", "ok", Return(1, 100, 0, 0), bank=1, leg=leg)
        self.assert_rejects_entry("return", "ok", Return(1, 100, 1, 0), bank=1, leg=leg)
