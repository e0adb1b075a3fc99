package io.kestrel.server;

import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.merge.CutMerge;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.storage.disk.Directory;

/**
 * The points at which a test harness wraps a replica's ports. No configuration file reaches them.
 * Each is called in the order of this file, and again after each repair; all but the first on the
 * ordering thread.
 */
public interface ServerHooks {
  ServerHooks NONE = new ServerHooks() {};

  default Directory decorateDirectory(Directory dataDirectory) {
    return dataDirectory;
  }

  default ReplicaStorage decorateStorage(ReplicaStorage storage) {
    return storage;
  }

  /** Receives each stage's scheduler and workers. */
  default StageRuntime decorateStage(StageRuntime runtime) {
    return runtime;
  }

  /** Receives ordering's environment. The other stages use all of it but scheduler and workers. */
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
