package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives a replica one verification thread, on which each signature takes a fixed virtual time. */
public final class SlowVerification implements ServerHooks {
  private final long signatureNanos;
  private long idleNanos;

  public SlowVerification(Duration signatureTime) {
    signatureNanos = signatureTime.toNanos();
  }

  @Override
  public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
    Scheduler scheduler = environment.scheduler();
    CountingScheme scheme = new CountingScheme(environment.signatureScheme());
    Workers workers =
        new Workers() {
          @Override
          public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
            if (pool != Pool.VERIFICATION) {
              environment.workers().submit(pool, task, onResult);
              return;
            }
            long firstCount = scheme.getVerificationCount();
            T result = task.get();
            long nowNanos = scheduler.getMonotonicNanos();
            idleNanos =
                Math.max(idleNanos, nowNanos)
                    + (scheme.getVerificationCount() - firstCount) * signatureNanos;
            scheduler.schedule(idleNanos - nowNanos, () -> onResult.accept(result));
          }
        };
    return new Environment(
        scheduler,
        workers,
        environment.network(),
        environment.random(),
        scheme,
        environment.diagnostics());
  }
}
