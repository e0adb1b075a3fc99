package io.kestrel.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The JVM options that {@code bin/kestrel server} uses, for programs that start replicas. */
public final class ServerJvmOptions {
  private static final String RESOURCE_NAME = "server.jvm-options";
  private static final Pattern INHERITED_OPTION =
      Pattern.compile("^-XX:AOTCache=|^-Dcom\\.amazon\\.corretto\\.");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  private ServerJvmOptions() {}

  /**
   * Returns the options of the file, {@code machineOptions}, this JVM's native libraries and AOT
   * cache, and the user's overrides.
   */
  public static List<String> listOptions(List<String> machineOptions) {
    String overrides = Objects.requireNonNullElse(System.getenv("KESTREL_JAVA_OPTIONS"), "");
    return Stream.of(
            readResource().lines().filter(line -> !line.startsWith("#")),
            machineOptions.stream(),
            Stream.of("-Djava.library.path=" + System.getProperty("java.library.path")),
            ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(INHERITED_OPTION.asPredicate()),
            WHITESPACE.splitAsStream(overrides))
        .flatMap(options -> options)
        .filter(option -> !option.isBlank())
        .toList();
  }

  private static String readResource() {
    try (InputStream input = ServerJvmOptions.class.getResourceAsStream(RESOURCE_NAME)) {
      return new String(Objects.requireNonNull(input, RESOURCE_NAME).readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
