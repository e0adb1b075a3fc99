package io.kestrel.testkit.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A protocol bug, as one replacement in one source file.
 *
 * @param className relative to {@code io.kestrel}
 * @param original text that occurs exactly once in the file, apart from white space
 * @param expectedFailure a regular expression for part of the message of the detector's failure
 */
record Mutation(
    String name,
    String className,
    String original,
    String replacement,
    Detector detector,
    String expectedFailure) {
  Path getSourceFile() throws IOException {
    String file = "src/main/java/io/kestrel/" + className.replace('.', '/') + ".java";
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      return modules
          .map(module -> module.resolve(file))
          .filter(Files::exists)
          .findFirst()
          .orElseThrow(() -> new NoSuchFileException(file));
    }
  }

  /** Returns the source file's text with the bug. */
  String createSource() throws IOException {
    String source = Files.readString(getSourceFile());
    Pattern pattern =
        Pattern.compile(
            Stream.of(original.split(" ")).map(Pattern::quote).collect(Collectors.joining("\\s*")));
    assertThat(pattern.matcher(source).results().count())
        .as("occurrences of \"%s\" in %s; update the mutation", original, getSourceFile())
        .isEqualTo(1);
    return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(replacement));
  }
}
