package io.kestrel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SegmentLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import software.amazon.awssdk.core.sync.RequestBody;

/** Runs against the server of {@code .ci/serve-s3}. */
@EnabledIfEnvironmentVariable(
    named = TestBuckets.ENDPOINT_VARIABLE,
    matches = TestBuckets.LOOPBACK_ENDPOINT)
class S3ObjectStoreTest extends ObjectStoreContract {

  private final String bucket = "test-" + UUID.randomUUID();

  private boolean isVersioned = true;

  @Override
  ObjectStore createStore() throws IOException {
    TestBuckets.createBucket(bucket, isVersioned);
    return openAbsentStore();
  }

  @Override
  ObjectStore openAbsentStore() throws IOException {
    writeCredentials("default", "replica", "secret");
    return new ObjectStores(directory.resolve("credentials"))
        .openStore(TestBuckets.getLocation(bucket));
  }

  @Test
  void documentedPolicyIsWriteOnceAndAnAdministratorsKeyIsNot() throws IOException {
    ObjectStore store = createStore();
    assertThat(store.isWriteOnce()).isTrue();

    writeCredentials(bucket, "admin", "secret");
    assertThat(store.isWriteOnce()).isFalse();
  }

  @Test
  void bucketWithoutVersionsIsNotWriteOnce() throws IOException {
    isVersioned = false;

    assertThat(createStore().isWriteOnce()).isFalse();
  }

  @Test
  void newerVersionsReplaceNeitherARangeNorTheOwner() throws IOException {
    ObjectStore store = createStore();
    ArchivedRange unpinned = new ArchivedRange(0, 1, Hash.ZERO);
    ArchiveStore uploader = openArchive();
    ArchivedRange range =
        uploader.finishUpload(
            unpinned, List.of(uploader.createObject(unpinned, "run-0", new byte[] {7})));
    var _ = ObjectStores.assignStore(store, "lagos");

    overwriteObjects(store);

    ArchiveStore reader = openArchive();
    assertThat(reader.readOwner()).isEqualTo("lagos");
    assertThat(reader.readObject(range, "run-0", 0, 10)).containsExactly(7);
    reader.requireDurable(range, "run-0");
    assertThatThrownBy(() -> reader.requireDurable(unpinned, "run-0"))
        .isInstanceOf(VerificationException.class);
    ArchivedRange invented = new ArchivedRange(0, 1, Hash.ZERO, "0".repeat(32));
    assertThatThrownBy(() -> reader.requireDurable(invented, "run-0"))
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void listsAnObjectUnderADeleteMarker() throws IOException {
    ObjectStore store = createStore();
    store.createObject("segment-1.name", ByteRangeSource.wrap(new byte[] {7}));
    writeCredentials(bucket, "admin", "secret");
    var _ =
        ((S3ObjectStore) store)
            .bucket()
            .sendRequest(
                client ->
                    client.deleteObject(request -> request.bucket(bucket).key("segment-1.name")));

    ArchiveScanner scanner = new ArchiveScanner(openAbsentStore(), SegmentLayout.DEFAULT);

    assertThat(scanner.listSegments()).containsOnlyKeys(1L);
    assertThat(scanner.openObject("segment-1.name").read(0, 1)).containsExactly(7);
  }

  @Test
  void newerVersionsReplaceNoObjectThatIsOlderThanTheVersioning() throws IOException {
    isVersioned = false;
    ObjectStore store = createStore();
    ArchivedRange range = new ArchivedRange(0, 1, Hash.ZERO);
    var _ = openArchive().createObject(range, "run-0", new byte[] {7});
    var _ = ObjectStores.assignStore(store, "lagos");
    TestBuckets.setVersioning(bucket, /* isVersioned= */ true);
    assertThat(store.isWriteOnce()).isTrue();

    overwriteObjects(store);

    ArchiveStore reader = openArchive();
    assertThat(reader.readOwner()).isEqualTo("lagos");
    assertThat(reader.readObject(range, "run-0", 0, 10)).containsExactly(7);
    assertThat(reader.readObject(range, "run-0", 2, 10)).isEmpty();
    reader.requireDurable(range, "run-0");
  }

  @Test
  void wrongOrAbsentCredentialsAreNoAbsenceOfAnObject() throws IOException {
    ObjectStore store = createStore();

    writeCredentials("default", "replica", "mistyped");
    assertThatThrownBy(() -> store.getSize("first"))
        .isInstanceOf(ArchiveUnavailableException.class)
        .hasMessageNotContaining("mistyped");
    writeCredentials("another-bucket", "replica", "secret");
    assertThatThrownBy(() -> store.readRange("first", 0, 1))
        .isInstanceOf(ArchiveUnavailableException.class)
        .hasMessageContaining("expected aws_access_key_id");
  }

  private void overwriteObjects(ObjectStore store) {
    for (String name : store.listNames("")) {
      var _ =
          ((S3ObjectStore) store)
              .bucket()
              .sendRequest(
                  client ->
                      client.putObject(
                          request -> request.bucket(bucket).key(name),
                          RequestBody.fromString("sydney")));
    }
  }

  private ArchiveStore openArchive() throws IOException {
    ObjectStore store = openAbsentStore();
    return new ObjectArchives(_ -> store, new FileSystemDirectory(directory), SegmentLayout.DEFAULT)
        .openStore(new ArchiveLocation("/unused"));
  }

  private void writeCredentials(String section, String keyId, String secret) throws IOException {
    Files.writeString(
        directory.resolve("credentials"), TestBuckets.formatCredentials(section, keyId, secret));
  }
}
