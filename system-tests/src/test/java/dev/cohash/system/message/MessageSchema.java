package dev.cohash.system.message;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The types that the processes of one build exchange, by name. */
record MessageSchema(int protocolVersion, SortedMap<String, Definition> definitions) {
  static final String OPTIONAL_SUFFIX = "?";

  private static final String HEADER_PREFIX = "protocol ";

  enum Kind {
    /** The members are {@code name:type}, with a suffix if they are nullable or primitive. */
    RECORD,
    /** The members are enum constants or subtypes, encoded by name. */
    NAMES,
    /** The members are enum constants, encoded by index. */
    ORDINALS,
    /** The member is a custom codec, or the response type of a request. */
    REFERENCE,
  }

  record Definition(Kind kind, List<String> members) {
    boolean isCompatibleWith(Definition released) {
      int releasedCount = released.members.size();
      if (kind != released.kind || members.size() < releasedCount) {
        return false;
      }
      boolean isAppended = members.subList(0, releasedCount).equals(released.members);
      return switch (kind) {
        case RECORD ->
            isAppended
                && members.stream()
                    .skip(releasedCount)
                    .allMatch(member -> member.endsWith(OPTIONAL_SUFFIX));
        case NAMES -> members.containsAll(released.members);
        case ORDINALS, REFERENCE -> isAppended;
      };
    }
  }

  /** Parses the output of {@link #formatSchema}. */
  static MessageSchema parseSchema(String text) {
    List<String> lines = text.lines().toList();
    SortedMap<String, Definition> definitions = new TreeMap<>();
    for (String line : lines.subList(1, lines.size())) {
      List<String> tokens = Splitter.on(' ').omitEmptyStrings().splitToList(line);
      definitions.put(
          tokens.getFirst(),
          new Definition(Kind.valueOf(tokens.get(1)), tokens.subList(2, tokens.size())));
    }
    return new MessageSchema(
        Integer.parseInt(lines.getFirst().substring(HEADER_PREFIX.length())), definitions);
  }

  String formatSchema() {
    return definitions.entrySet().stream()
        .map(MessageSchema::formatDefinition)
        .collect(joining("\n", HEADER_PREFIX + protocolVersion + "\n", "\n"));
  }

  /** Returns the names of the types that a peer with the {@code released} schema could misread. */
  List<String> findIncompatibleTypes(MessageSchema released) {
    List<String> names = new ArrayList<>();
    released.definitions.forEach(
        (name, releasedDefinition) -> {
          Definition definition = definitions.get(name);
          if (definition == null || !definition.isCompatibleWith(releasedDefinition)) {
            names.add(name);
          }
        });
    return List.copyOf(names);
  }

  private static String formatDefinition(Map.Entry<String, Definition> entry) {
    Definition definition = entry.getValue();
    return "%s %s %s"
        .formatted(entry.getKey(), definition.kind, String.join(" ", definition.members))
        .strip();
  }
}
