package dev.cohash.system.coverage;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Futures;
import dev.cohash.bench.coverage.CoverageReport;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.commons.statistics.distribution.BinomialDistribution;

/**
 * Draws seeded samples for each query of a scenario. A query gets further draws, up to a conclusive
 * number, only while its errors are too frequent to rule out a broken promise.
 *
 * @param screeningDrawCount the fewest draws of a query at one percentage
 */
record CoverageSweep(
    long seed,
    int partitionCount,
    List<Double> percents,
    int screeningDrawCount,
    int threadCount,
    Sampler sampler) {
  /** Answers a query from {@code percent} of the data. */
  interface Sampler {
    LabeledAnswer runSample(
        InProcessWarehouse.RepeatedQuery query, double percent, SplittableRandom random);
  }

  CoverageSweep(
      long seed,
      int partitionCount,
      List<Double> percents,
      int screeningDrawCount,
      int threadCount) {
    this(
        seed,
        partitionCount,
        percents,
        screeningDrawCount,
        threadCount,
        InProcessWarehouse.RepeatedQuery::runSample);
  }

  static final List<Double> ALL_PERCENTS = List.of(1.0, 5.0, 50.0, 90.0, 99.9);

  /** The draws stop once a coverage of 90% would give so few misses with this probability. */
  private static final double OVERSIGHT_PROBABILITY = 0.05;

  private static final double DETECTED_MISS_RATE = 0.1;

  /**
   * The figures of one query at one percentage; see {@link SampleTally}.
   *
   * @param failures the broken promises, or the error that the query raised
   */
  record Result(
      String queryName,
      double percent,
      List<String> failures,
      int drawCount,
      double coverage,
      double wrongPresentRate,
      double openShare,
      double nullShare,
      double halfWidth,
      double trueError,
      double widthRatio,
      double meanEstimate) {}

  /** Returns the results in the order of the queries and percentages. */
  List<Result> runScenario(Scenario scenario, Path directory) throws IOException {
    try (InProcessWarehouse warehouse = scenario.loadWarehouse(directory, partitionCount);
        ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<Result>> results = new ArrayList<>();
      scenario
          .queries()
          .forEach(
              (name, sql) -> {
                Supplier<InProcessWarehouse.RepeatedQuery> query =
                    Suppliers.memoize(() -> scenario.prepareQuery(warehouse, sql));
                Supplier<ResultTable> truth =
                    Suppliers.memoize(
                        () ->
                            (scenario.settings().isEmpty()
                                    ? query.get()
                                    : warehouse.prepareQuery(sql))
                                .computeTruth());
                percents.forEach(
                    percent ->
                        results.add(
                            executor.submit(
                                () ->
                                    measureQuery(
                                        name, query, truth, percent, scenario.judgesBias()))));
              });
      return results.stream().map(Futures::getUnchecked).toList();
    }
  }

  private Result measureQuery(
      String name,
      Supplier<InProcessWarehouse.RepeatedQuery> query,
      Supplier<ResultTable> truth,
      double percent,
      boolean judgesBias) {
    SplittableRandom random = new SplittableRandom(Objects.hash(seed, name, percent));
    SampleTally tally = new SampleTally(new ResultTable(List.of(), List.of()));
    List<String> failures;
    int drawCount = 0;
    try {
      tally = new SampleTally(truth.get(), judgesBias);
      do {
        for (int index = 0; index < screeningDrawCount; index++, drawCount++) {
          tally.addAnswer(sampler.runSample(query.get(), percent, random));
        }
      } while (drawCount < CoverageReport.CONCLUSIVE_ANSWER_COUNT
          && isInconclusive(tally, drawCount));
      failures = tally.listFailures();
    } catch (RuntimeException error) {
      failures =
          List.of(
              "%s at %s".formatted(error, Arrays.stream(error.getStackTrace()).limit(4).toList()));
    }
    return new Result(
        name,
        percent,
        failures,
        drawCount,
        tally.getCoverage(),
        tally.getWrongPresentRate(),
        tally.getAnswers().getOpenShare(),
        tally.getAnswers().getErrors().getNullShare(),
        tally.getAnswers().getMedianHalfWidth(),
        tally.getAnswers().getErrors().getTrueError(),
        tally.getAnswers().getErrors().getWidthRatio(),
        tally.getAnswers().getErrors().getMeanEstimate());
  }

  private static boolean isInconclusive(SampleTally tally, int drawCount) {
    int missCount =
        (int)
            Math.round(drawCount * Math.max(1 - tally.getCoverage(), tally.getWrongPresentRate()));
    return !tally.hasViolation()
        && (!tally.listFailures().isEmpty()
            || (missCount > 0
                && BinomialDistribution.of(drawCount, DETECTED_MISS_RATE)
                        .cumulativeProbability(missCount)
                    > OVERSIGHT_PROBABILITY));
  }
}
