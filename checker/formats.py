"""Decoders for the genesis and the ledger's entries, written from docs/formats.md."""

import struct
from collections import namedtuple

KEY_BYTES = 32
SIGNATURE_BYTES = 64
HASH_BYTES = 32
TRANSFER_FIELDS = struct.Struct(">I16sqqq3sB")
KIND_NAMES = {1: "transfer", 2: "command", 3: "membership", 4: "topology"}
RESULT_NAMES_BY_FIRST_NUMBER = {
    0: "ok unknown_bank wrong_region unknown_key key_revoked bank_suspended unknown_payer_account"
    " payer_account_not_owned invalid_amount same_account unknown_payee_account currency_mismatch"
    " transfer_limit_exceeded daily_limit_exceeded insufficient_funds balance_overflow",
    24: "duplicate_id duplicate_alternate_id return_conflict",
    163: "reserved rejected expired group_settled",
    177: "deadline_passed deadline_too_late too_many_reservations reservation_not_open"
    " reservation_mismatch amount_exceeds_reservation return_exceeds_original group_failed"
    " missing_signature",
}
TRANSFER_RESULTS = {
    number: name
    for first_number, names in RESULT_NAMES_BY_FIRST_NUMBER.items()
    for number, name in enumerate(names.split(), first_number)
}
EXTENSION_MARKER = 255
TIMED_KINDS = {"reservation", "commit", "rejection", "expiry", "group"}

Entry = namedtuple("Entry", "kind cluster_id epoch timestamp_ms body")
# `distances`: payer account, payee account, bank, other bank. `expiry_ms`: None after the first
# entry of a request. `action`: the fields that only `kind` has.
Transfer = namedtuple(
    "Transfer",
    "bank id payer payee amount currency result distances expiry_ms kind action network_time_ms",
    defaults=["payment", None, 0],
)
Reservation = namedtuple("Reservation", "deadline_ms")
ReservationEnd = namedtuple("ReservationEnd", "position id amount")
Return = namedtuple("Return", "position original_amount index returned_amount")
Group = namedtuple("Group", "expiry_ms legs signers")
Leg = namedtuple("Leg", "payer payee amount currency")
Command = namedtuple(
    "Command", "scope sequence sequence_count expiry_ms lead_ms operations data succeeded"
)
Scope = namedtuple("Scope", "cluster_id identity_key")
Membership = namedtuple("Membership", "previous_position configuration")
Topology = namedtuple("Topology", "cluster_ids additions retirements")
Configuration = namedtuple("Configuration", "cluster_id epoch voters")
# next_keys are the keys that the genesis registers for later epochs.
Voter = namedtuple("Voter", "name signing_key complete identity_key next_keys", defaults=[()])


class FormatError(ValueError):
    """Bytes that docs/formats.md does not allow."""


class Reader:
    def __init__(self, data):
        self.data = data
        self.offset = 0

    def read_bytes(self, length):
        start = self.offset
        self.offset += length
        if self.offset > len(self.data):
            raise FormatError(f"length={len(self.data)}, expected at least {self.offset}")
        return self.data[start : self.offset]

    def read_integer(self, length, signed=False):
        return int.from_bytes(self.read_bytes(length), "big", signed=signed)

    def read_struct(self, layout):
        return struct.unpack(layout, self.read_bytes(struct.calcsize(layout)))

    def read_u8(self):
        return self.read_integer(1)

    def read_u16(self):
        return self.read_integer(2)

    def read_u31(self):
        return self.read_integer(4)

    def read_u63(self):
        return self.read_integer(8)

    def read_varints(self, count):
        """Reads several at once: a transfer has six, and calls dominate the decoding time."""
        data, offset, values = self.data, self.offset, []
        for _ in range(count):
            byte = data[offset]
            value, shift = byte & 0x7F, 7
            offset += 1
            while byte > 0x7F:
                byte = data[offset]
                value |= (byte & 0x7F) << shift
                shift += 7
                offset += 1
            values.append(value)
        self.offset = offset
        return values

    def read_key(self):
        return self.read_bytes(KEY_BYTES)

    def read_string(self):
        return self.read_bytes(self.read_u16()).decode()

    def read_list(self, read_element):
        return [read_element(self) for _ in range(self.read_u31())]

    def check_version(self, max_version=1):
        version = self.read_u8()
        if not 1 <= version <= max_version:
            raise FormatError(f"version={version}, expected 1 to {max_version}")
        return version

    def check_end(self):
        if self.offset != len(self.data):
            raise FormatError(f"length={len(self.data)}, expected {self.offset}")


