package io.kestrel.storage.archive;

import io.kestrel.protocol.VerificationException;
import io.kestrel.storage.disk.ByteRangeSource;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.FunctionalUtils;
import software.amazon.awssdk.utils.Md5Utils;

/** The objects of a bucket. Reads ask for {@code version}; an empty one is S3's {@code null}. */
record S3ObjectStore(S3Bucket bucket, String version) implements ObjectStore {
  private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;

  /** The version of an object that was written without versioning. */
  private static final String NULL_VERSION = "null";

  @Override
  public ObjectStore selectVersion(String selected) {
    return new S3ObjectStore(bucket, selected);
  }

  @Override
  public String findFirstVersion(String name) {
    String known = bucket.firstVersionsByName.get(name);
    if (known != null
        && new S3ObjectStore(bucket, known).readVersion(name).equals(Optional.of(known))) {
      return known;
    }
    String first =
        bucket
            .sendRequest(
                client ->
                    client
                        .listObjectVersionsPaginator(
                            request -> request.bucket(bucket.getName()).prefix(name))
                        .versions()
                        .stream()
                        .takeWhile(listed -> listed.key().equals(name))
                        .map(listed -> normalizeVersion(listed.versionId()))
                        .reduce("", (_, older) -> older))
            .orElseThrow();
    bucket.firstVersionsByName.put(name, first);
    return first;
  }

  @Override
  public long getSize(String name) {
    return readHead(name).map(HeadObjectResponse::contentLength).orElse(ABSENT);
  }

  @Override
  public byte @Nullable [] readRange(String name, long offset, int length) {
    String range = "bytes=" + offset + "-" + (offset + Math.max(1, length) - 1);
    return sendRead(
            (client, versionId) -> {
              try {
                return client.getObject(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .key(name)
                            .versionId(versionId)
                            .range(range),
                    (_, body) -> readBody(body, length));
              } catch (S3Exception exception) {
                if (exception.statusCode() == HTTP_RANGE_NOT_SATISFIABLE) {
                  return new byte[0];
                }
                throw exception;
              }
            })
        .orElse(null);
  }

  @Override
  public String createObject(String name, ByteRangeSource content) {
    String checksum = computeChecksum(content);
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new SourceInputStream(content), content.getSize(), "application/octet-stream");
    return bucket
        .sendRequest(
            client ->
                client.putObject(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .key(name)
                            .contentMD5(checksum)
                            .ifNoneMatch("*"),
                    body),
            HttpURLConnection.HTTP_PRECON_FAILED)
        .map(response -> normalizeVersion(response.versionId()))
        .or(() -> readVersion(name))
        .orElse("");
  }

  /** Anyone can add a newer version, so only the selected one counts. */
  @Override
  public void requireDurable(String name) {
    if (readVersion(name).filter(actual -> actual.isEmpty() || actual.equals(version)).isEmpty()) {
      throw new VerificationException("object=" + name + " lacks its recorded version");
    }
  }

  @Override
  public boolean isWriteOnce() {
    String name = "probe." + UUID.randomUUID();
    String created = createObject(name, ByteRangeSource.wrap(new byte[1]));
    createObject(name, ByteRangeSource.wrap(new byte[2]));
    Stream.<Function<S3Client, ?>>of(
            client ->
                client.putObject(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .key(name)
                            .contentMD5(Md5Utils.md5AsBase64(new byte[2])),
                    RequestBody.fromBytes(new byte[2])),
            client ->
                client.deleteObject(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .key(name)
                            .versionId(created.isEmpty() ? null : created)))
        .forEach(attempt -> bucket.sendRequest(attempt, HttpURLConnection.HTTP_FORBIDDEN));
    return selectVersion(created).getSize(name) == 1;
  }

  @Override
  public List<String> listNames(String prefix) {
    return bucket
        .sendRequest(
            client ->
                client
                    // ListObjectsV2 omits the objects under a delete marker.
                    .listObjectVersionsPaginator(
                        request -> request.bucket(bucket.getName()).prefix(prefix))
                    .versions()
                    .stream()
                    .map(ObjectVersion::key)
                    .distinct()
                    .toList())
        .orElseThrow();
  }

  /** A bucket with Object Lock refuses an upload without one. */
  private static String computeChecksum(ByteRangeSource content) {
    return FunctionalUtils.invokeSafely(() -> Md5Utils.md5AsBase64(new SourceInputStream(content)));
  }

  private static byte[] readBody(InputStream body, int length) {
    try {
      return body.readNBytes(length);
    } catch (IOException exception) {
      // The SDK repeats a request for no other exception of a response's reader.
      throw RetryableException.create("the response was interrupted: " + exception, exception);
    }
  }

  private Optional<String> readVersion(String name) {
    return readHead(name).map(head -> normalizeVersion(head.versionId()));
  }

  private Optional<HeadObjectResponse> readHead(String name) {
    return sendRead(
        (client, versionId) ->
            client.headObject(
                request -> request.bucket(bucket.getName()).key(name).versionId(versionId)));
  }

  /**
   * A copy of a store has other versions. The newest comes last, since anyone can add one. A server
   * may take another server's version ID for malformed.
   */
  private <T> Optional<T> sendRead(BiFunction<S3Client, @Nullable String, T> request) {
    for (String versionId :
        version.isEmpty() ? List.of(NULL_VERSION) : List.of(version, NULL_VERSION)) {
      Optional<T> selected =
          bucket.sendRequest(
              client -> request.apply(client, versionId),
              HttpURLConnection.HTTP_NOT_FOUND,
              HttpURLConnection.HTTP_BAD_REQUEST);
      if (selected.isPresent()) {
        return selected;
      }
    }
    return bucket.sendRequest(
        client -> request.apply(client, null), HttpURLConnection.HTTP_NOT_FOUND);
  }

  private static String normalizeVersion(@Nullable String versionId) {
    return versionId == null || versionId.equals(NULL_VERSION) ? "" : versionId;
  }
}
