package dev.cohash.coordinator.monitoring;

import static dev.cohash.coordinator.monitoring.ViewRows.createColumn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.google.common.collect.EvictingQueue;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.storage.file.Disk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The latest queries of each role, in a file per role id with a JSON line per entry. A background
 * thread writes them, so a slow disk never delays a query. Thread-safe.
 */
final class QueryHistory implements AutoCloseable {
  static final int MAX_ENTRY_COUNT = 200;

  private static final Logger LOG = LoggerFactory.getLogger(QueryHistory.class);
  private static final Duration MAX_FILE_AGE = Duration.ofDays(90);
  private static final Pattern PASSWORD = Pattern.compile("password", Pattern.CASE_INSENSITIVE);

  private final Path directory;
  private final Map<Long, Queue<HistoryEntry>> unwrittenEntries = new ConcurrentHashMap<>();

  /** Of the files that this process has rewritten, and whose last line is so known to be whole. */
  private final Map<Long, Integer> lineCounts = new HashMap<>();

  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("query-history").daemon().factory());

  /** Deletes the files of roles that have long been idle, which includes the dropped ones. */
  QueryHistory(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    Instant oldestTime = Instant.now().minus(MAX_FILE_AGE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (Files.getLastModifiedTime(file).toInstant().isBefore(oldestTime)) {
          Files.delete(file);
        }
      }
    }
    var _ = writer.scheduleWithFixedDelay(this::writeAllEntries, 1, 1, TimeUnit.SECONDS);
  }

  void addEntry(long roleId, HistoryEntry entry) {
    unwrittenEntries.compute(
        roleId,
        (_, entries) -> {
          Queue<HistoryEntry> queue =
              entries == null ? EvictingQueue.create(MAX_ENTRY_COUNT) : entries;
          queue.add(entry);
          return queue;
        });
  }

  /** Returns the entries of a role, the oldest first. */
  synchronized List<HistoryEntry> listEntries(long roleId) {
    try {
      writeEntries(roleId);
      return List.copyOf(readEntries(roleId));
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot update or read the query history: " + e.getMessage(), null, e);
    }
  }

  SystemTable createView(long roleId) {
    return ViewRows.createView(
        "query_history",
        () -> listEntries(roleId).stream().<List<?>>map(QueryHistory::createRow).toList(),
        createColumn("started_at", DataType.TIMESTAMPTZ),
        createColumn("state", DataType.TEXT),
        createColumn("elapsed_ms", DataType.DOUBLE),
        createColumn("partitions_included", DataType.BIGINT),
        createColumn("partitions_total", DataType.BIGINT),
        createColumn("load_version", DataType.BIGINT),
        createColumn("row_count", DataType.BIGINT),
        createColumn("sqlstate", DataType.TEXT),
        createColumn("detail", DataType.TEXT),
        createColumn("time_detail", DataType.TEXT),
        createColumn("query", DataType.TEXT),
        createColumn("timeline", DataType.TEXT),
        createColumn("profile", DataType.TEXT));
  }

  @Override
  public void close() {
    writer.close();
    writeAllEntries();
  }

  private static List<?> createRow(HistoryEntry entry) {
    QueryRecord query = entry.query();
    return Arrays.<@Nullable Object>asList(
        query.startedAt(),
        query.state(),
        query.elapsedMs(),
        query.partitionsIncluded(),
        query.partitionsTotal(),
        query.loadVersion(),
        query.rowCount(),
        query.sqlstate(),
        entry.explainOutcome(),
        entry.explainDuration(),
        query.query(),
        query.timeline(),
        query.profile());
  }

  private void writeAllEntries() {
    for (long roleId : unwrittenEntries.keySet()) {
      try {
        writeEntries(roleId);
      } catch (IOException | JacksonException | SqlException e) {
        LOG.warn("Cannot write the query history {}: {}", getFile(roleId), e.toString());
      }
    }
  }

  /** Appends to the role's file, or replaces it by its latest entries once it has twice as many. */
  private synchronized void writeEntries(long roleId) throws IOException {
    Queue<HistoryEntry> entries = unwrittenEntries.remove(roleId);
    if (entries == null) {
      return;
    }
    entries.removeIf(entry -> PASSWORD.matcher(entry.query().query()).find());
    new Disk().restoreDirectory(directory);
    Path file = getFile(roleId);
    Integer lineCount = lineCounts.remove(roleId);
    if (lineCount != null && lineCount + entries.size() <= 2 * MAX_ENTRY_COUNT) {
      Files.write(file, encodeEntries(entries), CREATE, APPEND);
      lineCounts.put(roleId, lineCount + entries.size());
      return;
    }
    Queue<HistoryEntry> latestEntries = readEntries(roleId);
    latestEntries.addAll(entries);
    Path temporaryFile = directory.resolve("next.tmp");
    Files.write(temporaryFile, encodeEntries(latestEntries), CREATE, TRUNCATE_EXISTING, SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    lineCounts.put(roleId, latestEntries.size());
  }

  private Queue<HistoryEntry> readEntries(long roleId) throws IOException {
    Queue<HistoryEntry> entries = EvictingQueue.create(MAX_ENTRY_COUNT);
    Path file = getFile(roleId);
    if (Files.exists(file)) {
      // Unlike Files.readString, this accepts a character that a crash has cut.
      for (String line : new String(Files.readAllBytes(file), UTF_8).lines().toList()) {
        try {
          entries.add(LogFile.MAPPER.readValue(line, HistoryEntry.class));
        } catch (JacksonException e) {
          LOG.debug("Skipping an incomplete line of {}", file, e);
        }
      }
    }
    return entries;
  }

  private static byte[] encodeEntries(Collection<HistoryEntry> entries) {
    StringBuilder text = new StringBuilder();
    entries.forEach(entry -> text.append(LogFile.MAPPER.writeValueAsString(entry)).append('\n'));
    return text.toString().getBytes(UTF_8);
  }

  private Path getFile(long roleId) {
    return directory.resolve(roleId + ".jsonl");
  }
}
