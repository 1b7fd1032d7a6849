package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.query.MissingReason;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks on every draw what an approximate answer states as certain, so one counterexample fails.
 * The system properties below select a longer run.
 */
final class CertainClaimTest {
  private static final long FIRST_SEED = Long.getLong("claims.firstSeed", 0);
  private static final int DATA_SET_COUNT = Integer.getInteger("claims.dataSetCount", 2);
  private static final int QUERY_COUNT = Integer.getInteger("claims.queryCount", 300);
  private static final List<Integer> SAMPLE_PERCENTS = List.of(8, 50, 95);

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + DATA_SET_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void makesNoFalseClaim(long dataSeed, @TempDir Path directory) {
    List<String> failures = new ArrayList<>();
    int supportedCount = 0;
    try (InProcessWarehouse warehouse = ClaimSchema.createWarehouse(directory, dataSeed)) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        long seed = (dataSeed << 20) + index;
        ClaimQueryGenerator.Query query = ClaimQueryGenerator.generateQuery(seed);
        InProcessWarehouse.RepeatedQuery prepared;
        ResultTable truth;
        try {
          prepared = warehouse.prepareQuery(query.sql());
          truth = prepared.runQuery(Map.of()).table();
        } catch (SqlException error) {
          assertThat(error.getSqlState().getCode()).as(query.sql()).isEqualTo("0A000");
          continue;
        }
        supportedCount++;
        findFailure(warehouse, prepared, new ClaimChecker(query, truth), seed)
            .ifPresent(
                text -> failures.add("\nseed %d: %s\n%s".formatted(seed, query.sql(), text)));
      }
    }
    failures.sort(Comparator.comparingInt(String::length));
    assertThat(failures).as("%d of %d queries fail", failures.size(), supportedCount).isEmpty();
    assertThat(supportedCount).isGreaterThan(QUERY_COUNT * 3 / 4);
  }

  private static Optional<String> findFailure(
      InProcessWarehouse warehouse,
      InProcessWarehouse.RepeatedQuery query,
      ClaimChecker checker,
      long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int percent : SAMPLE_PERCENTS) {
      // More than 2% of cut-off partitions get the manifest's bounds.
      for (MissingReason reason : List.of(MissingReason.DOWN, MissingReason.CUT_OFF)) {
        BitSet first = warehouse.drawMissingPartitions(percent, random);
        boolean variesByRound = random.nextInt(3) == 0;
        Supplier<Map<MissingReason, BitSet>> missing =
            () ->
                Map.of(
                    reason,
                    variesByRound ? warehouse.drawMissingPartitions(percent, random) : first);
        Optional<String> failure;
        try {
          failure =
              checker.findFalseClaim(
                  query.runRounds(missing).table(), reason == MissingReason.CUT_OFF);
        } catch (RuntimeException error) {
          failure = Optional.of(error + " at " + error.getStackTrace()[0]);
        }
        if (failure.isPresent()) {
          return Optional.of("at %d%%, %s: %s".formatted(percent, reason, failure.get()));
        }
      }
    }
    return Optional.empty();
  }
}
