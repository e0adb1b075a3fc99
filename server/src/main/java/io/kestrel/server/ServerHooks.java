package io.kestrel.server;

import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.merge.CutMerge;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.store.ReplicaStorage;

/**
 * The points at which a test harness wraps a replica's ports. No configuration file reaches them.
 * Each is called on the replica thread, in the order of this file, and again after each repair.
 */
public interface ServerHooks {
  ServerHooks NONE = new ServerHooks() {};

  default ReplicaStorage decorateStorage(ReplicaStorage storage) {
    return storage;
  }

  default Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
    return environment;
  }

  default MergeProtocol.Factory getMergeProtocol() {
    return CutMerge::new;
  }

  /** Receives the replica before it starts. */
  default void onReplicaCreated(Replica replica) {}

  default SessionAcceptor decorateApi(SessionAcceptor api) {
    return api;
  }
}
