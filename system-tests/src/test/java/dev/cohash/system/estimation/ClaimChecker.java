package dev.cohash.system.estimation;

import dev.cohash.demo.client.ResultTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the certain claims of answers to a {@link ClaimQueryGenerator.Query} with the truth. */
final class ClaimChecker {
  /** Floating-point sums depend on the order of their terms. */
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private final ClaimQueryGenerator.Query query;
  private final Map<@Nullable String, @Nullable Double> trueValues = new HashMap<>();

  ClaimChecker(ClaimQueryGenerator.Query query, ResultTable truth) {
    this.query = query;
    for (int row = 0; row < truth.rows().size(); row++) {
      trueValues.put(getKey(truth, row), getNumber(truth, row, "v"));
    }
  }

  /**
   * @param hasHardBounds whether the intervals come from the manifest, and so cannot miss
   */
  Optional<String> findFalseClaim(ResultTable answer, boolean hasHardBounds) {
    Set<@Nullable String> keys = new HashSet<>();
    int possiblyMissingCount = 0;
    for (int row = 0; row < answer.rows().size(); row++) {
      if (hasStatus(answer, row, "possibly_missing")) {
        possiblyMissingCount++;
      } else if (!keys.add(getKey(answer, row))) {
        return Optional.of("a repeated key: " + answer.rows().get(row));
      }
    }
    if (possiblyMissingCount > InProcessWarehouse.MAX_MISSING_GROUPS) {
      return Optional.of(possiblyMissingCount + " possibly missing rows");
    }
    if (!answer.rows().isEmpty()
        && "f".equals(answer.getValue(0, "_groups_possibly_missing"))
        && !keys.containsAll(trueValues.keySet())) {
      return Optional.of("no flag for the keys %s of %s".formatted(keys, trueValues.keySet()));
    }
    // The bounds of a further candidate with the same key hold only if that one exists.
    Set<@Nullable String> checkedKeys = new HashSet<>();
    return IntStream.range(0, answer.rows().size())
        .filter(row -> checkedKeys.add(getKey(answer, row)))
        .boxed()
        .flatMap(
            row ->
                findRowViolation(answer, row, hasHardBounds)
                    .map(
                        text ->
                            "%s: %s for %s"
                                .formatted(
                                    text,
                                    answer.rows().get(row),
                                    trueValues.get(getKey(answer, row))))
                    .stream())
        .findFirst();
  }

  private Optional<String> findRowViolation(ResultTable answer, int row, boolean hasHardBounds) {
    Double value = getNumber(answer, row, "v");
    Double low = getNumber(answer, row, "v_low");
    Double high = getNumber(answer, row, "v_high");
    if (!isOrdered(low, value) || !isOrdered(value, high)) {
      return Optional.of("an estimate outside its interval");
    }
    if (!trueValues.containsKey(getKey(answer, row))) {
      return Optional.of("a false present row")
          .filter(_ -> hasHardBounds && hasStatus(answer, row, "present"));
    }
    Double truth = trueValues.get(getKey(answer, row));
    boolean isCovered = isOrdered(low, truth) && isOrdered(truth, high);
    if (low != null && low.equals(high) && (truth == null || !isCovered)) {
      return Optional.of("a false zero width");
    }
    if (hasHardBounds && !isCovered) {
      return Optional.of("a false manifest bound");
    }
    return Optional.of("an unseen group as 0")
        .filter(_ -> query.isPositive() && value != null && value == 0)
        .filter(_ -> truth != null && truth != 0);
  }

  /** Holds if either is NULL. As in SQL, NaN is above every number. */
  private static boolean isOrdered(@Nullable Double first, @Nullable Double second) {
    return first == null
        || second == null
        || second.isNaN()
        || first <= second + RELATIVE_TOLERANCE * Math.max(1, Math.abs(second));
  }

  private static boolean hasStatus(ResultTable table, int row, String status) {
    return status.equals(table.getValue(row, "_status"));
  }

  private static @Nullable String getKey(ResultTable table, int row) {
    return table.columnNames().contains("k") ? table.getValue(row, "k") : "";
  }

  private static @Nullable Double getNumber(ResultTable table, int row, String column) {
    String text = table.getValue(row, column);
    return text == null ? null : Double.valueOf(text);
  }
}
