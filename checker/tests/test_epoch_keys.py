import unittest

from checker.epoch_keys import EpochKeys
from checker.formats import Voter


def create_voter(identity_key, signing_key, *next_keys):
    return Voter(identity_key.decode(), signing_key, True, identity_key, next_keys)


class EpochKeysTest(unittest.TestCase):
    def setUp(self):
        self.keys = EpochKeys()
        self.keys.record_listing(create_voter(b"a", b"a0", b"a1"))
        self.keys.record_listing(create_voter(b"b", b"b0", b"b1"))

    def list_allowed_keys(self):
        candidates = (b"a0", b"a1", b"a2", b"b0")
        return [key for key in candidates if self.keys.is_allowed(create_voter(b"a", key))]

    def test_voter_with_an_unused_key_needs_a_new_key(self):
        self.assertEqual(self.list_allowed_keys(), [b"a1", b"a2"])

    def test_voter_without_an_unused_key_keeps_only_its_current_key(self):
        self.keys.record_listing(create_voter(b"a", b"a1"))
        self.assertEqual(self.list_allowed_keys(), [b"a1", b"a2"])

    def test_voter_with_lost_keys_keeps_its_key_until_the_renewal(self):
        self.keys.replace_keys(b"a", [b"a2", b"a3"])
        self.assertIn(b"a0", self.list_allowed_keys())
        self.keys.record_listing(create_voter(b"a", b"a2"))
        self.assertEqual(self.list_allowed_keys(), [b"a1"])
