package dev.cohash.sql.binder;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Suggests the name that a misspelled one may stand for. */
final class Spelling {
  private static final int MAX_EDIT_COUNT = 2;

  private Spelling() {}

  /** Returns a hint that names the closest of {@code candidates}, or null if none is close. */
  static @Nullable String createHint(String objectKind, String name, List<String> candidates) {
    // With a threshold the time is linear, and a greater distance is -1.
    LevenshteinDistance distance = new LevenshteinDistance(MAX_EDIT_COUNT);
    ToIntFunction<String> countEdits =
        candidate ->
            distance.apply(name.toLowerCase(Locale.ROOT), candidate.toLowerCase(Locale.ROOT));
    return candidates.stream()
        .filter(candidate -> Math.abs(candidate.length() - name.length()) <= MAX_EDIT_COUNT)
        .filter(candidate -> countEdits.applyAsInt(candidate) >= 0)
        .min(Comparator.comparingInt(countEdits))
        .filter(
            candidate ->
                countEdits.applyAsInt(candidate) <= Math.min(MAX_EDIT_COUNT, name.length() / 2))
        .map(candidate -> "Perhaps you meant the %s \"%s\".".formatted(objectKind, candidate))
        .orElse(null);
  }
}
