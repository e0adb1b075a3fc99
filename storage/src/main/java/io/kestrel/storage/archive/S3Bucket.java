package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.command.ArchiveLocation;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.FunctionalUtils;

/**
 * A bucket. Its endpoint, region and credentials are explicit, so the SDK consults no default
 * provider, and contacts no other address.
 */
final class S3Bucket {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  /** Saves a listing, which a liar can make long. */
  final Map<String, String> firstVersionsByName = new ConcurrentHashMap<>();

  private final ArchiveLocation.Bucket bucket;
  private final Path credentialsFile;
  private final S3Client client;

  S3Bucket(ArchiveLocation.Bucket bucket, Path credentialsFile) {
    this.bucket = bucket;
    this.credentialsFile = credentialsFile;
    client =
        S3Client.builder()
            .endpointOverride(bucket.endpoint())
            .region(Region.of(bucket.region()))
            .credentialsProvider(this::readCredentials)
            // The mode that an environment variable can select would query a metadata service.
            .defaultsMode(DefaultsMode.STANDARD)
            .dualstackEnabled(false)
            .fipsEnabled(false)
            .forcePathStyle(true)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                overrides ->
                    overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(RetryMode.STANDARD)
                        .apiCallTimeout(CALL_TIMEOUT))
            .httpClient(UrlConnectionHttpClient.create(S3Bucket::openConnection))
            .build();
  }

  /** The SDK's own connections would use the proxy of the JVM's properties. */
  private static HttpURLConnection openConnection(URI uri) {
    var connection =
        (HttpURLConnection)
            FunctionalUtils.invokeSafely(() -> uri.toURL().openConnection(Proxy.NO_PROXY));
    connection.setConnectTimeout((int) CONNECTION_TIMEOUT.toMillis());
    connection.setReadTimeout((int) SOCKET_TIMEOUT.toMillis());
    return connection;
  }

  String getName() {
    return bucket.name();
  }

  /** Returns an empty result for one of {@code expectedStatusCodes}. */
  <T> Optional<T> sendRequest(Function<S3Client, T> request, int... expectedStatusCodes) {
    try {
      return Optional.of(request.apply(client));
    } catch (RuntimeException | LinkageError exception) {
      // Neither a malformed response nor a class that the SDK lacks may stop the replica.
      if (exception instanceof S3Exception failure
          && !(failure instanceof NoSuchBucketException)
          && IntStream.of(expectedStatusCodes).anyMatch(code -> code == failure.statusCode())) {
        return Optional.empty();
      }
      throw createFailure(exception);
    }
  }

  private ArchiveUnavailableException createFailure(Throwable cause) {
    return new ArchiveUnavailableException(
        "bucket=%s at %s failed: %s"
            .formatted(bucket.name(), bucket.endpoint(), cause.getMessage()),
        cause);
  }

  /** Reads the file for each request, so that new keys need no restart. */
  private AwsCredentials readCredentials() {
    Map<String, String> properties = Map.of();
    if (Files.isReadable(credentialsFile)) {
      ProfileFile file =
          ProfileFile.builder().content(credentialsFile).type(ProfileFile.Type.CREDENTIALS).build();
      properties =
          file.profile(bucket.name())
              .or(() -> file.profile("default"))
              .map(Profile::properties)
              .orElse(properties);
    }
    String keyId = properties.get("aws_access_key_id");
    String secret = properties.get("aws_secret_access_key");
    String token = properties.get("aws_session_token");
    if (keyId == null || secret == null) {
      throw new ArchiveUnavailableException(
          ("%s has no credentials, expected aws_access_key_id and aws_secret_access_key in the"
                  + " section [%s] or [default]")
              .formatted(credentialsFile, bucket.name()),
          null);
    }
    return token == null
        ? AwsBasicCredentials.create(keyId, secret)
        : AwsSessionCredentials.create(keyId, secret, token);
  }
}
