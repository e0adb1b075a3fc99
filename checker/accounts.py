"""Executes transfers by the rules of docs/ledger.md, and compares results and links."""

from array import array
from bisect import bisect_left
from dataclasses import dataclass

from checker.violations import Promise

MAX_BALANCE = 2**63 - 1


@dataclass(slots=True)
class Bank:
    home_cluster_id: int
    last_position: int = -1


@dataclass(slots=True)
class Account:
    bank: Bank
    currency: bytes
    credit_limit: int
    balance: int = 0
    last_position: int = -1
    held_amount: int = 0

    def can_debit(self, amount):
        return amount <= self.balance - self.held_amount + self.credit_limit


class Accounts:
    """Money moves only by double entry here, so matching results imply sums of zero."""

    def __init__(self, violations):
        self.violations = violations
        self.banks = {}
        self.accounts = {}
        # The positions of the entries that moved money, and the payer, payee and amount of each.
        self.movement_positions = array("q")
        self.movements = array("q")

    def apply_operation(self, operation):
        match operation:
            case ("admit_bank", bank_id, _, home_cluster_id, _):
                self.banks[bank_id] = Bank(home_cluster_id)
            case ("open_accounts", bank_id, first_account, count, currency, credit_limit):
                for number in range(first_account, first_account + count):
                    account = Account(self.banks[bank_id], currency.encode(), credit_limit)
                    self.accounts[number] = account
            case ("move_bank", bank_id, home_cluster_id):
                self.banks[bank_id].home_cluster_id = home_cluster_id
            case ("set_credit_limit", number, credit_limit):
                self.accounts[number].credit_limit = credit_limit

    def move_banks(self, cluster_id, successor_id):
        for bank in self.banks.values():
            if bank.home_cluster_id == cluster_id:
                bank.home_cluster_id = successor_id

    def check_home(self, position, cluster_id, bank_id):
        is_home = bank_id in self.banks and self.banks[bank_id].home_cluster_id == cluster_id
        if not is_home:
            self.violations.add_violation(
                Promise.MEMBERSHIP,
                f"position={position}: cluster={cluster_id} is not home to bank={bank_id}",
            )
        return is_home

    def find_parties(self, transfer):
        """Returns the bank, the payer and the payee, each None if it does not exist."""
        bank = self.banks.get(transfer.bank)
        return bank, self.accounts.get(transfer.payer), self.accounts.get(transfer.payee)

    def apply_transfer(self, position, cluster_id, transfer):
        if not self.check_home(position, cluster_id, transfer.bank):
            return
        result = compute_result(transfer, *self.find_parties(transfer))
        if transfer.result != result:
            self.violations.add_violation(
                Promise.MONEY, f"position={position}: result={transfer.result}, expected {result}"
            )
        settled = result == "ok"
        if settled:
            self.move_amount(position, transfer)
        self.check_links(position, transfer, settled, settled)

    def move_amount(self, position, transfer):
        self.accounts[transfer.payer].balance -= transfer.amount
        self.accounts[transfer.payee].balance += transfer.amount
        self.movement_positions.append(position)
        self.movements.extend((transfer.payer, transfer.payee, transfer.amount))

    def find_movement(self, position):
        """Returns the payer, payee and amount of an entry, or zeros if it moved no money."""
        index = bisect_left(self.movement_positions, position)
        if position not in self.movement_positions[index : index + 1]:
            return 0, 0, 0
        return self.movements[3 * index : 3 * index + 3]

    def check_links(self, position, transfer, succeeded, settled):
        bank, payer, payee = self.find_parties(transfer)
        owners = [payer.bank, payee.bank] if succeeded and transfer.kind != "group" else []
        other_bank = next((owner for owner in owners if owner is not bank), None)
        is_own_debit = payer and payer.bank is bank
        distances = [
            link_entry(payer, position) if owners or is_own_debit else 0,
            link_entry(payee, position) if settled else 0,
            link_entry(bank, position) if bank else 0,
            link_entry(other_bank, position) if other_bank else 0,
        ]
        if transfer.distances != distances:
            self.violations.add_violation(
                Promise.COMPLETE_STATEMENTS,
                f"position={position}: distances={transfer.distances}, expected {distances}",
            )


def link_entry(owner, position):
    """Appends to an account's statement or a bank's feed. Returns the distance of the link."""
    distance = position - owner.last_position
    owner.last_position = position
    return distance


def check_fields(transfer, bank, payer, payee):
    if payer is None:
        return "unknown_payer_account"
    if payer.bank is not bank:
        return "payer_account_not_owned"
    if transfer.amount <= 0:
        return "invalid_amount"
    if payer is payee:
        return "same_account"
    if payee is None:
        return "unknown_payee_account"
    if not payer.currency == payee.currency == transfer.currency:
        return "currency_mismatch"
    return "ok"


def compute_result(transfer, bank, payer, payee):
    if (result := check_fields(transfer, bank, payer, payee)) != "ok":
        return result
    if not payer.can_debit(transfer.amount):
        return "insufficient_funds"
    if payee.balance + transfer.amount > MAX_BALANCE:
        return "balance_overflow"
    return "ok"
