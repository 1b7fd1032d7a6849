package dev.cohash.dispatch.node;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.dispatch.node.QueryBackend.PreparedTask;
import dev.cohash.dispatch.node.QueryBackend.Replica;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.profile.OperatorProfile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The lookups and buffers of a task's executions, and the memory that they are charged to. A
 * canceled execution keeps its buffers until its next checkpoint, so they stay charged until then.
 */
final class Preparation {
  private final PreparedTask prepared;
  private final MemoryAccount memory;

  /** The running executions, and one more until {@link #releaseMemory}. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  Preparation(PreparedTask prepared, MemoryAccount memory) {
    this.prepared = prepared;
    this.memory = memory;
  }

  CompletableFuture<byte[]> executeSteps(Worker worker, Map<Integer, Replica> replicas) {
    referenceCount.incrementAndGet();
    return prepared.executeSteps(worker, replicas).whenComplete((_, _) -> removeReference());
  }

  List<OperatorProfile> listOperators() {
    return prepared.listOperators();
  }

  /** Releases the memory once the running executions have ended. Call it once. */
  void releaseMemory() {
    memory.announceClose();
    removeReference();
  }

  private void removeReference() {
    if (referenceCount.decrementAndGet() == 0) {
      memory.close();
    }
  }
}
