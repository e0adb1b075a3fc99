"""Follows each cluster's epochs, voters and chain time through the ledger."""

from dataclasses import dataclass, field
from hashlib import sha256

from checker.epoch_keys import EpochKeys
from checker.formats import Configuration
from checker.violations import Promise

MIN_VOTER_COUNT = 4
COMMAND_DOMAIN = b"\x17"


def compute_fault_tolerance(voter_count):
    return (voter_count - 1) // 3


@dataclass
class Cluster:
    region: str
    configuration: Configuration
    active: bool = True
    epoch_position: int = -1
    timestamp_ms: int = 0
    # The changes that operators asked for, each as (added names, removed names).
    requested_changes: list = field(default_factory=list)

    def get_voter_names(self):
        return {voter.name for voter in self.configuration.voters}


class Clusters:
    def __init__(self, genesis_regions, violations):
        self.violations = violations
        self.clusters = {}
        self.epoch_keys = EpochKeys()
        self.next_sequences = {}
        self.recorded_commands = set()
        self.withdrawn_commands = set()
        self.requested_regions = {}
        self.requested_retirements = set()
        for region, configuration in genesis_regions:
            self.add_cluster(-1, region, configuration)

    def get_voter_names(self):
        active_clusters = (cluster for cluster in self.clusters.values() if cluster.active)
        return set().union(*(cluster.get_voter_names() for cluster in active_clusters))

    def report_violation(self, position, detail):
        self.violations.add_violation(Promise.MEMBERSHIP, f"position={position}: {detail}")

    def check_origin(self, position, entry):
        """Checks the epoch and the time of the batch that certified `entry`."""
        cluster = self.clusters[entry.cluster_id]
        if not cluster.active:
            self.report_violation(position, f"region={cluster.region} is retired")
        if entry.epoch != cluster.configuration.epoch:
            self.report_violation(
                position, f"epoch={entry.epoch}, expected {cluster.configuration.epoch}"
            )
        if entry.timestamp_ms < cluster.timestamp_ms:
            self.violations.add_violation(
                Promise.CHAIN_TIME,
                f"position={position}: timestamp_ms={entry.timestamp_ms},"
                f" expected at least {cluster.timestamp_ms}",
            )
        cluster.timestamp_ms = entry.timestamp_ms

    def check_sequence(self, position, command):
        expected = self.next_sequences.get(command.scope, command.sequence)
        if not 0 <= expected - command.sequence < command.sequence_count:
            self.report_violation(position, f"sequence={command.sequence}, expected {expected}")
        elif command.data in self.recorded_commands:
            self.report_violation(position, "the command is recorded twice")
        command_hash = sha256(COMMAND_DOMAIN + command.data).digest()
        if (command.scope, command_hash) in self.withdrawn_commands:
            self.report_violation(position, f"command_hash={command_hash.hex()} was withdrawn")
        self.recorded_commands.add(command.data)
        self.next_sequences[command.scope] = max(expected, command.sequence) + 1

    def apply_operation(self, scope, operation):
        cluster = self.clusters.get(scope.cluster_id)
        match operation:
            case ("add_member", name):
                cluster.requested_changes.append(({name}, set()))
            case ("remove_member", name, _):
                cluster.requested_changes.append((set(), {name}))
            case ("replace_member", name, replacement):
                cluster.requested_changes.append(({replacement}, {name}))
            case ("add_region", region, _, _, names):
                self.requested_regions[region] = set(names)
            case ("withdraw_command", command_hash):
                self.withdrawn_commands.add((scope, command_hash))
            case ("retire_region", cluster_id, successor_id):
                self.requested_retirements.add((cluster_id, successor_id))
            case ("register_epoch_keys", keys):
                self.epoch_keys.register_keys(scope.identity_key, keys)
            case ("replace_epoch_keys", keys, _):
                self.epoch_keys.replace_keys(scope.identity_key, keys)

    def apply_membership(self, position, cluster_id, membership):
        cluster = self.clusters[cluster_id]
        configuration = membership.configuration
        actual = (configuration.cluster_id, configuration.epoch, membership.previous_position)
        expected = (cluster_id, cluster.configuration.epoch + 1, cluster.epoch_position)
        if actual != expected:
            self.report_violation(
                position, f"(cluster, next epoch, previous position)={actual}, expected {expected}"
            )
        old_names = cluster.get_voter_names()
        cluster.configuration, cluster.epoch_position = configuration, position
        change = (cluster.get_voter_names() - old_names, old_names - cluster.get_voter_names())
        if change in cluster.requested_changes:
            cluster.requested_changes.remove(change)
        elif any(change):
            self.report_violation(position, f"no command requested (added, removed)={change}")
        self.check_configuration(position, configuration)

    def apply_topology(self, position, topology):
        for region, configuration in topology.additions:
            cluster = self.add_cluster(position, region, configuration)
            if self.requested_regions.pop(region, None) != cluster.get_voter_names():
                self.report_violation(position, f"no command added these voters of {region=}")
        for retirement in topology.retirements:
            if retirement not in self.requested_retirements:
                self.report_violation(position, f"no command requested {retirement=}")
            self.clusters[retirement[0]].active = False
        expected = [cluster_id for cluster_id, cluster in self.clusters.items() if cluster.active]
        if topology.cluster_ids != expected:
            self.report_violation(position, f"clusters={topology.cluster_ids}, expected {expected}")

    def add_cluster(self, position, region, configuration):
        self.check_configuration(position, configuration)
        cluster = Cluster(region, configuration, epoch_position=position)
        self.clusters[configuration.cluster_id] = cluster
        return cluster

    def check_configuration(self, position, configuration):
        voters = configuration.voters
        tolerance = compute_fault_tolerance(len(voters))
        if len(voters) < MIN_VOTER_COUNT:
            self.report_violation(position, f"{len(voters)} voters, expected {MIN_VOTER_COUNT}")
        if sum(not voter.complete for voter in voters) > tolerance:
            self.report_violation(position, f"more than f={tolerance} voters are incomplete")
        if sum(voter.signing_key is None for voter in voters) > tolerance:
            self.report_violation(position, f"more than f={tolerance} voters have no signing key")
        for voter in voters:
            if not self.epoch_keys.is_allowed(voter):
                self.report_violation(position, f"voter={voter.name} reuses a signing key")
            self.epoch_keys.record_listing(voter)
