package dev.cohash.sql.context;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The value of {@code search_path}: names of schemas, which need not exist. */
public record SearchPath(List<String> names) {
  public static final String DEFAULT_TEXT = "\"$user\", public";

  private static final Pattern ITEM =
      Pattern.compile(
          "\\s*+(?:(?<quoted>(?:\"[^\"]*+\")++)|(?<plain>[^\\s,\"][^\\s,]*+))\\s*+(?:,(?!$)|$)");

  /** Throws {@link IllegalArgumentException} unless {@code text} is a list of identifiers. */
  public static SearchPath parseText(String text) {
    List<String> names = new ArrayList<>();
    String list = text.strip();
    Matcher matcher = ITEM.matcher(list);
    for (int index = 0; index < list.length(); index = matcher.end()) {
      Preconditions.checkArgument(
          matcher.region(index, list.length()).lookingAt(),
          "expected schema names, separated by commas");
      String quoted = matcher.group("quoted");
      names.add(
          quoted == null
              ? Ascii.toLowerCase(matcher.group("plain"))
              : quoted.substring(1, quoted.length() - 1).replace("\"\"", "\""));
    }
    return new SearchPath(List.copyOf(names));
  }

  /** Replaces {@code $user} by {@code userName}, whether or not that schema exists. */
  public List<String> expandNames(String userName) {
    return names.stream().map(name -> name.equals("$user") ? userName : name).distinct().toList();
  }

  /** Replaces {@code $user} by the schema that is called {@code userName}, if there is one. */
  public List<String> resolveNames(Catalog catalog, String userName) {
    return names.stream()
        .flatMap(
            name ->
                name.equals("$user")
                    ? catalog.findSchema(userName).map(Schema::name).stream()
                    : Stream.of(name))
        .distinct()
        .toList();
  }
}
