"""Executes reservations, groups and returns by the rules of docs/transfer-rules.md."""

from collections import Counter, deque

from checker.accounts import check_fields, compute_result
from checker.violations import Promise

SUCCESS_BY_KIND = {
    "reservation": "reserved",
    "commit": "ok",
    "rejection": "rejected",
    "expiry": "expired",
    "return": "ok",
    "group": "group_settled",
    "leg": "ok",
}


class Settlement:
    """Checks that an entry succeeds exactly when the rules allow it. It verifies no signature."""

    def __init__(self, accounts, violations):
        self.accounts = accounts
        self.violations = violations
        self.open_reservations = {}
        self.returned_amounts = Counter()
        self.return_counts = Counter()
        self.expected_legs = deque()
        self.is_group_settled = False

    def check_leg_order(self, position, is_leg):
        """Takes every entry of the ledger, since nothing may come between a group's legs."""
        if is_leg != bool(self.expected_legs):
            self.report_violation(
                position, f"{len(self.expected_legs)} legs are due, and {is_leg=}"
            )
            self.expected_legs.clear()

    def apply_transfer(self, position, entry):
        transfer = entry.body
        if transfer.kind not in ("expiry", "leg"):
            self.accounts.check_home(position, entry.cluster_id, transfer.bank)
        success = SUCCESS_BY_KIND[transfer.kind]
        lead_ms = min(max(entry.timestamp_ms - transfer.network_time_ms, 0), 2000)
        is_allowed = self.check_rules(transfer, transfer.network_time_ms + lead_ms)
        if is_allowed != (transfer.result == success):
            self.report_violation(
                position, f"kind={transfer.kind} result={transfer.result}, but {is_allowed=}"
            )
        if is_allowed:
            self.apply_effects(position, transfer)
        self.accounts.check_links(position, transfer, is_allowed, is_allowed and success == "ok")

    def check_rules(self, transfer, time_ms):
        bank, payer, payee = self.accounts.find_parties(transfer)
        match transfer.kind:
            case "reservation":
                is_payable = compute_result(transfer, bank, payer, payee) == "ok"
                return is_payable and time_ms <= transfer.action.deadline_ms
            case "return":
                is_payable = compute_result(transfer, bank, payer, payee) == "ok"
                return self.check_return(transfer) and is_payable
            case "group":
                self.is_group_settled = self.check_group(transfer, time_ms)
                self.expected_legs.extend(transfer.action.legs)
                return self.is_group_settled
            case "leg":
                leg = transfer.payer, transfer.payee, transfer.amount, transfer.currency
                is_due = bool(self.expected_legs) and self.expected_legs.popleft() == leg
                return is_due and self.is_group_settled
        reserved = self.open_reservations.get(transfer.action.position)
        if not reserved or (reserved.payer, reserved.payee) != (transfer.payer, transfer.payee):
            return False
        if transfer.kind == "expiry":
            return transfer.network_time_ms > reserved.action.deadline_ms
        is_in_time = time_ms <= reserved.action.deadline_ms
        return is_in_time and payee.bank is bank and 0 < transfer.amount <= reserved.amount

    def check_return(self, transfer):
        position = transfer.action.position
        if transfer.action.index != self.return_counts[position]:
            return False
        self.return_counts[position] += 1
        payer, payee, amount = self.accounts.find_movement(position)
        return (
            transfer.result != "duplicate_id"
            and (payer, payee) == (transfer.payee, transfer.payer)
            and self.returned_amounts[position] + transfer.amount <= amount
        )

    def check_group(self, transfer, time_ms):
        group, accounts = transfer.action, self.accounts.accounts
        signers = [self.accounts.banks.get(bank) for bank in (transfer.bank, *group.signers)]
        net_changes = Counter()
        for leg in group.legs:
            payer, payee = accounts.get(leg.payer), accounts.get(leg.payee)
            is_signed = payer and any(signer is payer.bank for signer in signers)
            if not is_signed or check_fields(leg, payer.bank, payer, payee) != "ok":
                return False
            net_changes[leg.payer] -= leg.amount
            net_changes[leg.payee] += leg.amount
        return time_ms <= group.expiry_ms and all(
            accounts[number].can_debit(-change) for number, change in net_changes.items()
        )

    def apply_effects(self, position, transfer):
        payer = self.accounts.accounts.get(transfer.payer)
        if transfer.kind == "reservation":
            self.open_reservations[position] = transfer
            payer.held_amount += transfer.amount
        elif transfer.kind in ("commit", "rejection", "expiry"):
            payer.held_amount -= self.open_reservations.pop(transfer.action.position).amount
        elif transfer.kind == "return":
            self.returned_amounts[transfer.action.position] += transfer.amount
        if SUCCESS_BY_KIND[transfer.kind] == "ok":
            self.accounts.move_amount(position, transfer)

    def report_violation(self, position, detail):
        self.violations.add_violation(Promise.MONEY, f"position={position}: {detail}")
