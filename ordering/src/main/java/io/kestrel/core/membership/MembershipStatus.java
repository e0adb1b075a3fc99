package io.kestrel.core.membership;

import io.kestrel.ledger.MemberRole;
import org.jspecify.annotations.Nullable;

/**
 * A replica's standing in the ledger that it has executed.
 *
 * @param role absent before it has executed its admission, and after it has left
 * @param registeredKeyCount its keys for future epochs
 * @param canBeSwitchedOff whether it has left, has erased its keys, and is needed by no successor
 * @param operatorsChecksum changes with the operators of the network or of its region
 * @param membersChecksum changes with the members of its region, their roles, and the spares
 * @param policyChecksum changes with the rotation policy, and is 0 without one
 */
public record MembershipStatus(
    @Nullable MemberRole role,
    int registeredKeyCount,
    boolean canBeSwitchedOff,
    long operatorsChecksum,
    long membersChecksum,
    long policyChecksum,
    RotationStatus rotation) {}
