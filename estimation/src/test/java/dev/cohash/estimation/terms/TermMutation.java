package dev.cohash.estimation.terms;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An edit of the source that removes one term of the intervals.
 *
 * @param className relative to {@link #PACKAGE_NAME}, as is {@code testName}
 * @param originalText whitespace in it matches any whitespace
 * @param testName a class and a method, separated by '#'
 */
record TermMutation(
    String termName, String className, String originalText, String replacement, String testName) {
  static final String PACKAGE_NAME = "dev.cohash.estimation.";

  private static final int FIELD_COUNT = 5;

  /** Reads the resource with one line per field, each after a one-word label. */
  static List<TermMutation> readMutations() throws IOException {
    List<String> fields =
        Resources.readLines(Resources.getResource("interval-terms.txt"), StandardCharsets.UTF_8)
            .stream()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .map(line -> line.replaceFirst("^\\S+\\s*", ""))
            .toList();
    return Lists.partition(fields, FIELD_COUNT).stream()
        .map(row -> new TermMutation(row.get(0), row.get(1), row.get(2), row.get(3), row.get(4)))
        .toList();
  }

  /** Writes the edited source file into {@code outputDirectory}, and returns its path. */
  Path writeSource(Path sourceDirectory, Path outputDirectory) throws IOException {
    Path file = sourceDirectory.resolve((PACKAGE_NAME + className).replace('.', '/') + ".java");
    Matcher matcher =
        Pattern.compile(
                String.join(
                    "\\s*",
                    Splitter.on(' ').splitToStream(originalText).map(Pattern::quote).toList()))
            .matcher(Files.readString(file));
    long matchCount = matcher.results().count();
    checkState(matchCount == 1, "%s has %s matches of: %s", className, matchCount, originalText);
    return Files.writeString(
        outputDirectory.resolve(file.getFileName()),
        matcher.replaceFirst(Matcher.quoteReplacement(replacement)));
  }
}
