package io.kestrel.testkit.simulator;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.UetrLinks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Payments with two keys, which two clients of each bank submit in several forms, edit, cancel and
 * look up. The banks migrate meanwhile. It checks that each payment has at most one first entry,
 * and that every final answer shows that entry.
 */
public final class IdentityTraffic {
  private static final int CLIENTS_PER_BANK = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Repeats are mostly of the newest payments, so that they race with each other. */
  private static final int RECENT_PAYMENT_COUNT = 3;

  private static final class Payment {
    final int bankId;

    /** The form with both keys. */
    final Transfer transfer;

    /** The keys that a form may have alone: at most one, until the ledger has linked the two. */
    final Set<UUID> soleKeys = new LinkedHashSet<>();

    final Map<BankClient, Set<UUID>> recordedKeysByClient = new HashMap<>();
    long firstPosition = Entry.NO_POSITION;

    Payment(int bankId, Transfer transfer) {
      this.bankId = bankId;
      this.transfer = transfer;
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Diagnostics diagnostics;
  private final List<List<BankClient>> clientsByBankId = new ArrayList<>();
  private final List<Payment> payments = new ArrayList<>();
  private final Map<UUID, Payment> paymentsByKey = new HashMap<>();
  private final Set<UUID> recordedKeys = new HashSet<>();
  private final Set<UUID> answeredKeys = new HashSet<>();

  /** The key to which each ID that a correction can have belongs. */
  private final Map<UUID, UUID> keysByCorrectionId = new HashMap<>();

  private final Map<UUID, TransferEntry> duplicatesByAddedKey = new HashMap<>();
  private int checkedSize;
  private int openCallCount;
  private boolean isStopped;

  /** Connects the clients to a simulation that has started. */
  public IdentityTraffic(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    this.diagnostics = simulation.getLog().createDiagnostics("payments");
    for (int clusterId = 0; clusterId < simulation.getGenesis().getClusters().size(); clusterId++) {
      List<RegionConnection> connections = new ArrayList<>();
      for (int index = 0; index < CLIENTS_PER_BANK; index++) {
        connections.add(
            simulation.openConnection("payments-" + clusterId + "-" + index, clusterId));
      }
      for (int count = 0; count < SimulatedBanks.BANKS_PER_REGION; count++) {
        int bankId = clientsByBankId.size();
        Signer signer =
            Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
        clientsByBankId.add(
            connections.stream()
                .map(
                    connection ->
                        connection
                            .openBank(bankId, 0, signer)
                            .withTimeout(TIMEOUT)
                            .withConfirmedNew())
                .toList());
      }
    }
  }

  public void startTraffic(double callsPerSecond) {
    simulation
        .getEvents()
        .schedule(
            (long) (random.nextExponential() / callsPerSecond * 1e9),
            () -> {
              if (!isStopped) {
                makeRandomCall();
                startTraffic(callsPerSecond);
              }
            });
  }

  public void stopTraffic() {
    isStopped = true;
  }

  /** Waits for every outcome, and checks that no key was recorded by refused calls alone. */
  public void checkCompletion(Duration timeout) {
    simulation.runUntil("every payment's calls have an outcome", () -> openCallCount == 0, timeout);
    checkNewEntries();
    recordedKeys.removeAll(answeredKeys);
    SimulationFailure.check(
        recordedKeys.isEmpty(),
        "P6",
        "keys=%s are recorded, but all their submissions were refused",
        recordedKeys);
  }

  private void makeRandomCall() {
    Payment payment =
        payments.isEmpty() || random.nextInt(4) == 0 ? createPayment() : selectPayment();
    BankClient client = clientsByBankId.get(payment.bankId).get(random.nextInt(CLIENTS_PER_BANK));
    Transfer transfer = payment.transfer;
    switch (random.nextInt(10)) {
      case 0 -> migrateBank(client);
      case 1, 2 -> lookUpPayment(client, payment);
      case 3, 4 -> {
        Transfer form = drawForm(payment, transfer.amount());
        simulation.getBanks().recordSigned(PaymentContent.createCancellation(form));
        checkCall(client, payment, form, client.cancelTransfer(form));
      }
      case 5 -> submitForm(client, payment, drawForm(payment, transfer.amount() + 1));
      case 6 -> submitSecondUetr(client, payment);
      default -> submitForm(client, payment, drawForm(payment, transfer.amount()));
    }
  }

  private Payment createPayment() {
    int bankId = random.nextInt(clientsByBankId.size());
    Payment payment =
        new Payment(
            bankId, simulation.getBanks().createTransfer(bankId).withAlternateId(drawKey()));
    List<UUID> keys = listKeys(payment.transfer);
    keys.stream().skip(random.nextInt(3)).limit(1).forEach(payment.soleKeys::add);
    keys.forEach(key -> paymentsByKey.put(key, payment));
    payments.add(payment);
    return payment;
  }

  private Payment selectPayment() {
    int count =
        random.nextInt(3) == 0 ? payments.size() : Math.min(payments.size(), RECENT_PAYMENT_COUNT);
    return payments.get(payments.size() - 1 - random.nextInt(count));
  }

  private Transfer drawForm(Payment payment, long amount) {
    Transfer transfer = payment.transfer;
    return payment.soleKeys.stream()
        .skip(random.nextInt(payment.soleKeys.size() + 1))
        .findFirst()
        .map(key -> createForm(transfer, key, amount))
        .orElseGet(
            () ->
                createForm(transfer, transfer.id(), amount)
                    .withAlternateId(transfer.alternateId()));
  }

  private static Transfer createForm(Transfer model, UUID id, long amount) {
    return new Transfer(
        id,
        model.payerAccount(),
        model.payeeAccount(),
        amount,
        model.currency(),
        model.reference());
  }

  /** Only a first entry with both keys tells a second UETR from one that a resend adds. */
  private void submitSecondUetr(BankClient client, Payment payment) {
    if (payment.firstPosition != Entry.NO_POSITION
        && getFirstTransfer(payment).alternateId() != null) {
      Transfer transfer = payment.transfer;
      Transfer form =
          createForm(transfer, drawKey(), transfer.amount())
              .withAlternateId(transfer.alternateId());
      paymentsByKey.put(form.id(), payment);
      submitForm(client, payment, form);
    }
  }

  private void submitForm(BankClient client, Payment payment, Transfer form) {
    simulation.getBanks().recordSigned(form);
    checkCall(client, payment, form, client.submit(form));
  }

  private void checkCall(
      BankClient client, Payment payment, Transfer form, CompletableFuture<Outcome> call) {
    // Only the ledger's order decides which of these are due, so checkCorrection checks that.
    // The SDK signs this if the UETR was first added with other content.
    UUID correctionId = UetrLinks.deriveCorrectionId(payment.transfer.id());
    simulation
        .getBanks()
        .recordSigned(
            createForm(form, correctionId, form.amount())
                .withAlternateId(payment.transfer.alternateId()));
    paymentsByKey.put(correctionId, payment);
    answeredKeys.add(correctionId);
    // It signs this if either key was first added with other content, and not as a UETR.
    for (UUID addedKey : listKeys(payment.transfer)) {
      UUID derivedId = UetrLinks.deriveCorrectionId(addedKey);
      simulation
          .getBanks()
          .recordSigned(
              createForm(form, derivedId, form.amount())
                  .withAlternateId(addedKey)
                  .withDerivedId(true));
      keysByCorrectionId.put(derivedId, addedKey);
      paymentsByKey.put(derivedId, payment);
      answeredKeys.add(derivedId);
    }
    openCallCount++;
    simulation
        .getBanks()
        .checkOnCompletion(
            call,
            outcome -> {
              openCallCount--;
              if (outcome instanceof Outcome.Refused refused) {
                diagnostics.countEvent(
                    "payment_refused_" + refused.code().name().toLowerCase(Locale.ROOT));
                return;
              }
              if (outcome instanceof Outcome.Unknown unknown
                  && unknown.detail().contains(ErrorCode.NOT_MIGRATED.name())) {
                // Another form may be recorded, so this one cannot be reported as refused.
                answeredKeys.addAll(listKeys(form));
                return;
              }
              checkReceipt(payment, outcome);
              Transfer first = getFirstTransfer(payment);
              boolean isSame =
                  listKeys(payment.transfer).contains(form.id())
                      && (first.getKind() == TransferKind.CANCELLATION
                          || first.amount() == form.amount());
              List<UUID> keys = listKeys(form);
              SimulationFailure.check(
                  (outcome instanceof Outcome.Saved) == isSame && recordedKeys.containsAll(keys),
                  "P1",
                  "%s has outcome=%s, expected isSame=%b and an entry for each key",
                  form,
                  outcome,
                  isSame);
              answeredKeys.addAll(keys);
              payment
                  .recordedKeysByClient
                  .computeIfAbsent(client, _ -> new HashSet<>())
                  .addAll(keys);
              if (keys.equals(listKeys(payment.transfer))) {
                payment.soleKeys.addAll(keys);
              }
            });
  }

  private void lookUpPayment(BankClient client, Payment payment) {
    Set<UUID> expectedKeys =
        Set.copyOf(payment.recordedKeysByClient.getOrDefault(client, Set.of()));
    List<UUID> keys = listKeys(payment.transfer).subList(random.nextInt(2), 2);
    simulation
        .getBanks()
        .checkOnCompletion(
            client.findOutcomes(keys),
            answer -> {
              for (UUID key : keys) {
                Outcome outcome = answer.value().get(key);
                SimulationFailure.check(
                    outcome != null || !expectedKeys.contains(key),
                    "P3",
                    "key=%s is absent after its receipt",
                    key);
                if (outcome != null) {
                  checkReceipt(payment, outcome);
                  diagnostics.countEvent("payment_found");
                }
              }
            });
  }

  private void migrateBank(BankClient client) {
    KeyPolicy policy = KeyPolicy.values()[random.nextInt(KeyPolicy.values().length)];
    simulation
        .getBanks()
        .checkOnCompletion(
            client.migrateBank(policy),
            answer -> {
              Action expected =
                  simulation.getOrderChecker().getEntries().stream()
                      .flatMap(
                          entry ->
                              entry instanceof TransferEntry recorded
                                      && recorded.bankId() == client.getBankId()
                                  ? Stream.of(recorded.transfer().action())
                                  : Stream.empty())
                      .filter(Action.Migration.class::isInstance)
                      .findFirst()
                      .orElse(Action.PAYMENT);
              SimulationFailure.check(
                  answer.value().isMigrated()
                      && expected instanceof Action.Migration first
                      && first.keyPolicy() == answer.value().keyPolicy(),
                  "P3",
                  "bankId=%d has %s, expected that of %s",
                  client.getBankId(),
                  answer.value(),
                  expected);
            });
  }

  private void checkReceipt(Payment payment, Outcome outcome) {
    checkNewEntries();
    TransferReceipt receipt =
        switch (outcome) {
          case Outcome.Saved saved -> saved.receipt();
          case Outcome.Conflict conflict -> conflict.receipt();
          default -> throw new SimulationFailure("no outcome within " + TIMEOUT + ": " + outcome);
        };
    SimulationFailure.check(
        receipt.getPosition() == payment.firstPosition,
        "P1",
        "%s has %s, expected position=%d",
        payment.transfer,
        receipt,
        payment.firstPosition);
  }

  private void checkNewEntries() {
    List<Entry> entries = simulation.getOrderChecker().getEntries();
    for (; checkedSize < entries.size(); checkedSize++) {
      if (entries.get(checkedSize) instanceof TransferEntry entry) {
        checkEntry(checkedSize, entry);
      }
    }
  }

  private void checkEntry(long position, TransferEntry entry) {
    diagnostics.countEvent("result_" + entry.result().getName());
    Payment payment = paymentsByKey.get(entry.transfer().id());
    if (payment == null || !entry.isInFeed(payment.bankId)) {
      return;
    }
    recordedKeys.addAll(listKeys(entry.transfer()));
    if (entry.result() != ResultCode.DUPLICATE_ID
        && entry.result() != ResultCode.DUPLICATE_ALTERNATE_ID) {
      SimulationFailure.check(
          payment.firstPosition == Entry.NO_POSITION,
          "P4",
          "%s has first entries at position=%d and position=%d",
          payment.transfer,
          payment.firstPosition,
          position);
      payment.firstPosition = position;
    } else if (keysByCorrectionId.containsKey(entry.transfer().id())) {
      checkCorrection(position, payment, entry.transfer());
    } else {
      int keyIndex = entry.result() == ResultCode.DUPLICATE_ID ? 1 : 0;
      duplicatesByAddedKey.put(listKeys(entry.transfer()).get(keyIndex), entry);
    }
  }

  /** A correction is due if it has the payment's amount, and its key was added with another. */
  private void checkCorrection(long position, Payment payment, Transfer correction) {
    TransferEntry duplicate = duplicatesByAddedKey.get(keysByCorrectionId.get(correction.id()));
    Transfer first = getFirstTransfer(payment);
    SimulationFailure.check(
        duplicate != null
            && first.getKind() != TransferKind.CANCELLATION
            && correction.amount() == first.amount()
            && correction.hasDerivedId() != duplicate.addsUetr()
            && getStatedAmount(payment, duplicate.transfer()) != first.amount(),
        "P7",
        "position=%d has the correction %s, which is not due after first=%s and duplicate=%s",
        position,
        correction,
        first,
        String.valueOf(duplicate));
  }

  /** Every cancellation has the digest of the payment's unedited amount. */
  private static long getStatedAmount(Payment payment, Transfer form) {
    return form.getKind() == TransferKind.CANCELLATION ? payment.transfer.amount() : form.amount();
  }

  private Transfer getFirstTransfer(Payment payment) {
    return ((TransferEntry)
            simulation.getOrderChecker().getEntries().get((int) payment.firstPosition))
        .transfer();
  }

  private UUID drawKey() {
    return new UUID(random.nextLong(), random.nextLong());
  }

  private static List<UUID> listKeys(Transfer transfer) {
    return new PaymentKeys(transfer.id(), transfer.alternateId()).toList();
  }
}
