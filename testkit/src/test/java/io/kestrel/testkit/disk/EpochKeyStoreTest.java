package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EpochKeyStoreTest {
  private final StorageHarness harness = new StorageHarness(1);
  private final List<PrivateKey> privateKeys =
      Stream.generate(() -> PrivateKey.generate(harness.random)).limit(4).toList();
  private final List<PublicKey> publicKeys =
      privateKeys.stream().map(Ed25519.INSTANCE::derivePublicKey).toList();

  @Test
  void keysAndTheirOrderSurviveAPowerLoss() {
    harness.openStorage().epochKeys().add(privateKeys.subList(0, 2));
    harness.disk.losePower(harness.random);
    harness.openStorage().epochKeys().add(privateKeys);
    harness.disk.losePower(harness.random);

    EpochKeyStore store = harness.openStorage().epochKeys();

    assertThat(store.listPublicKeys()).isEqualTo(publicKeys);
    assertThat(publicKeys.stream().map(store::findPrivateKey)).isEqualTo(privateKeys);
  }

  @Test
  void listsNoKeyWhoseSyncFailed() {
    EpochKeyStore store = harness.openStorage().epochKeys();
    harness.disk.setPoolFull(true);
    assertThatThrownBy(() -> store.add(privateKeys)).hasMessageContaining("No space left");
    harness.disk.setPoolFull(false);

    assertThat(harness.openStorage().epochKeys().listPublicKeys()).isEmpty();
  }

  @Test
  void overwritesAnErasedKeyBeforeDeletingItsFile() {
    EpochKeyStore store = harness.openStorage().epochKeys();
    store.add(privateKeys);
    Directory directory = harness.disk.getRoot().openSubdirectory("epoch-keys");

    try (DiskFile file = directory.openForReading(directory.listFiles("").getFirst())) {
      store.erase(publicKeys.subList(0, 1));
      assertThat(file.read(0, 1000)).containsOnly(0);
    }
    assertThat(store.findPrivateKey(publicKeys.getFirst())).isNull();
    harness.disk.losePower(harness.random);
    assertThat(directory.listFiles("")).hasSize(3);
    assertThat(harness.openStorage().epochKeys().listPublicKeys())
        .isEqualTo(publicKeys.subList(1, 4));
  }

  @Test
  void keepsAnUnreadableKeyUntilAnotherIsErased() {
    harness.openStorage().epochKeys().add(privateKeys);
    harness.disk.makeUnreadable(harness.listPaths(".key").getLast(), 20);

    EpochKeyStore store = harness.openStorage().epochKeys();
    assertThat(store.listPublicKeys()).isEqualTo(publicKeys.subList(0, 3));
    StorageHarness readable = new StorageHarness(harness.disk.copy(), 1);
    assertThat(readable.openStorage().epochKeys().listPublicKeys()).isEqualTo(publicKeys);

    store.erase(publicKeys.subList(0, 1));
    assertThat(harness.listPaths(".key")).hasSize(2);
  }

  @Test
  void dropsOnlyADamagedKey() {
    harness.openStorage().epochKeys().add(privateKeys);
    harness.disk.flipBit(harness.listPaths(".key").getLast(), 20, 0);

    assertThat(harness.openStorage().epochKeys().listPublicKeys())
        .isEqualTo(publicKeys.subList(0, 3));
  }
}
