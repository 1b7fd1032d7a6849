package dev.cohash.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.cohash.bench.peak.PeakReport.Outcome;
import dev.cohash.bench.peak.RunTimings.Row;
import dev.cohash.demo.retail.RetailSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeReportTest {
  private static final QueryRecord REFUSED_QUERY =
      new QueryRecord(
          "top_products", "", 0, 400_000_000, 0, null, "53000 only 3 partitions responded");

  private static final String ROUND =
      "scope=all node_count=10 elapsed_ms=310 reached_half_ms=1 reached_90_ms=2 reached_last_ms=4 "
          + "finished_half_ms=100 finished_90_ms=120 finished_last_ms=300 executing_ms=600 queued_ms=300 "
          + "blocked_ms=0 request_ms=100 other_ms=0 last_node_id=7 slowdown=2.5 core_ms=900 "
          + "result_bytes=4000 failover_count=0 replica_hedge_count=1 node_hedge_count=0 ";

  @Test
  void printsARecordedRun(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("run");
    createRun(
            new RunTimings(
                List.of(
                    parseRow("planning_ms=8 full_start_ms=20 rounds_end_ms=330 elapsed_ms=390")),
                List.of(
                    parseRow(ROUND + "unfinished_count=0 last_cause=slow_machine"),
                    parseRow(ROUND + "unfinished_count=3 last_cause=queued")),
                List.of(
                    parseRow(
                        "machine_core_count=60 machine_user_seconds=8 machine_system_seconds=1 "
                            + "machine_iowait_seconds=0 machine_steal_seconds=0 machine_idle_seconds=1"))))
        .writeFile(file);

    assertThat(removePadding(TimeReport.formatReport(RecordedRun.readFile(file))))
        .contains(
            "| A query | 400 / 400 |",
            "| The limit, on 60 cores | 16 |",
            "| Until the first round on all data | 12 / 12 |",
            "| After the last round, on the coordinator | 60 / 60 |",
            "finished | 2; 1 |",
            "| The long tail | 180 / 180 |",
            "| waiting for a core | 30.0% |",
            "computing | 80.0% |",
            "| it needed more time for the same work | 100.0% |",
            "| it waited for a core | 0.0% |");
  }

  @Test
  void printsARunWhoseCoordinatorsWereDown() {
    RecordedRun run = createRun(new RunTimings(List.of(), List.of(), List.of()));
    assertThat(removePadding(TimeReport.formatReport(run)))
        .contains("still list | 1; 0 |", "| The long tail | - |")
        .doesNotContain("NaN");
  }

  @Test
  void countsUselessAnswersByCause() {
    Outcome refused = new Outcome(REFUSED_QUERY, null, true);
    assertThat(removePadding(UselessAnswers.formatCauses(List.of(refused, refused)).toString()))
        .contains("| Failed: 53000 only N partitions responded | 2 | top_products (2) |");
  }

  private static RecordedRun createRun(RunTimings timings) {
    return new RecordedRun(
        new RetailSpec(1, 1_000_000_000, 0),
        0,
        0,
        0,
        List.of(REFUSED_QUERY),
        Set.of(),
        0,
        List.of(),
        List.of(),
        ClusterCounters.Totals.ZERO,
        Duration.ZERO,
        timings);
  }

  private static Row parseRow(String text) {
    return new Row(Splitter.on(' ').withKeyValueSeparator('=').split(text));
  }

  private static String removePadding(String table) {
    return table.replaceAll(" +", " ");
  }
}