def read_keys(reader):
    return reader.read_list(Reader.read_key)


def read_operator_set(reader):
    return reader.read_u8(), read_keys(reader)


def read_member(reader):
    """Returns the name and the identity key."""
    return (reader.read_string(), reader.read_key(), reader.read_string(), reader.read_string())[:2]


def read_member_name(reader):
    return read_member(reader)[0]


def read_member_names(reader):
    return reader.read_list(read_member_name)


def read_voter(reader):
    name, identity_key = read_member(reader)
    signing_key = reader.read_key() if reader.read_u8() else None
    return Voter(name, signing_key, bool(reader.read_u8()), identity_key)


def read_genesis_voter(reader):
    name, identity_key = read_member(reader)
    signing_key, *next_keys = read_keys(reader)
    return Voter(name, signing_key, True, identity_key, tuple(next_keys))


def read_configuration(reader):
    reader.check_version()
    result = Configuration(reader.read_u16(), reader.read_u63(), reader.read_list(read_voter))
    reader.read_u16()  # firstLeaderIndex
    return result


def read_scope(reader):
    tag = reader.read_u8()
    return Scope(reader.read_u16() if tag >= 2 else None, reader.read_key() if tag == 3 else None)


def read_rules_report(reader):
    cluster_id, _, rules_version = reader.read_u16(), reader.read_key(), reader.read_u16()
    reader.read_bytes(SIGNATURE_BYTES)
    return cluster_id, rules_version


def read_hash(reader):
    return reader.read_bytes(HASH_BYTES)


def read_id_runs(reader):
    return reader.read_list(
        lambda run: (run.read_u63(), run.read_u63(), run.read_bytes(HASH_BYTES))
    )


def read_run_signatures(reader):
    return reader.read_list(
        lambda signature: (signature.read_u16(), signature.read_bytes(SIGNATURE_BYTES))
    )


U8, U16, U31, U63 = Reader.read_u8, Reader.read_u16, Reader.read_u31, Reader.read_u63
KEY, STRING = Reader.read_key, Reader.read_string

# Workloads suspend and limit no bank and revoke no key. Those tags are left out, so that a ledger
# which has them is reported as unreadable instead of being replayed without their rules.
OPERATIONS = {
    1: ("admit_bank", U31, STRING, U16, KEY),
    5: ("add_bank_key", U31, KEY),
    7: ("open_accounts", U31, U63, U31, STRING, U63),
    8: ("set_credit_limit", U63, U63),
    9: ("add_auditor", KEY),
    10: ("remove_auditor", KEY),
    12: ("move_bank", U31, U16),
    16: ("set_operators", read_scope, read_operator_set),
    17: ("activate_rules", U16, lambda reader: reader.read_list(read_rules_report)),
    18: ("withdraw_command", read_hash),
    32: ("add_region", STRING, STRING, read_operator_set, read_member_names),
    33: ("cancel_region", U16),
    34: ("retire_region", U16, U16),
    48: ("add_member", read_member_name),
    49: ("remove_member", STRING, U8),
    50: ("replace_member", STRING, read_member_name),
    51: ("cancel_change", STRING),
    56: ("set_member_addresses", read_member_name),
    60: ("set_archive", lambda reader: reader.read_u8() and reader.read_string(), U63, U8),
    64: ("register_epoch_keys", read_keys),
    65: ("replace_epoch_keys", read_keys, U8),
    66: ("report_ready",),
    67: ("report_complete",),
    68: ("report_keys_erased",),
    69: ("report_ids_known",),
    71: (
        "certify_history",
        U16,
        U63,
        U63,
        U63,
        U63,
        read_hash,
        STRING,
        read_hash,
        read_run_signatures,
    ),
    72: ("certify_id_runs", U16, U63, read_id_runs, read_run_signatures),
}


def read_operation(reader):
    """Returns the operation's name, followed by its fields."""
    tag = reader.read_u8()
    if tag not in OPERATIONS:
        raise FormatError(f"operation tag={tag}, expected one of {sorted(OPERATIONS)}")
    name, *field_readers = OPERATIONS[tag]
    return (name, *(read_field(reader) for read_field in field_readers))


def read_leg(reader):
    *fields, reference_length = reader.read_struct(">qqq3sB")
    reader.read_bytes(reference_length)
    return Leg(*fields)


