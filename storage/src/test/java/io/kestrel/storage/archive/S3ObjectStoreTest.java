package io.kestrel.storage.archive;

import io.kestrel.protocol.command.ArchiveLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.net.URI;
import io.kestrel.core.store.ArchiveUnavailableException;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.regions.Region;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Runs against the server of {@code .ci/serve-s3}. */
@EnabledIfEnvironmentVariable(named = "KESTREL_S3_ENDPOINT", matches = "http://127\\..*")
class S3ObjectStoreTest extends ObjectStoreContract {
  private final String endpoint = System.getenv("KESTREL_S3_ENDPOINT");
  private final String bucket = "test-" + UUID.randomUUID();

  @Override
  ObjectStore createStore() throws IOException {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .region(Region.of("test"))
            .credentialsProvider(() -> AwsBasicCredentials.create("admin", "secret"))
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(true)
            .build()) {
      client.createBucket(request -> request.bucket(bucket));
    }
    return openAbsentStore();
  }

  @Override
  ObjectStore openAbsentStore() throws IOException {
    writeCredentials("default", "replica", "secret");
    return new ObjectStores(directory.resolve("credentials")).openStore(new ArchiveLocation(endpoint + "/" + bucket + "?region=test"));
  }

  @Test
  void documentedPolicyIsWriteOnceAndAnAdministratorsKeyIsNot() throws IOException {
    ObjectStore store = createStore();
    assertThat(store.isWriteOnce()).isTrue();

    writeCredentials(bucket, "admin", "secret");
    assertThat(store.isWriteOnce()).isFalse();
  }

  @Test
  void wrongOrAbsentCredentialsAreNoAbsenceOfAnObject() throws IOException {
    ObjectStore store = createStore();

    writeCredentials("default", "replica", "mistyped");
    assertThatThrownBy(() -> store.getSize("first")).isInstanceOf(ArchiveUnavailableException.class).hasMessageNotContaining("mistyped");
    writeCredentials("another-bucket", "replica", "secret");
    assertThatThrownBy(() -> store.readRange("first", 0, 1)).isInstanceOf(ArchiveUnavailableException.class).hasMessageContaining("expected aws_access_key_id");
  }

  private void writeCredentials(String section, String keyId, String secret) throws IOException {
    Files.writeString(directory.resolve("credentials"), "[%s]\naws_access_key_id = %s\naws_secret_access_key = %s\n".formatted(section, keyId, secret));
  }
}
