package dev.cohash.coordinator.monitoring;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryHistoryTest {
  @TempDir Path directory;

  @Test
  void keepsTheEntriesOfARoleThroughOtherRolesQueriesAndARestart() throws IOException {
    try (QueryHistory history = new QueryHistory(directory)) {
      history.addEntry(1, createEntry("own"));
      for (int index = 0; index < 3000; index++) {
        history.addEntry(2, createEntry("other " + index));
        if (index % 150 == 0) {
          assertThat(listTexts(history, 2)).endsWith("other " + index);
        }
      }
    }

    try (QueryHistory history = new QueryHistory(directory)) {
      assertThat(history.listEntries(1)).containsExactly(createEntry("own"));
      assertThat(listTexts(history, 2))
          .hasSize(200)
          .startsWith("other 2800")
          .endsWith("other 2999");
    }
    assertThat(Files.readAllLines(directory.resolve("2.jsonl"))).hasSizeLessThanOrEqualTo(400);
  }

  @Test
  void createsItsDirectoryAgain() throws IOException {
    Path historyDirectory = directory.resolve("history");
    try (QueryHistory history = new QueryHistory(historyDirectory)) {
      Files.delete(historyDirectory);
      history.addEntry(1, createEntry("first"));

      assertThat(listTexts(history, 1)).containsExactly("first");
    }
  }

  @Test
  void skipsAnIncompleteLineAndTextsWithAPassword() throws IOException {
    try (QueryHistory history = new QueryHistory(directory)) {
      history.addEntry(1, createEntry("first"));
    }
    Files.write(directory.resolve("1.jsonl"), new byte[] {'{', '"', (byte) 0xC3}, APPEND);

    try (QueryHistory history = new QueryHistory(directory)) {
      history.addEntry(1, createEntry("second"));
      history.addEntry(1, createEntry("WHERE Password = 'secret'"));

      assertThat(listTexts(history, 1)).containsExactly("first", "second");
    }
  }

  @Test
  void explainsTheLongestPhaseFirstAndEachReason() {
    HistoryEntry entry = createEntry("");

    assertThat(entry.explainDuration())
        .isEqualTo(
            "1,500 ms queued, on earlier samples or on the coordinator; 480 ms on the nodes in 2 rounds"
                + " (3 hedged executions for slow replicas); 20 ms in planning and admission");
    assertThat(entry.explainOutcome())
        .startsWith("6 not sampled, 1 down; reading everything did not fit the deadline")
        .endsWith("no reachable, current replica");
  }

  private static List<String> listTexts(QueryHistory history, long roleId) {
    return history.listEntries(roleId).stream().map(entry -> entry.query().query()).toList();
  }

  private static HistoryEntry createEntry(String sql) {
    return new HistoryEntry(
        new QueryRecord(
            1,
            Instant.EPOCH,
            "maria",
            "approximate",
            2000,
            1L,
            8L,
            1L,
            1L,
            null,
            "6 not sampled, 1 down",
            sql,
            null,
            "Round at 20.0 ms, on all data: took 480.0 ms"),
        20,
        new HistoryEntry.Work(480, 2, 3, 100, Set.of(MissingReason.DOWN, MissingReason.SAMPLED)));
  }
}
