package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheNameTest {
  @TempDir private Path distribution;

  @Test
  void nameFollowsContentOfJarsWithEqualNameSizeAndTime() throws Exception {
    Files.createDirectories(distribution.resolve("bin"));
    Files.copy(
        KestrelProcess.CHECKOUT.resolve("bin/find-jdk"), distribution.resolve("bin/find-jdk"));
    Files.createDirectories(distribution.resolve("lib"));

    String firstName = computeCacheName("first");

    assertThat(firstName).endsWith(".aot").isEqualTo(computeCacheName("first"));
    assertThat(computeCacheName("other")).endsWith(".aot").isNotEqualTo(firstName);
  }

  private String computeCacheName(String jarContent) throws IOException {
    Path jar = Files.writeString(distribution.resolve("lib/kestrel-core.jar"), jarContent);
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    ProcessBuilder shell =
        new ProcessBuilder(
            "bash", "-c", "source src/assembly/environment.sh && printf %s \"$server_cache\"");
    shell.environment().put("distribution", distribution.toString());
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return new String(shell.start().getInputStream().readAllBytes(), UTF_8);
  }
}
