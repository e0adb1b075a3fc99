package io.kestrel.core.stage;

import io.kestrel.protocol.membership.Member;

/** A replica that this one may talk to, and its cluster. */
public record Peer(int clusterId, Member member) {}
