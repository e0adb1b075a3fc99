package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveOwner;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.storage.disk.ByteRangeSource;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Opens the real stores, each once. Thread-safe. */
public final class ObjectStores {
  /** The file beside a data directory with the keys of buckets, in the format of the AWS CLI. */
  public static final String CREDENTIALS_FILE_NAME = "archive-credentials";

  private static final String OWNER_OBJECT_NAME = "owner";

  /** Has the full owner of a store whose write-once {@code owner} names no network. */
  private static final String CLAIM_OBJECT_NAME = "network";

  private static final Duration DIRECTORY_TIMEOUT = Duration.ofSeconds(20);

  private final Path credentialsFile;
  private final Map<ArchiveLocation, ObjectStore> stores = new ConcurrentHashMap<>();

  public ObjectStores(Path credentialsFile) {
    this.credentialsFile = credentialsFile;
  }

  public static ObjectStores createForDataDirectory(Path dataDirectory) {
    return new ObjectStores(
        dataDirectory.toAbsolutePath().normalize().resolveSibling(CREDENTIALS_FILE_NAME));
  }

  /** Assigns {@code store} unless it has an owner, and returns its owner. */
  public static @Nullable String assignStore(ObjectStore store, String owner) {
    store.createObject(
        OWNER_OBJECT_NAME, ByteRangeSource.wrap(owner.getBytes(StandardCharsets.UTF_8)));
    return readOwner(store);
  }

  /** Claims {@code store} for {@code owner} unless it has a claim, and returns its claim. */
  public static String claimStore(ObjectStore store, ArchiveOwner owner) {
    String claim = readClaim(store);
    if (claim == null) {
      store.createObject(
          CLAIM_OBJECT_NAME,
          ByteRangeSource.wrap(owner.formatText().getBytes(StandardCharsets.UTF_8)));
      claim = readClaim(store);
    }
    return Objects.requireNonNullElse(claim, "");
  }

  public static @Nullable String readClaim(ObjectStore store) {
    return readText(store, CLAIM_OBJECT_NAME);
  }

  static @Nullable String readOwner(ObjectStore store) {
    return readText(store, OWNER_OBJECT_NAME);
  }

  private static @Nullable String readText(ObjectStore store, String name) {
    byte[] bytes =
        store
            .selectVersion(store.findFirstVersion(name))
            .readRange(name, 0, ArchiveOwner.MAX_TEXT_BYTES);
    return bytes == null
        ? null
        : new String(bytes, StandardCharsets.UTF_8).replaceAll("[^!-~]", "?");
  }

  public ObjectStore openStore(ArchiveLocation location) {
    try {
      return stores.computeIfAbsent(location, this::createStore);
    } catch (RuntimeException | LinkageError exception) {
      // Every replica of the region opens this location, so it must stop none.
      throw new ArchiveUnavailableException(
          "cannot open location=" + location + ": " + exception, exception);
    }
  }

  private ObjectStore createStore(ArchiveLocation location) {
    ArchiveLocation.Bucket bucket = location.findBucket();
    return bucket == null
        ? new TimeLimitedObjectStore(
            new DirectoryObjectStore(Path.of(location.text())), location.text(), DIRECTORY_TIMEOUT)
        : new S3ObjectStore(new S3Bucket(bucket, credentialsFile), "");
  }
}
