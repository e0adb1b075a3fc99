"""Checks each answered read against the ledger, and against its connection's earlier answers."""

from collections import defaultdict

from checker.history import Progress
from checker.record import create_transfer_key
from checker.violations import Promise

ABSENT_POSITION = -1


def check_reads(reads, ledger, history, violations):
    reads_by_region = defaultdict(list)
    for read in reads:
        for error in find_answer_errors(read, ledger):
            violations.add_violation(Promise.READS, f"{read}: {error}")
        # A bank that submitted nothing has no known region, so only its own reads bound it.
        reads_by_region[history.regions_by_bank.get(read.bank, read.bank)].append(read)
    for region, region_reads in reads_by_region.items():
        receipts = history.regions[region].receipt_sizes if region in history.regions else []
        progress = Progress(
            receipts + [(read.completed_us, read.ledger_size) for read in region_reads]
        )
        for read in region_reads:
            min_size = progress.get_size_before(read.started_us)
            if read.ledger_size < min_size:
                violations.add_violation(Promise.READS, f"{read}: expected a size of {min_size}")


def check_probes(probes, history, violations):
    """A probe is a client that sees no receipt, reads sequentially, and restarts with its state."""
    receipts = {name: Progress(region.receipt_sizes) for name, region in history.regions.items()}
    returned_sizes = defaultdict(int)
    for probe in sorted(probes, key=lambda probe: probe.started_us):
        min_size = returned_sizes[probe.bank]
        region = history.regions_by_bank.get(probe.bank)
        if region and not probe.stale:
            min_size = max(min_size, receipts[region].get_size_before(probe.started_us))
        if probe.ledger_size < min_size:
            violations.add_violation(Promise.READS, f"{probe}: expected a size of {min_size}")
        returned_sizes[probe.bank] = max(returned_sizes[probe.bank], probe.ledger_size)


def find_answer_errors(read, ledger):
    root = ledger.roots_by_size.get(read.ledger_size)
    if read.ledger_root != root:
        yield f"expected {root=}"
    if read.account is not None:
        balance = ledger.balances_by_size_and_account.get((read.ledger_size, read.account))
        if read.balance != balance:
            yield f"expected {balance=}"
    if read.transfer_id:
        key = create_transfer_key(read.bank, read.transfer_id)
        position = ledger.positions_by_key.get(key, ABSENT_POSITION)
        if position >= read.ledger_size:
            position = ABSENT_POSITION
        if int(read.position) != position:
            yield f"expected {position=}"
