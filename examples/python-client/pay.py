"""Pays through a gateway with the client that openapi-generator makes from /openapi.json.

Usage: pay.py GATEWAY_URL TOKEN_FILE, for bank 1 of a sandbox. See docs/gateway.md.
"""

import sys
import uuid
from pathlib import Path

from openapi_client import (
    Account,
    ApiClient,
    ApiException,
    Cancellation,
    Configuration,
    DefaultApi,
    Leg,
    NewGroup,
    NewReservation,
    NewTransfer,
)

MESSAGE_FILE = Path(__file__).resolve().parent.parent / "payments.xml"
TERMS = {
    "payer_account": Account(1),
    "payee_account": Account(3),
    "amount": "12.50",
    "currency": "EUR",
}


def create_id() -> str:
    """A real program stores the ID before the call, and repeats the call with it."""
    return str(uuid.uuid4())


def pay_transfer(gateway: DefaultApi) -> None:
    transfer_id = create_id()
    outcome = gateway.submit_transfer(NewTransfer(transfer_id=transfer_id, **TERMS))
    assert outcome.transfer.result == "ok", outcome
    assert gateway.get_transfer(transfer_id).transfer.position == outcome.transfer.position
    assert gateway.get_transfer_receipt(transfer_id)
    assert gateway.get_balance(1).currency == "EUR"
    assert gateway.get_statement(1).actual_instance.entries[-1].amount == "12.50"


def pay_message(gateway: DefaultApi) -> None:
    """An XML reply is bytes, since the document declares its own encoding."""
    report = gateway.submit_message(MESSAGE_FILE.read_text(encoding="utf-8"))
    assert b"<TxSts>ACSC</TxSts>" in report, report


def reserve_amount(gateway: DefaultApi) -> None:
    reservation = NewReservation(transfer_id=create_id(), expires_in_ms=600_000, **TERMS)
    position = gateway.create_reservation(reservation).transfer.position
    assert gateway.get_reservation(position).state == "open"


def settle_group(gateway: DefaultApi) -> None:
    group = NewGroup(group_id=create_id(), legs=[Leg(**TERMS)], expires_in_ms=600_000)
    group_file = gateway.sign_group(gateway.create_group(group))
    assert gateway.submit_group(group_file).transfer.result == "group_settled"
    assert gateway.get_group_status(group_file).state == "settled"


def catch_failure(call, argument) -> ApiException:
    """Any status other than 2xx is an exception, whose data is the decoded reply."""
    try:
        call(argument)
    except ApiException as exception:
        return exception
    raise AssertionError(f"argument={argument} succeeded, expected a failure")


def read_failures(gateway: DefaultApi) -> None:
    transfer = NewTransfer(transfer_id=create_id(), **TERMS)
    missing = catch_failure(gateway.get_transfer, transfer.transfer_id)
    assert missing.data.actual_instance.status == "not_recorded", missing
    gateway.cancel_transfer(Cancellation(transfer_id=transfer.transfer_id))
    assert catch_failure(gateway.submit_transfer, transfer).data.transfer.result == "cancelled"
    invalid = catch_failure(gateway.submit_transfer, NewTransfer(**TERMS))
    assert invalid.status == 400 and "transfer_id" in invalid.data.actual_instance.detail, invalid
    assert b"FF01" in catch_failure(gateway.submit_message, "<Document/>").data


def main() -> None:
    url, token_file = sys.argv[1:]
    configuration = Configuration(host=url, access_token=Path(token_file).read_text().strip())
    with ApiClient(configuration) as client:
        gateway = DefaultApi(client)
        for run_step in (pay_transfer, pay_message, reserve_amount, settle_group, read_failures):
            run_step(gateway)
        for entry in gateway.read_feed(count=4096).entries:
            print(entry.position, entry.kind, entry.amount, entry.currency, entry.result)


if __name__ == "__main__":
    main()
