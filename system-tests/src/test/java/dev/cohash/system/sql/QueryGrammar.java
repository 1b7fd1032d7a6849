package dev.cohash.system.sql;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates text from a file of rules. A rule is a line {@code name:} and then indented lines of
 * alternatives, which {@code " ;; "} also separates. In an alternative, {@code {name}} stands for
 * an expansion of that rule, and every {@code {name#1}} for the same one. The rules {@code nothing}
 * and {@code space} are predefined.
 */
final class QueryGrammar {
  private static final Pattern REFERENCE = Pattern.compile("\\{(([a-z_]+)(#\\d)?)}");

  private final ListMultimap<String, String> alternativesByRule = LinkedListMultimap.create();

  QueryGrammar(Path file) throws IOException {
    alternativesByRule.put("nothing", "");
    alternativesByRule.put("space", " ");
    String rule = "";
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith("  ")) {
        alternativesByRule.putAll(rule, Splitter.on(" ;; ").split(line.substring(2)));
      } else if (line.endsWith(":") && !line.startsWith("#")) {
        rule = line.substring(0, line.length() - 1);
      }
    }
  }

  Set<String> getRuleNames() {
    return alternativesByRule.keySet();
  }

  String expandRule(String rule, RandomSource random) {
    if (!alternativesByRule.containsKey(rule)) {
      throw new IllegalArgumentException("the grammar has no rule " + rule);
    }
    Map<String, String> shared = new HashMap<>();
    return REFERENCE
        .matcher(random.pickItem(alternativesByRule.get(rule)))
        .replaceAll(
            reference ->
                Matcher.quoteReplacement(
                    reference.group(3) == null
                        ? expandRule(reference.group(2), random)
                        : shared.computeIfAbsent(
                            reference.group(1), _ -> expandRule(reference.group(2), random))));
  }
}
