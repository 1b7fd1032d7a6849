package dev.cohash.coordinator.monitoring;

import dev.cohash.estimation.Answer;
import dev.cohash.estimation.RoundStatistics;
import dev.cohash.rpc.MessageTraffic;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Counts the work of a coordinator's answered queries since it started. Thread-safe. */
final class QueryTotals {
  final LongAdder exactCount = new LongAdder();
  final LongAdder approximateCount = new LongAdder();
  final LongAdder requestedPartitionCount = new LongAdder();
  final LongAdder executionCount = new LongAdder();
  final LongAdder hedgeCount = new LongAdder();

  final MessageTraffic traffic;

  QueryTotals(MessageTraffic traffic) {
    this.traffic = traffic;
  }

  /** Returns the CPU time of the whole process, loads included. */
  static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  void recordAnswer(Answer answer) {
    if (answer.label() != null) {
      (answer.label().isExact() ? exactCount : approximateCount).increment();
    }
    for (RoundStatistics round : answer.rounds()) {
      requestedPartitionCount.add(round.requestedPartitionCount());
      executionCount.add(round.executionCount());
      hedgeCount.add(round.hedgeCount());
    }
  }
}
