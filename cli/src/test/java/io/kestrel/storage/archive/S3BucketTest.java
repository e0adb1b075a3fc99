package io.kestrel.storage.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.command.ArchiveLocation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3BucketTest {
  @TempDir Path directory;

  @Test
  void missingClassOfTheSdkIsAFailureOfTheStore() {
    var location = new ArchiveLocation("http://127.0.0.1:1/bucket?region=test");
    S3Bucket bucket = new S3Bucket(location.findBucket(), directory.resolve("credentials"));

    assertThatThrownBy(
            () ->
                bucket.sendRequest(
                    _ -> {
                      throw new NoClassDefFoundError("org/slf4j/LoggerFactory");
                    }))
        .isInstanceOf(ArchiveUnavailableException.class)
        .hasMessageContaining("LoggerFactory");
  }
}
