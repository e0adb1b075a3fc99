package io.kestrel.core.execution.snapshot;

import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;

/** A manifest that at least f + 1 {@code signers} of one configuration have offered. */
public record CertifiedSnapshot(SnapshotManifest manifest, List<PublicKey> signers) {}
