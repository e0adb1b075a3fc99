package io.kestrel.testkit.simulator;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.HashSet;
import java.util.Set;

/** P6: a client refuses no ID for which it has returned a receipt. */
final class RefusalChecker {
  private record ClientKey(BankClient client, TransferKey key) {}

  private final Set<ClientKey> recordedKeys = new HashSet<>();

  void recordOutcome(BankClient client, TransferKey key, Outcome outcome) {
    ClientKey clientKey = new ClientKey(client, key);
    switch (outcome) {
      case Outcome.Saved _, Outcome.Conflict _ -> recordedKeys.add(clientKey);
      case Outcome.Refused _ ->
          SimulationFailure.check(
              !recordedKeys.contains(clientKey), "P6", "%s is %s after its receipt", key, outcome);
      case Outcome.Unknown _ -> {}
    }
  }
}
