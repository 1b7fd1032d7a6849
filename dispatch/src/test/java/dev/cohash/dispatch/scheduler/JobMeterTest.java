package dev.cohash.dispatch.scheduler;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.WorkCounter;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.TaskUsage;
import dev.cohash.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JobMeterTest {
  private final Simulation simulation = new Simulation(1);
  private final CoreScheduler scheduler = new CoreScheduler(1, new MemoryPool(1 << 20), simulation);
  private final List<Worker> workers = new ArrayList<>();
  private final Job job =
      scheduler.createJob(
          SchedulingPolicy.createInternal(), new RoundBudget(0, ofSeconds(10).toNanos()));

  @Test
  void separatesTheWorkOfFinishedAndUnfinishedSteps() {
    StepQueue queue = startQueue();
    Worker worker = workers.getFirst();
    for (int chunkCount : new int[] {9, 5}) {
      worker.startUnit();
      processChunks(worker, chunkCount);
      worker.finishStep().join();
    }
    worker.startUnit();
    processChunks(worker, 3);
    assertThat(scheduler.getUsage(job).work()).isEqualTo(new TaskUsage.Work(2, 17, 5, 3));

    scheduler.cancelQueue(job, queue);
    worker.finishStep().join();
    assertThat(scheduler.getUsage(job).work()).isEqualTo(new TaskUsage.Work(2, 17, 5, 3));
  }

  @Test
  void countsAWorkerWithoutCheckpointsAsStalled() {
    startQueue();
    simulation.runFor(ofSeconds(1));
    TaskUsage usage = scheduler.getUsage(job);
    assertThat(usage.executingNanos()).isBetween(ofMillis(100).toNanos(), ofMillis(140).toNanos());
    assertThat(usage.coreNanos()).isEqualTo(usage.executingNanos());
    assertThat(usage.stalledNanos()).isGreaterThan(ofMillis(800).toNanos());
    assertThat(usage.queuedNanos()).isZero();
  }

  private StepQueue startQueue() {
    StepQueue queue =
        StepQueue.fromPartitions(
            new int[] {0, 1, 2},
            worker -> {
              workers.add(worker);
              return new CompletableFuture<>();
            });
    scheduler.addQueue(job, queue);
    scheduler.assignCores();
    return queue;
  }

  private static void processChunks(Worker worker, int chunkCount) {
    var _ =
        worker
            .getWorkCounter()
            .runCounted(
                () -> {
                  for (int index = 0; index < chunkCount; index++) {
                    WorkCounter.countChunk();
                  }
                  return chunkCount;
                });
  }
}
