"""Follows the members' epoch keys. Members are identified by their identity keys."""

from collections import defaultdict


class EpochKeys:
    def __init__(self):
        self.listed_keys = set()
        self.current_keys = {}
        self.unused_keys = defaultdict(set)
        # The members that have used or lost all their keys since an epoch listed a new one.
        self.members_awaiting_renewal = set()

    def register_keys(self, identity_key, keys):
        self.unused_keys[identity_key].update(keys)

    def replace_keys(self, identity_key, keys):
        self.unused_keys[identity_key] = set(keys)
        self.members_awaiting_renewal.add(identity_key)

    def is_allowed(self, voter):
        """A key must be new, except the current key of a voter that awaits its renewal."""
        return voter.signing_key not in self.listed_keys or (
            voter.identity_key in self.members_awaiting_renewal
            and voter.signing_key == self.current_keys.get(voter.identity_key)
        )

    def record_listing(self, voter):
        if voter.signing_key is None or voter.signing_key in self.listed_keys:
            return
        self.listed_keys.add(voter.signing_key)
        self.current_keys[voter.identity_key] = voter.signing_key
        self.register_keys(voter.identity_key, voter.next_keys)
        self.unused_keys[voter.identity_key].discard(voter.signing_key)
        if self.unused_keys[voter.identity_key]:
            self.members_awaiting_renewal.discard(voter.identity_key)
        else:
            self.members_awaiting_renewal.add(voter.identity_key)
