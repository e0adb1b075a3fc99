package io.kestrel.core.replica;

import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;

/** What the construction of every stage needs. */
record ReplicaContext(
    Genesis genesis,
    PrivateKey identityKey,
    SigningContext signing,
    ReplicaSettings settings,
    ReplicaStorage storage,
    StageLinks links) {}
