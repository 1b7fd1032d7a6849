package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import dev.cohash.common.error.SqlException;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs seeded random queries on samples and compares them with their exact answers, so that
 * uncertainty flows through plans that nobody wrote a test for. The system properties of {@link
 * RandomQueryTest} select a longer run.
 */
final class RandomApproximationTest {
  private static final int QUERY_COUNT = Integer.getInteger("random.queryCount", 100);
  private static final long FIRST_SEED = Long.getLong("random.firstSeed", 0);
  private static final long DATA_SEED = Long.getLong("random.dataSeed", 2);
  private static final int PARTITION_COUNT = 48;
  private static final List<Integer> SAMPLE_PERCENTS = List.of(10, 50, 97);
  private static final int MAX_COMPARED_PAIRS = 2_000_000;

  /** A query that misses once by chance must miss in most of this many further samples to fail. */
  private static final int REPETITION_COUNT = 30;

  static Stream<SyntheticSchema> listSchemas() {
    return Stream.of(
        SyntheticSchema.createRetailSchema(DATA_SEED),
        SyntheticSchema.createCompositeKeySchema(DATA_SEED),
        SyntheticSchema.createSparseSchema(DATA_SEED),
        SyntheticSchema.createMultipleRootSchema(DATA_SEED),
        SyntheticSchema.createRetailSchema(DATA_SEED).splitKeys(4));
  }

