package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConfigurationProofStoreTest {
  private static final int CLUSTER_ID = 3;
  private static final List<Voter> VOTERS =
      IntStream.range(0, 4)
          .mapToObj(
              index ->
                  new Voter(
                      new Member(
                          "voter-" + index,
                          Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(new Random(index))),
                          "localhost:1",
                          "localhost:2"),
                      null,
                      true))
          .toList();

  private long durableCount;

  @Test
  void acceptsAnyOrderAndStopsAtAGap() {
    ConfigurationProofStore store = new StorageHarness(1).openStorage().proofs();
    LongStream.of(4, 1, 0, 3, 1).forEach(epoch -> store.add(createProof(epoch)));

    assertThat(store.read(CLUSTER_ID, 0, 10)).containsExactly(createProof(0), createProof(1));
    assertThat(store.read(CLUSTER_ID, 3, 1)).containsExactly(createProof(3));
    assertThat(store.read(CLUSTER_ID, Long.MAX_VALUE, 1)).isEmpty();
    assertThat(store.read(CLUSTER_ID + 1, 0, 10)).isEmpty();
    assertThat(store.findFirstMissingEpoch(CLUSTER_ID, 0)).isEqualTo(2);
    assertThat(store.findFirstMissingEpoch(CLUSTER_ID, 3)).isEqualTo(5);
  }

  /** The replica thread makes this call when it executes the end of an epoch. */
  @Test
  @ExpectedToFail(
      value = "The calling thread writes; see journal/bugs/slow-disk-blocks-ordering.md.",
      withExceptions = AssertionError.class)
  void addsAProofWithoutUsingTheDiskOnTheCallingThread() {
    StorageHarness harness = new StorageHarness(1);
    ConfigurationProofStore store = harness.openStorage().proofs();
    harness.disk.scheduleFailure(0);

    assertThatCode(() -> store.addOrReplace(createProof(0))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @MethodSource("io.kestrel.testkit.disk.StorageHarness#listSeeds")
  void crashLosesNoFlushedProof(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    for (int crashCount = 0; crashCount < 6; crashCount++) {
      harness.runUntilCrash(
          40,
          storage -> {
            ConfigurationProofStore store = storage.proofs();
            long epoch = store.findFirstMissingEpoch(CLUSTER_ID, 0);
            assertThat(epoch).isGreaterThanOrEqualTo(durableCount);
            checkProofs(store, epoch);
            while (true) {
              store.add(createProof(epoch++));
              if (harness.random.nextInt(4) == 0) {
                store.flush();
                durableCount = epoch;
              }
            }
          });
    }
  }

  @Test
  void damagedProofBecomesMissingAndCanBeAddedAgain() {
    StorageHarness harness = writeFiveProofs();
    harness.disk.flipBit(
        "configurations/proofs", harness.disk.getFileSize("configurations/proofs") / 2, 0);
    ConfigurationProofStore store = harness.openStorage().proofs();

    assertThat(store.read(CLUSTER_ID, 0, 10)).hasSize(2);
    assertThat(store.findFirstMissingEpoch(CLUSTER_ID, 0)).isEqualTo(2);
    store.add(createProof(2));
    checkProofs(harness.openStorage().proofs(), 5);
  }

  @Test
  void reportsSecondDifferentProofOfOneEpoch() {
    StorageHarness harness = writeFiveProofs();
    ConfigurationProofStore store = harness.openStorage().proofs();
    ConfigurationProof first = createProof(2);
    ConfigurationProof second =
        new ConfigurationProof(
            first.header(), first.certificate(), first.nextConfiguration().withFirstLeaderIndex(1));
    Certificate otherCertificate = new Certificate(1, new SignatureSet(List.of()));

    assertThat(
            store.addOrReplace(
                new ConfigurationProof(
                    first.header(), otherCertificate, first.nextConfiguration())))
        .isFalse();
    assertThatThrownBy(() -> store.add(second)).isInstanceOf(VerificationException.class);
    checkProofs(store, 5);

    assertThat(store.addOrReplace(second)).isTrue();
    store.flush();
    assertThat(harness.openStorage().proofs().read(CLUSTER_ID, 2, 1)).containsExactly(second);
  }

  @Test
  void rebuildsDamagedLocations() {
    StorageHarness harness = writeFiveProofs();
    harness.disk.flipBit("configurations/locations", 20, 0);

    checkProofs(harness.openStorage().proofs(), 5);
  }

  private static StorageHarness writeFiveProofs() {
    StorageHarness harness = new StorageHarness(1);
    ConfigurationProofStore store = harness.openStorage().proofs();
    LongStream.range(0, 5).forEach(epoch -> store.add(createProof(epoch)));
    store.flush();
    return harness;
  }

  private static void checkProofs(ConfigurationProofStore store, long count) {
    assertThat(store.read(CLUSTER_ID, 0, Integer.MAX_VALUE))
        .isEqualTo(
            LongStream.range(0, count).mapToObj(ConfigurationProofStoreTest::createProof).toList());
  }

  private static ConfigurationProof createProof(long epoch) {
    Configuration next = new Configuration(CLUSTER_ID, epoch + 1, VOTERS, 0);
    BatchHeader header =
        new BatchHeader(
            Hash.ZERO,
            CLUSTER_ID,
            epoch,
            Hash.ZERO,
            epoch + 1,
            Hash.ZERO,
            0,
            Hash.ZERO,
            next.computeHash(),
            ChainHeights.EMPTY,
            MergeFields.INITIAL);
    return new ConfigurationProof(header, new Certificate(0, new SignatureSet(List.of())), next);
  }
}
