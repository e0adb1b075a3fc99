package io.kestrel.storage.archive;

import io.kestrel.protocol.command.ArchiveLocation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Creates buckets in the server of {@code .ci/serve-s3}. */
public final class TestBuckets {
  public static final String ENDPOINT_VARIABLE = "KESTREL_S3_ENDPOINT";
  public static final String LOOPBACK_ENDPOINT = "http://127\\.[0-9.:]+";

  private TestBuckets() {}

  /** Gives the key "replica" the permissions of docs/archive.md. */
  public static void createBucket(String bucket, boolean isVersioned) throws IOException {
    try (S3Client client = openAdministratorClient()) {
      client.createBucket(request -> request.bucket(bucket));
      setVersioning(bucket, isVersioned);
      String policy =
          Files.readString(Path.of("../docs/archive.md"))
              .split("```(json)?", 3)[1]
              .replace("kestrel-lagos", bucket)
              .replace("\"Effect\"", "\"Principal\": \"*\", \"Effect\"");
      client.putBucketPolicy(request -> request.bucket(bucket).policy(policy));
    }
  }

  static void setVersioning(String bucket, boolean isVersioned) {
    try (S3Client client = openAdministratorClient()) {
      client.putBucketVersioning(
          request ->
              request
                  .bucket(bucket)
                  .versioningConfiguration(
                      versioning -> versioning.status(isVersioned ? "Enabled" : "Suspended")));
    }
  }

  private static S3Client openAdministratorClient() {
    return S3Client.builder()
        .endpointOverride(URI.create(System.getenv(ENDPOINT_VARIABLE)))
        .region(Region.of("test"))
        .credentialsProvider(() -> AwsBasicCredentials.create("admin", "secret"))
        .defaultsMode(DefaultsMode.STANDARD)
        .forcePathStyle(true)
        .build();
  }

  public static ArchiveLocation getLocation(String bucket) {
    return new ArchiveLocation(System.getenv(ENDPOINT_VARIABLE) + "/" + bucket + "?region=test");
  }

  public static String formatCredentials(String section, String keyId, String secret) {
    return "[%s]\naws_access_key_id = %s\naws_secret_access_key = %s\n"
        .formatted(section, keyId, secret);
  }
}
