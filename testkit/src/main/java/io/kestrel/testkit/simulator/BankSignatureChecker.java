package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** P7: each submitted entry, of any kind, belongs to a request that a key of its bank signed. */
final class BankSignatureChecker {
  private SigningContext signing;
  private final Map<Integer, List<PublicKey>> keysByBankId = new HashMap<>();
  private final List<Hash> transferHashes = new ArrayList<>();
  private @Nullable RequestSignature openRequest;

  BankSignatureChecker(Hash networkId) {
    signing = new SigningContext(FastSignatureScheme.INSTANCE, networkId);
  }

  void setNetworkId(Hash networkId) {
    signing = new SigningContext(FastSignatureScheme.INSTANCE, networkId);
  }

  /** Takes each operation of a successful command. */
  void recordOperation(Operation operation) {
    if (operation instanceof RegistryOperation.AdmitBank admission) {
      getKeys(admission.bankId()).add(admission.key());
    } else if (operation instanceof RegistryOperation.AddBankKey addition) {
      getKeys(addition.bankId()).add(addition.key());
    }
  }

  void checkEntry(long position, TransferEntry entry) {
    SimulationFailure.check(
        (entry.request() == null) != (openRequest == null),
        "P7",
        "position=%d is outside a request, or interrupts one",
        position);
    RequestSignature request = requireNonNull(openRequest == null ? entry.request() : openRequest);
    SimulationFailure.check(
        entry.bankId() == request.header().bankId(),
        "P7",
        "position=%d is in the request of another bank",
        position);
    transferHashes.add(TransferLayout.computeHash(entry.transfer().toBytes(), 0));
    openRequest = request;
    if (transferHashes.size() == request.getEntryCount()) {
      SimulationFailure.check(
          getKeys(entry.bankId()).stream()
              .anyMatch(key -> request.isValid(signing, key, transferHashes)),
          "P7",
          "position=%d ends a request of bankId=%d, which no bank signed",
          position,
          entry.bankId());
      transferHashes.clear();
      openRequest = null;
    }
  }

  private List<PublicKey> getKeys(int bankId) {
    return keysByBankId.computeIfAbsent(bankId, _ -> new ArrayList<>());
  }
}
