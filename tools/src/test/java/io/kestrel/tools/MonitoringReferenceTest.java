package io.kestrel.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares docs/monitoring.md, docs/events.md and deploy/ with the names in the source. */
class MonitoringReferenceTest {
  private static final Path ROOT = Path.of("..");
  private static final String METRIC = "((?:kestrel|process)_[a-z_]+)";

  @Test
  void listsExactlyTheEventsOfAReplica() throws IOException {
    String source =
        readSource(
            "consensus",
            "core",
            "ordering",
            "sync",
            "archive",
            "execution",
            "api",
            "replica",
            "storage",
            "server");
    Set<String> firstArguments =
        findMatches(
            "\\b(?:countEvent|record(?:Event|Rejection|Failure|Conflict))\\(([^,;{]*)", source);

    assertThat(listFirstColumnNames(Files.readString(ROOT.resolve("docs/events.md"))))
        .isNotEmpty()
        .hasSameElementsAs(findMatches("\"(\\w+)\"", String.join(" ", firstArguments)));
  }

  @Test
  void listsExactlyTheMetrics() throws IOException {
    assertThat(listDocumentedNames("Metrics"))
        .isNotEmpty()
        .hasSameElementsAs(findMatches('"' + METRIC + '"', readSource("server", "gateway", "cli")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yml", "grafana-dashboard.json"})
  void deploymentFileUsesOnlyExistingNames(String name) throws IOException {
    String text = Files.readString(ROOT.resolve("deploy").resolve(name)).replace("_bucket", "");

    assertThat(findMatches(METRIC, text)).isNotEmpty().isSubsetOf(listDocumentedNames("Metrics"));
    assertThat(findMatches("event=\\\\?\"(\\w+)", text))
        .isSubsetOf(listFirstColumnNames(Files.readString(ROOT.resolve("docs/events.md"))));
  }

  /** Returns the names in the first column of the tables under {@code heading}. */
  private static Set<String> listDocumentedNames(String heading) throws IOException {
    String page = Files.readString(ROOT.resolve("docs/monitoring.md"));
    String section = page.split("\n## " + heading + "\n", -1)[1].split("\n## ", -1)[0];
    return listFirstColumnNames(section);
  }

  private static Set<String> listFirstColumnNames(String section) {
    return findMatches("`(\\w+)`", String.join(" ", findMatches("\n\\|([^|]*)", section)));
  }

  private static String readSource(String... modules) throws IOException {
    StringBuilder source = new StringBuilder();
    for (String module : modules) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(module).resolve("src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          source.append(Files.readString(file));
        }
      }
    }
    return source.toString();
  }

  private static Set<String> findMatches(String pattern, String text) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
