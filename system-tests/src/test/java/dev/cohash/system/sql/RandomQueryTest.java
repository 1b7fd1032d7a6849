package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.BucketOrder;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import dev.cohash.system.sql.QueryGenerator.GeneratedQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares seeded random queries with DuckDB. System properties select a longer run: {@code
 * random.queryCount} per schema, {@code random.firstSeed}, and {@code random.dataSeed}. With {@code
 * random.referenceUrl}, a PostgreSQL server with the C locale and {@code search_path=pg_temp} is
 * the reference instead, which decides whether a difference is a fault of DuckDB.
 */
final class RandomQueryTest {
  private static final int QUERY_COUNT = Integer.getInteger("random.queryCount", 200);
  private static final long FIRST_SEED = Long.getLong("random.firstSeed", 0);
  private static final long DATA_SEED = Long.getLong("random.dataSeed", 2);
  private static final int REPORTED_FAILURE_COUNT = 30;

  /** Every n-th query also runs on a sample, where it must give a labeled answer. */
  private static final int SAMPLED_QUERY_INTERVAL = 4;

  static Stream<Arguments> listSchemas() {
    return Stream.of(
        Arguments.of(SyntheticSchema.createRetailSchema(DATA_SEED), 7, false, false),
        Arguments.of(SyntheticSchema.createCompositeKeySchema(DATA_SEED), 5, false, false),
        Arguments.of(SyntheticSchema.createSparseSchema(DATA_SEED), 16, false, true),
        Arguments.of(SyntheticSchema.createRetailSchema(DATA_SEED).splitKeys(4), 7, false, true),
        Arguments.of(
            SyntheticSchema.createRetailSchema(DATA_SEED + 1).splitKeys(2), 4, true, false),
        Arguments.of(
            SyntheticSchema.createCompositeKeySchema(DATA_SEED).splitKeys(3), 5, true, true),
        Arguments.of(SyntheticSchema.createMultipleRootSchema(DATA_SEED), 7, false, false),
        Arguments.of(SyntheticSchema.createMultipleRootSchema(DATA_SEED + 1), 3, true, true),
        Arguments.of(
            SyntheticSchema.createMultipleRootSchema(DATA_SEED).splitKeys(4), 5, true, true),
        Arguments.of(SyntheticSchema.createRetailSchema(DATA_SEED + 1), 3, true, true),
        Arguments.of(SyntheticSchema.createCompositeKeySchema(DATA_SEED + 1), 2, true, false));
  }

  @ParameterizedTest
  @MethodSource("listSchemas")
  void matchesReference(
      SyntheticSchema schema,
      int partitionCount,
      boolean modified,
      boolean bucketed,
      @TempDir Path directory)
      throws IOException, SQLException {
    List<String> failures = new ArrayList<>();
    int comparedCount = 0;
    int nonEmptyCount = 0;
    try (BucketOrder _ = BucketOrder.forceIf(bucketed);
        TestCluster cluster = TestCluster.start(directory, 2, partitionCount);
        Connection cohash = cluster.openConnection();
        Connection sampled = cluster.openConnection();
        ReferenceConnection reference = new ReferenceConnection(schema, modified)) {
      Sql.execute(sampled, "SET cohash.sample_percent = 50");
      schema.loadTables(cohash, true);
      assertThat(Sql.queryColumn(cohash, "SELECT key FROM cohash.split_keys").isEmpty())
          .isEqualTo(!schema.hasSplitKeys());
      if (modified) {
        Modifications.modifyTables(schema, cohash, true);
      }
      for (long seed = FIRST_SEED; comparedCount < QUERY_COUNT; seed++) {
        GeneratedQuery query = QueryGenerator.generateQuery(schema, seed);
        Optional<ResultTable> expected = reference.executeQuery(query.sql());
        assertThat(seed - FIRST_SEED - comparedCount)
            .as("queries that the reference rejects")
            .isLessThan(QUERY_COUNT / 10 + 10);
        if (expected.isPresent()) {
          comparedCount++;
          nonEmptyCount += expected.get().rows().isEmpty() ? 0 : 1;
          Optional<String> failure = findDifference(cohash, query, expected.get());
          if (failure.isEmpty() && seed % SAMPLED_QUERY_INTERVAL == 0) {
            failure = findSamplingError(sampled, query);
          }
          if (failure.isPresent()) {
            failures.add(
                "\n%s seed %d: %s\n%s\n".formatted(schema, seed, query.sql(), failure.get()));
            System.out.println(failures.getLast());
          }
        }
      }
    }
    System.out.printf(
        "%s: %d queries, %d with rows, %d failures%n",
        schema, comparedCount, nonEmptyCount, failures.size());
    failures.sort(Comparator.comparingInt(String::length));
    assertThat(failures.stream().limit(REPORTED_FAILURE_COUNT))
        .as("the shortest of %d failures", failures.size())
        .isEmpty();
  }

  private static Optional<String> findDifference(
      Connection cohash, GeneratedQuery query, ResultTable expected) {
    try {
      return ResultTable.executeQuery(cohash, query.sql())
          .selectColumns(expected.typeNames().size())
          .findDifference(expected, query.ordered());
    } catch (SQLException error) {
      return Optional.of(error.getSQLState() + " " + error.getMessage());
    }
  }

  private static Optional<String> findSamplingError(Connection sampled, GeneratedQuery query) {
    try {
      return Sql.queryRows(sampled, query.sql()).stream()
              .allMatch(row -> row.get("_answer") != null)
          ? Optional.empty()
          : Optional.of("on a sample: a row has no label");
    } catch (SQLException error) {
      return Optional.of("on a sample: " + error.getSQLState() + " " + error.getMessage());
    }
  }
}
