package io.kestrel.testkit.runner;

import io.kestrel.testkit.history.AvailabilityInterval;
import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.history.ReplicaRecord;
import io.kestrel.testkit.load.LoadRecord;
import io.kestrel.testkit.profile.MachineProfile;
import java.util.List;
import java.util.Map;

/**
 * What one machine recorded, apart from its submissions and its copy of the ledger.
 *
 * @param setupSize the ledger's size after the set-up; 0 if another machine did it
 * @param requiredSize the size that the members were given time to reach after the traffic
 * @param replicas this machine's replicas, each at its own ledger size
 * @param loads one record for each process with banks
 * @param delayErrors an encoded histogram of microseconds
 * @param machines this machine's profile, or none on a system other than Linux
 */
record HostRecord(
    long setupSize,
    long requiredSize,
    List<ReplicaRecord> replicas,
    Map<Integer, EventRecord> eventsByIndex,
    List<AvailabilityInterval> outages,
    List<LoadRecord> loads,
    byte[] delayErrors,
    List<MachineProfile> machines) {}
