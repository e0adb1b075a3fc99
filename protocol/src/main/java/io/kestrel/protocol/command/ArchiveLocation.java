package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the store of an archive: an absolute directory, or an S3 bucket as {@code
 * https://HOST[:PORT]/BUCKET?region=NAME}.
 */
public record ArchiveLocation(String text) implements Encodable {
  private static final int MAX_BYTES = 512;
  private static final Pattern DIRECTORY = Pattern.compile("(/(?!\\.{1,2}(/|$))[ -.0-~]++)++");
  private static final Pattern BUCKET =
      Pattern.compile(
          "(?<endpoint>https?://[a-z0-9.:\\[\\]-]+)/(?<name>[a-z0-9][a-z0-9.-]{1,61}[a-z0-9])"
              + "\\?region=(?<region>[a-z0-9-]+)");

  /** The parts of a bucket's location. {@code region} is the one that signs its requests. */
  public record Bucket(URI endpoint, String name, String region) {}

  public ArchiveLocation {
    if (text.length() > MAX_BYTES
        || (!DIRECTORY.matcher(text).matches() && parseBucket(text) == null)) {
      throw new IllegalArgumentException(
          ("location=%.80s, expected an absolute directory without a trailing slash, or"
                  + " https://HOST[:PORT]/BUCKET?region=NAME in lower case")
              .formatted(text));
    }
  }

  public static ArchiveLocation decode(ByteReader reader) {
    return reader.readValidated(() -> new ArchiveLocation(reader.readString(MAX_BYTES)));
  }

  /** Returns null for a directory. */
  public @Nullable Bucket findBucket() {
    return parseBucket(text);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(text);
  }

  @Override
  public String toString() {
    return text;
  }

  private static @Nullable Bucket parseBucket(String text) {
    Matcher matcher = BUCKET.matcher(text);
    URI endpoint = matcher.matches() ? URI.create(matcher.group("endpoint")) : null;
    return endpoint == null || endpoint.getHost() == null || endpoint.getPort() > 0xFFFF
        ? null
        : new Bucket(endpoint, matcher.group("name"), matcher.group("region"));
  }
}