def read_signer(reader):
    bank = reader.read_u31()
    reader.read_bytes(KEY_BYTES + SIGNATURE_BYTES)
    return bank


def read_group(reader):
    _, expiry_ms = reader.read_struct(">Iq")
    return Group(expiry_ms, reader.read_list(read_leg), reader.read_list(read_signer))


def read_reservation_end(reader):
    return ReservationEnd(*reader.read_struct(">q16sq"))


# Workloads send no cancellation, migration or optional field, so those are unreadable too.
ACTIONS = {
    3: ("reservation", lambda reader: Reservation(*reader.read_struct(">q"))),
    4: ("commit", read_reservation_end),
    5: ("rejection", read_reservation_end),
    6: ("expiry", read_reservation_end),
    7: ("return", lambda reader: Return(*reader.read_struct(">qqIq"))),
    8: ("group", read_group),
    9: ("leg", lambda reader: reader.read_struct(">I16sHH")),
}


def read_transfer(reader):
    *fields, reference_length = TRANSFER_FIELDS.unpack_from(reader.data, reader.offset)
    reader.offset += TRANSFER_FIELDS.size
    kind, action = "payment", None
    if reference_length == EXTENSION_MARKER:
        tag, flags, reference_length = reader.read_struct("BBB")
        if flags:
            raise FormatError(f"transfer {flags=}, expected 0")
        reader.offset += reference_length
        kind, read_action = ACTIONS[tag]
        action = read_action(reader)
    else:
        reader.offset += reference_length
    result = TRANSFER_RESULTS[reader.data[reader.offset]]
    reader.offset += 1
    distances = reader.read_varints(4)
    if distances[3]:
        reader.offset += 4  # payeeBankId
    network_time_ms = reader.read_varints(1)[0] if kind in TIMED_KINDS else 0
    if kind == "group":
        reader.offset += 2  # failedLegIndex
    expiry_ms = None
    if request_version := reader.read_u8():
        _, expiry_ms, *_, duplicate_count = reader.read_varints({1: 4, 2: 6}[request_version])
        reader.offset += SIGNATURE_BYTES + duplicate_count * (2 + HASH_BYTES)
    return Transfer(*fields, result, distances, expiry_ms, kind, action, network_time_ms)


def read_command(reader):
    start = reader.offset
    version = reader.check_version(3)
    fields = read_scope(reader), reader.read_u63()
    fields += (1, 2**63 - 1) if version == 1 else (reader.read_u16(), reader.read_u63())
    fields += (reader.read_u63() if version == 3 else 0,)
    fields += reader.read_list(read_operation), bytes(reader.data[start : reader.offset])
    reader.read_bytes(reader.read_u31() * (KEY_BYTES + SIGNATURE_BYTES))
    result = reader.read_u8()
    reader.read_u16()  # failedOperationIndex, or lagDayCount
    return Command(*fields, succeeded=result == 0)


def read_membership(reader):
    return Membership(reader.read_integer(8, signed=True), read_configuration(reader))


def read_topology(reader):
    reader.read_u31()  # networkEpoch
    return Topology(
        reader.read_list(U16),
        reader.read_list(lambda _: (reader.read_string(), read_configuration(reader))),
        reader.read_list(lambda _: (reader.read_u16(), reader.read_u16())),
    )


BODY_READERS = {1: read_transfer, 2: read_command, 3: read_membership, 4: read_topology}


def decode_entry(data):
    reader = Reader(data)
    try:
        reader.check_version()
        kind, cluster_id = struct.unpack(">BH", reader.read_bytes(3))
        entry = Entry(
            KIND_NAMES[kind], cluster_id, *reader.read_varints(2), BODY_READERS[kind](reader)
        )
    except (LookupError, struct.error) as error:
        raise FormatError(f"truncated field or unknown tag: {error!r}") from error
    reader.check_end()
    return entry


def decode_genesis(data):
    """Returns each region's name and first configuration, in the order of the cluster IDs."""
    reader = Reader(data)
    if reader.check_version(2) == 2:
        reader.read_u16()  # rulesVersion
    reader.read_string()  # name
    reader.read_bytes(16)  # snapshotEntryCount, snapshotMillis
    read_operator_set(reader)
    regions = []
    for cluster_id in range(reader.read_u31()):
        region, *_ = reader.read_string(), reader.read_string(), read_operator_set(reader)
        voters = reader.read_list(read_genesis_voter)
        regions.append((region, Configuration(cluster_id, 0, voters)))
    reader.check_end()
    return regions
