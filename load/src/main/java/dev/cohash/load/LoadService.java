package dev.cohash.load;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.NodeSuspicions;
import dev.cohash.load.context.WriteEndpoint;
import dev.cohash.load.routing.ReadRowCheck;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.metadata.MetadataService;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Opens load batches on one coordinator, and bounds the threads and memory that they share. */
public final class LoadService implements AutoCloseable {

  /** Longer than a node takes to restart. */
  private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(60);

  /** The heap that one encoding task may need, with a margin for queries and garbage. */
  private static final long HEAP_BYTES_PER_TASK = 192 << 20;

  /** The rows that a task holds, and their encoded form. */
  private static final long RESERVED_BYTES_PER_TASK = 2L * DeltaBuilder.MAX_PENDING_BYTES;

  /** Leaves the cores of a starting coordinator to its first queries. */
  private static final Duration WARM_UP_DELAY = Duration.ofSeconds(10);

  /** Each task of the warm-up is followed by a pause this many times as long. */
  private static final int WARM_UP_PAUSE_RATIO = 5;

  private final MetadataService metadata;
  private final Transport transport;
  private final WriteEndpoint writes;
  private final NodeSuspicions nodes;
  private final Path spoolDirectory;
  private final int parallelism;
  private final ExecutorService cpuExecutor;
  private final Semaphore transferKibibytes =
      new Semaphore(LoadContext.MAX_TRANSFER_KIBIBYTES, true);
  private final ScheduledExecutorService warmUpExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("load-warm-up").daemon().factory());
  private volatile boolean hasOpenedBatch;

  public LoadService(
      MetadataService metadata,
      Transport transport,
      QueryDispatcher dispatcher,
      IntPredicate isNodeUp,
      Path spoolDirectory)
      throws IOException {
    this.metadata = metadata;
    this.transport = transport;
    this.writes = new WriteEndpoint(transport, dispatcher);
    this.nodes = new NodeSuspicions(isNodeUp);
    this.spoolDirectory = Files.createDirectories(spoolDirectory);
    Runtime runtime = Runtime.getRuntime();
    this.parallelism =
        Math.clamp(
            runtime.maxMemory() / HEAP_BYTES_PER_TASK,
            1,
            Math.min(16, runtime.availableProcessors()));
    this.cpuExecutor =
        Executors.newFixedThreadPool(
            parallelism, Thread.ofPlatform().name("load-", 0).daemon().factory());
    var _ = warmUpExecutor.schedule(this::warmUp, WARM_UP_DELAY.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Opens a batch, whose methods fail with SQLSTATE 57014 once {@code isCancelled} is true. */
  public LoadBatch openBatch(BooleanSupplier isCancelled) {
    return openBatch(null, isCancelled);
  }

  /** Opens a batch whose jobs use the memory and cores of {@code roleName} on the nodes. */
  public LoadBatch openBatch(@Nullable String roleName, BooleanSupplier isCancelled) {
    hasOpenedBatch = true;
    return new LoadBatch(createContext(this::submitTask, isCancelled, roleName));
  }

  /**
   * Gives up the lost batches of partitions, and returns the notices. Fails with 55000 if a node
   * may still have them.
   */
  public List<String> discardPartitions(
      List<Integer> partitionIndexes, BooleanSupplier isCancelled) {
    return new PartitionDiscarder(createContext(this::submitTask, isCancelled), partitionIndexes)
        .discardPartitions();
  }

  /** See {@link ReadRowCheck#confirmTables}. */
  public void confirmReadTables(
      Set<Integer> tableIds, long loadVersion, BooleanSupplier isCancelled) {
    new ReadRowCheck(createContext(this::submitTask, isCancelled))
        .confirmTables(tableIds, loadVersion);
  }

  /** Declares discarded partitions complete, and returns the notices. */
  public List<String> acceptPartitions(
      List<Integer> partitionIndexes, BooleanSupplier isCancelled) {
    return new PartitionDiscarder(createContext(this::submitTask, isCancelled), partitionIndexes)
        .acceptPartitions();
  }

  /** Runs on a fraction of one core, and only until a client's batch does the same work. */
  private void warmUp() {
    BooleanSupplier isCancelled = () -> hasOpenedBatch || warmUpExecutor.isShutdown();
    try {
      LoadWarmUp.encodeBatches(createContext(LoadService::runThrottled, isCancelled));
    } catch (RuntimeException e) {
      if (!isCancelled.getAsBoolean()) {
        LoggerFactory.getLogger(LoadService.class).warn("The load path was not warmed up", e);
      }
    }
  }

  /** A task waits for its memory for as long as it takes, since a load has no deadline. */
  private void submitTask(Runnable task) {
    cpuExecutor.execute(
        () -> {
          try (MemoryAccount _ = reserveTaskMemory()) {
            task.run();
          }
        });
  }

  private static MemoryAccount reserveTaskMemory() {
    MemoryPool pool = MemoryPool.getProcessPool();
    while (true) {
      MemoryAccount reservation = pool.openAccount();
      try {
        reservation.reserveBytes(
            Math.min(RESERVED_BYTES_PER_TASK, pool.getCapacityBytes()), () -> {});
        return reservation;
      } catch (SqlException _) {
        reservation.close(); // The pool is full of smaller reservations.
      }
    }
  }

  private static void runThrottled(Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    LockSupport.parkNanos(WARM_UP_PAUSE_RATIO * (System.nanoTime() - startNanos));
  }

  private LoadContext createContext(Executor executor, BooleanSupplier isCancelled) {
    return createContext(executor, isCancelled, null);
  }

  private LoadContext createContext(
      Executor executor, BooleanSupplier isCancelled, @Nullable String roleName) {
    return new LoadContext(
        metadata,
        transport,
        writes,
        nodes,
        spoolDirectory,
        executor,
        parallelism,
        transferKibibytes,
        AVAILABILITY_TIMEOUT,
        isCancelled,
        new ConcurrentHashMap<>(),
        roleName);
  }

  @Override
  public void close() {
    warmUpExecutor.shutdownNow();
    cpuExecutor.shutdown();
  }
}
