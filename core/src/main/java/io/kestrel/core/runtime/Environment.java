package io.kestrel.core.runtime;

import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.random.RandomGenerator;

/**
 * The sources of nondeterminism, which the server and the simulator each implement.
 *
 * @param random unpredictable to other replicas: it draws nonces and private keys
 */
public record Environment(
    Scheduler scheduler,
    Workers workers,
    Network network,
    RandomGenerator random,
    SignatureScheme signatureScheme,
    Diagnostics diagnostics) {
  public Environment withDiagnostics(Diagnostics newDiagnostics) {
    return new Environment(scheduler, workers, network, random, signatureScheme, newDiagnostics);
  }

  public Environment withWorkers(Workers newWorkers) {
    return new Environment(scheduler, newWorkers, network, random, signatureScheme, diagnostics);
  }

  public Environment withNetwork(Network newNetwork) {
    return new Environment(scheduler, workers, newNetwork, random, signatureScheme, diagnostics);
  }
}
