package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.Suspension;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one view holds together. */
class OrderingViewTest {
  private static final int BANK_ID = 0;

  private final Genesis genesis = ChainHarness.createGenesis(1);
  private final ChainHarness harness = new ChainHarness(genesis, 0, new SimulatedDisk());

  @Test
  void viewOfARestoreHasTheCoverageAfterIt() {
    admitBank();
    List<Boolean> completeness = new ArrayList<>();
    harness.setResultListener(
        _ -> completeness.add(harness.views.getView().isIndexComplete(BANK_ID)));

    harness.isIndexComplete = false;
    harness.executor.restore(harness.executor.getExecutionPoint());
    harness.links.deliverPending();

    assertThat(completeness).as("the coverage of the restored state").containsExactly(false);
  }

  @Test
  void changeOfTheCoverageNeedsNoCut() {
    harness.setIndexComplete(false);

    assertThat(harness.views.getCoverage().isOwnClusterComplete()).isFalse();
  }

  @Test
  void viewHasTheBankAfterItsMigration() {
    admitBank();
    long membershipVersion = harness.views.getLedger().getMembershipVersion();
    Request migration =
        Request.create(
            0,
            BANK_ID,
            0,
            60_000,
            List.of(Transfer.createMigration(new UUID(0, 1), KeyPolicy.UETR_ONLY)),
            _ -> Signature.fromBytes(new byte[Signature.SIZE]));

    executePayload(
        new Payload(
            List.of(new MarkedRequest(migration, new BitSet())),
            List.of(),
            List.of(),
            List.of(),
            null));

    assertThat(harness.views.getLedger().getMembershipVersion()).isEqualTo(membershipVersion);
    assertThat(harness.views.getLedger().listBanks())
        .as("the view's key policies")
        .map(Bank::keyPolicy)
        .containsExactly(KeyPolicy.UETR_ONLY);
  }

  /** The index has only the own chain's IDs of the positions 10 to 19. */
  @ParameterizedTest
  @CsvSource({"0, -1, true", "0, 9, true", "0, 10, false", "0, 25, false", "1, -1, false"})
  void skippedPositionsCoverOnlyBanksThatWereAtHomeBefore(
      int homeClusterId, long movedPosition, boolean isComplete) {
    IndexCoverage coverage = new IndexCoverage(0, true, false, true, new PositionRange(10, 20));
    Bank bank =
        new Bank(
            BANK_ID,
            "bank",
            homeClusterId,
            1,
            movedPosition,
            Suspension.NONE,
            List.of(),
            0,
            null,
            0);

    assertThat(coverage.isComplete(bank)).isEqualTo(isComplete);
    assertThat(coverage.isCompleteAfter(18)).isFalse();
    assertThat(coverage.isCompleteAfter(19)).isTrue();
  }

  private void admitBank() {
    PublicKey key =
        FastSignatureScheme.INSTANCE.derivePublicKey(ChainHarness.KEYS.getBankKey(BANK_ID));
    List<Operation> admission = List.of(new RegistryOperation.AdmitBank(BANK_ID, "bank", 0, key));
    executePayload(
        ChainHarness.createCommandPayload(
            ChainHarness.KEYS.createCommandSigner(genesis).signCommand(Scope.NETWORK, admission)));
  }

  private void executePayload(Payload payload) {
    harness.appendBatch(harness.createBatch(0, ChainHeights.EMPTY, 0, payload));
    harness.pipeline.executeAll();
  }
}
