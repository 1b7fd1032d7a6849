package dev.cohash.bench.peak;

import dev.cohash.common.codec.Cbor;
import dev.cohash.demo.retail.RetailSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The unchecked answers and counters of a peak scenario, which can be checked without the cluster.
 *
 * @param historyVersion the load version that has the whole history and no live batch
 * @param healthyArrivalNanos the arrivals of the queries for which every partition had a replica
 *     that the fault injector left alone
 * @param epochOffsetMillis the epoch time at which the clock of the arrivals was 0
 */
public record RecordedRun(
    RetailSpec spec,
    long liveBatchLineCount,
    long historyVersion,
    long startVersion,
    List<QueryRecord> queries,
    Set<Long> healthyArrivalNanos,
    long epochOffsetMillis,
    List<Duration> loadLatencies,
    List<String> loadFailures,
    ClusterCounters.Totals totals,
    Duration cpuTime,
    RunTimings timings) {
  static RecordedRun readFile(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      return Cbor.decodeValue(input.readAllBytes(), RecordedRun.class);
    }
  }

  public void writeFile(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(Cbor.encodeValue(this));
    }
  }
}
