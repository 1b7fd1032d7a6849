package dev.cohash.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.cluster.NodeMetrics.MachineTimes;
import java.util.List;
import org.junit.jupiter.api.Test;

class MachineTimeReaderTest {
  private static final List<String> STAT_LINES =
      List.of(
          "cpu  9900 9900 9900 9900 9900 9900 9900 9900 0 0",
          "cpu0 100 200 300 400 500 600 700 800 0 0",
          "cpu1 5000 5000 5000 5000 5000 5000 5000 5000 0 0",
          "cpu33 100 0 0 100 0 0 0 0 0 0",
          "intr 1 2 3 4 5 6 7 8 9 10");

  @Test
  void addsTheCoresOfTheAffinityMask() {
    List<String> statusLines = List.of("Name:\tjava", "Cpus_allowed:\t00000002,00000001");
    assertThat(MachineTimeReader.parseTimes(statusLines, STAT_LINES))
        .isEqualTo(new MachineTimes(2, 4, 16, 5, 8, 5));
  }

  @Test
  void returnsNullWithoutCores() {
    assertThat(MachineTimeReader.parseTimes(List.of(), List.of("btime 1"))).isNull();
  }
}
