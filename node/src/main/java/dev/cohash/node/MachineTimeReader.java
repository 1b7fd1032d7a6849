package dev.cohash.node;

import com.google.common.base.Splitter;
import dev.cohash.rpc.cluster.NodeMetrics.MachineTimes;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads from Linux how the cores on which this process may run have spent their time. */
final class MachineTimeReader {
  private static final String AFFINITY_PREFIX = "Cpus_allowed:";

  /** {@code USER_HZ}, the unit of /proc/stat. */
  private static final double TICKS_PER_SECOND = 100;

  private MachineTimeReader() {}

  /** Returns null on other systems. */
  static @Nullable MachineTimes readTimes() {
    try {
      return parseTimes(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException _) {
      return null;
    }
  }

  /** The formats are those of proc_pid_status(5) and proc_stat(5). */
  static @Nullable MachineTimes parseTimes(List<String> statusLines, List<String> statLines) {
    BigInteger affinity =
        statusLines.stream()
            .filter(line -> line.startsWith(AFFINITY_PREFIX))
            .map(line -> line.substring(AFFINITY_PREFIX.length()).replace(",", "").strip())
            .map(mask -> new BigInteger(mask, 16))
            .findAny()
            .orElse(BigInteger.ONE.negate());
    // user, nice, system, idle, iowait, irq, softirq, steal
    double[] seconds = new double[8];
    int coreCount = 0;
    for (String line : statLines) {
      List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(line);
      if (fields.size() > seconds.length
          && fields.getFirst().matches("cpu\\d+")
          && affinity.testBit(Integer.parseInt(fields.getFirst().substring("cpu".length())))) {
        coreCount++;
        for (int index = 0; index < seconds.length; index++) {
          seconds[index] += Long.parseLong(fields.get(index + 1)) / TICKS_PER_SECOND;
        }
      }
    }
    return coreCount == 0
        ? null
        : new MachineTimes(
            coreCount,
            seconds[0] + seconds[1],
            seconds[2] + seconds[5] + seconds[6],
            seconds[4],
            seconds[7],
            seconds[3]);
  }
}