  @ParameterizedTest
  @MethodSource("listSchemas")
  void keepsThePromisesOfApproximateAnswers(SyntheticSchema schema, @TempDir Path directory) {
    List<String> failures = new ArrayList<>();
    List<String> statements = schema.listStatements(true);
    statements.removeAll(List.of("BEGIN", "COMMIT"));
    try (InProcessWarehouse warehouse =
        new InProcessWarehouse(directory, PARTITION_COUNT, statements)) {
      for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
        String sql = QueryGenerator.generateQuery(schema, seed).sql();
        InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
        LabeledAnswer truth = query.runQuery(Map.of());
        SplittableRandom random = new SplittableRandom(seed);
        Optional<String> failure = findFailure(query, truth, random);
        if (failure.isEmpty()) {
          query.sampleGroups(256L << random.nextInt(5));
          failure = findFailure(query, truth, random).map(text -> "as a fallback " + text);
        }
        if (failure.isEmpty()) {
          query.filterGroups(32L << random.nextInt(5), random.nextBoolean());
          failure = findFailure(query, truth, random).map(text -> "when shed " + text);
        }
        if (failure.isPresent()) {
          failures.add("\n%s seed %d: %s\n%s\n".formatted(schema, seed, sql, failure.get()));
        }
      }
    }
    failures.sort(Comparator.comparingInt(String::length));
    assertThat(failures.stream().limit(8))
        .as("the shortest of %d failures", failures.size())
        .isEmpty();
  }

  private static Optional<String> findFailure(
      InProcessWarehouse.RepeatedQuery query, LabeledAnswer truth, SplittableRandom random) {
    for (int percent : SAMPLE_PERCENTS) {
      Supplier<Comparison> samples = () -> new Comparison(query.runSample(percent, random), truth);
      try {
        Comparison comparison = samples.get();
        Optional<String> failure = comparison.findFalseProof();
        if (failure.isEmpty() && comparison.findMiss().isPresent() && missesUsually(samples)) {
          failure = comparison.findMiss();
        }
        if (failure.isPresent()) {
          return Optional.of("at " + percent + "%: " + failure.get());
        }
      } catch (SqlException error) {
        return Optional.of(
            "at " + percent + "%: " + error.getSqlState() + " " + error.getMessage());
      }
    }
    return Optional.empty();
  }

  private static boolean missesUsually(Supplier<Comparison> samples) {
    return Stream.generate(samples)
            .limit(REPETITION_COUNT)
            .filter(sample -> sample.findMiss().isPresent())
            .count()
        > REPETITION_COUNT / 2;
  }

  /** The rows have no known key, so a row matches any true row that lies within its intervals. */
  private record Comparison(LabeledAnswer answer, LabeledAnswer truth) {

    /** Returns a claim that needs a proof and is false: a zero width, or no further rows. */
    Optional<String> findFalseProof() {
      if (answer.exact() || "t".equals(answer.table().getValue(0, "_groups_possibly_missing"))) {
        return Optional.empty();
      }
      List<List<@Nullable String>> rows =
          answer.table().rows().stream().filter(row -> !isPlaceholder(row)).toList();
      List<List<@Nullable String>> trueRows = truth.table().rows();
      if (rows.size() < trueRows.size()) {
        return Optional.of("%d of %d rows without a flag".formatted(rows.size(), trueRows.size()));
      }
      List<String> names = answer.table().columnNames();
      for (int index = 0; index < names.size() && rows.size() == trueRows.size(); index++) {
        int lowIndex = names.indexOf(names.get(index) + "_low");
        int valueIndex = index;
        for (List<@Nullable String> row : rows) {
          String low = lowIndex < 0 ? null : row.get(lowIndex);
          if (low != null
              && low.equals(row.get(lowIndex + 1))
              && trueRows.stream()
                  .map(trueRow -> trueRow.get(valueIndex))
                  .noneMatch(
                      value -> value == null || (isOrdered(low, value) && isOrdered(value, low)))) {
            return Optional.of(
                "%s has no width at %s, which no true row has".formatted(names.get(index), low));
          }
        }
      }
      return Optional.empty();
    }

    /** Returns a present row that matches no true row, if more than a quarter of them do not. */
    Optional<String> findMiss() {
      List<List<@Nullable String>> presentRows =
          answer.table().rows().stream().filter(row -> "present".equals(getStatus(row))).toList();
      if ((long) presentRows.size() * truth.table().rows().size() > MAX_COMPARED_PAIRS) {
        return Optional.empty();
      }
      List<List<@Nullable String>> misses =
          presentRows.stream()
              .filter(
                  row ->
                      truth.table().rows().stream().noneMatch(trueRow -> containsRow(row, trueRow)))
              .toList();
      return 4 * misses.size() > presentRows.size()
          ? Optional.of(
              "%s matches none of %s"
                  .formatted(misses.getFirst(), truth.table().rows().stream().limit(3).toList()))
          : Optional.empty();
    }

    private boolean containsRow(List<@Nullable String> row, List<@Nullable String> trueRow) {
      List<String> names = answer.table().columnNames();
      for (int index = 0; index < names.indexOf("_answer"); index++) {
        String name = names.get(index);
        int lowIndex = names.indexOf(name + "_low");
        String expected = trueRow.get(index);
        boolean isContained =
            lowIndex < 0
                ? (name.endsWith("_low")
                    || name.endsWith("_high")
                    || Objects.equals(row.get(index), expected))
                : (expected == null
                    || (isOrdered(row.get(lowIndex), expected)
                        && isOrdered(expected, row.get(lowIndex + 1))));
        if (!isContained) {
          return false;
        }
      }
      return true;
    }

    private static boolean isOrdered(@Nullable String first, @Nullable String second) {
      if (first == null || second == null) {
        return true;
      }
      Double firstNumber = Doubles.tryParse(first);
      Double secondNumber = Doubles.tryParse(second);
      return (firstNumber == null || secondNumber == null)
          ? first.compareTo(second) <= 0
          : firstNumber <= secondNumber + 1e-9 * Math.abs(secondNumber);
    }

    private boolean isPlaceholder(List<@Nullable String> row) {
      return "possibly_missing".equals(getStatus(row));
    }

    private @Nullable String getStatus(List<@Nullable String> row) {
      return row.get(answer.table().columnNames().indexOf("_status"));
    }
  }
}
