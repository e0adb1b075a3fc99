package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.command.VoterStatement;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleHashes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryRulesTest {
  private static final ArchiveLocation FIRST = new ArchiveLocation("/first");
  private static final ArchiveLocation SECOND =
      new ArchiveLocation("https://s3.example/second?region=eu-1");

  private final LedgerDriver driver = new LedgerDriver(4);

  @BeforeEach
  void certifyRuns() {
    for (int bankId = 0; bankId < 8; bankId++) {
      driver.runCommand(Scope.NETWORK, LedgerDriver.createAdmission(bankId, 0));
    }
    IdRunStatement runs = new IdRunStatement(0, 0, List.of(new IdRun(0, 8, Hash.ZERO)));
    driver.runReport("f0", new ReplicaOperation.CertifyIdRuns(runs, signStatement(runs, 2)));
    setArchive(0, FIRST, 0);
  }

  @Test
  void regionDropsWhatEveryRegionHoldsAndItsRetentionAllows() {
    certifyRange(0, 0, 6);
    certifyRange(1, 0, 8);
    assertThat(getHistory().getRetentionFloor()).isZero();

    certifyRange(2, 0, 4);
    assertThat(getHistory().getRetentionFloor()).isEqualTo(4);

    setArchive(0, FIRST, 1_000);
    certifyRange(2, 4, 8);
    assertThat(getHistory().getRetentionFloor()).isEqualTo(4);

    setArchive(0, FIRST, 0);
    assertThat(getHistory().getRetentionFloor()).isEqualTo(6);
    assertThat(driver.getCluster(1).getHistory().getRetentionFloor()).isZero();
    driver.assertReproducible();
  }

  @Test
  void anotherLocationVoidsTheRecordsAndKeepsTheFormerArchiveUntilTheRefill() {
    IntStream.range(0, 3).forEach(clusterId -> certifyRange(clusterId, 0, 4));

    setArchive(0, null, 0);
    assertThat(getHistory().getRetentionFloor()).isZero();
    setArchive(0, SECOND, 0);

    assertThat(getHistory().heldSize()).isZero();
    assertThat(getHistory().formerArchive().location()).isEqualTo(FIRST);
    assertThat(setArchive(1, FIRST, 0)).isEqualTo(ResultCode.NAME_IN_USE);
    assertThat(setArchive(1, SECOND, 0)).isEqualTo(ResultCode.NAME_IN_USE);
    driver.assertReproducible();
    certifyRange(0, 0, 4);
    assertThat(getHistory().formerArchive()).isNull();
  }

  @Test
  void repairCannotBeUndoneByReplayingTheFirstRecord() {
    HistoryStatement first = createStatement(0, new ArchivedRange(0, 4, Hash.ZERO));
    ArchivedRange repaired = new ArchivedRange(0, 4, MerkleHashes.EMPTY_ROOT);

    assertThat(submitStatement(first, 1)).isEqualTo(ResultCode.WRONG_MEMBER_STATE);
    assertThat(submitStatement(first, 2)).isEqualTo(ResultCode.OK);
    assertThat(submitStatement(createStatement(0, repaired), 2)).isEqualTo(ResultCode.OK);
    assertThat(submitStatement(first, 2)).isEqualTo(ResultCode.WRONG_REGION_STATE);
    assertThat(getHistory().archive().ranges()).containsExactly(repaired);
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "0, 2", "2, 6", "5, 6", "4, 9"})
  void dropsRangeThatRepeatsSplitsOverlapsSkipsOrLacksCertifiedRuns(long start, long end) {
    certifyRange(0, 0, 4);

    assertThat(certifyRange(0, start, end)).isEqualTo(ResultCode.WRONG_REGION_STATE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/",
        "relative",
        "/a/",
        "/a//b",
        "/a/../b",
        "/a\n",
        "s3://bucket",
        "https://host/bucket",
        "https://HOST/bucket?region=a",
        "https://key@host/bucket?region=a",
        "https://host/bucket/prefix?region=a",
        "https://host:99999/bucket?region=a",
        "https://[/bucket?region=a"
      })
  void rejectsLocationWithoutOneSpelling(String text) {
    assertThatThrownBy(() -> new ArchiveLocation(text))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private RegionHistory getHistory() {
    return driver.getCluster(0).getHistory();
  }

  private ResultCode setArchive(
      int clusterId, @Nullable ArchiveLocation location, long retainedCount) {
    return driver.runCommand(
        new Scope.RegionScope(clusterId), new SetArchive(location, retainedCount, false));
  }

  private ResultCode certifyRange(int clusterId, long start, long end) {
    return submitStatement(createStatement(clusterId, new ArchivedRange(start, end, Hash.ZERO)), 2);
  }

  private HistoryStatement createStatement(int clusterId, ArchivedRange range) {
    return new HistoryStatement(
        clusterId, 0, driver.getCluster(clusterId).getHistory().sequence(), range, Hash.ZERO);
  }

  private ResultCode submitStatement(HistoryStatement statement, int signerCount) {
    return driver.runReport(
        driver.getCluster(statement.clusterId()).getMembers().getFirst().getName(),
        new ReplicaOperation.CertifyHistory(statement, signStatement(statement, signerCount)));
  }

  /** Each of a region's four voters has six keys in the genesis. */
  private SignatureSet signStatement(VoterStatement statement, int signerCount) {
    List<VoterSignature> signatures = new ArrayList<>();
    for (int index = 0; index < signerCount; index++) {
      PrivateKey key =
          LedgerDriver.getPrivateKey("epoch-key-" + 6 * (4 * statement.clusterId() + index));
      signatures.add(
          new VoterSignature(index, driver.signing.sign(key, statement.getDomain(), statement)));
    }
    return new SignatureSet(signatures);
  }
}
