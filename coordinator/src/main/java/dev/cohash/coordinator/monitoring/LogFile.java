package dev.cohash.coordinator.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The query log on disk: a JSON object per line, in rotating files of which {@code queries-0.jsonl}
 * is the newest. A slow disk drops lines and never delays a query.
 */
final class LogFile implements AutoCloseable {
  private static final long MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_FILE_COUNT = 8;
  private static final int MAX_QUEUED_LINE_COUNT = 4096;
  static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final FileHandler handler;
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_LINE_COUNT),
          Thread.ofPlatform().name("query-log").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  LogFile(Path directory) throws IOException {
    String escapedDirectory = Files.createDirectories(directory).toString().replace("%", "%%");
    handler =
        new FileHandler(
            escapedDirectory + "/queries-%g.jsonl", MAX_FILE_BYTES, MAX_FILE_COUNT, true);
    handler.setEncoding(UTF_8.name());
    handler.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord record) {
            return record.getMessage() + "\n";
          }
        });
  }

  void appendRecord(QueryRecord record) {
    writer.execute(
        () -> handler.publish(new LogRecord(Level.INFO, MAPPER.writeValueAsString(record))));
  }

  @Override
  public void close() {
    writer.close();
    handler.close();
  }
}
