package io.kestrel.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheNameTest {
  @TempDir private Path distribution;

  @BeforeEach
  void createDistribution() throws IOException {
    Files.createDirectories(distribution.resolve("bin"));
    Files.copy(
        KestrelProcess.CHECKOUT.resolve("bin/find-jdk"), distribution.resolve("bin/find-jdk"));
    Files.createDirectories(distribution.resolve("lib"));
  }

  @Test
  void refusesJarsOfTwoVersions() throws Exception {
    Files.createFile(distribution.resolve("lib/kestrel-cli-0.1.0.jar"));
    Files.createFile(distribution.resolve("lib/kestrel-cli-0.2.0.jar"));

    assertThat(startShell().waitFor()).isEqualTo(2);
  }

  @Test
  void nameFollowsContentOfJarsWithEqualNameSizeAndTime() throws IOException {

    String firstName = computeCacheName("first");

    assertThat(firstName).endsWith(".aot").isEqualTo(computeCacheName("first"));
    assertThat(computeCacheName("other")).endsWith(".aot").isNotEqualTo(firstName);
  }

  private String computeCacheName(String jarContent) throws IOException {
    Path jar = Files.writeString(distribution.resolve("lib/kestrel-core.jar"), jarContent);
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    return new String(startShell().getInputStream().readAllBytes(), UTF_8);
  }

  private Process startShell() throws IOException {
    ProcessBuilder shell =
        new ProcessBuilder(
            "bash", "-c", "source src/assembly/environment.sh && printf %s \"$server_cache\"");
    shell.environment().put("distribution", distribution.toString());
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return shell.start();
  }
}
