package dev.cohash.node.load;

import com.google.common.util.concurrent.Monitor;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.rpc.load.RunWriteJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The state of one {@link RunWriteJob}, shared by its workers and the requests that poll it. */
final class WriteJob {
  /** Workers wait while the coordinator has yet to receive this many bytes. */
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private static final Duration WAIT_INTERVAL = Duration.ofMillis(250);

  private final Monitor monitor = new Monitor();
  private final List<RunWriteJob.ReturnedPage> pages = new ArrayList<>();
  private final LongAdder rowCount = new LongAdder();
  private long bufferedByteCount;
  private long sentPageCount;
  private RunWriteJob.@Nullable Result result;
  private volatile @Nullable SqlException failure;
  private volatile boolean isConcurrent;
  private final Monitor.Guard hasRoom =
      monitor.newGuard(() -> bufferedByteCount < MAX_BUFFERED_BYTES || failure != null);
  private final Monitor.Guard hasProgress =
      monitor.newGuard(
          () -> bufferedByteCount >= MAX_BUFFERED_BYTES || result != null || failure != null);

  private final @Nullable String roleName;
  private final MemoryAccount memory;
  private final MemoryAccount pageMemory;

  /** {@code roleName} is null if no role owns the job. */
  WriteJob(MemoryPool pool, @Nullable String roleName) {
    this.roleName = roleName;
    memory = pool.openAccount(roleName, this::handleRevocation);
    pageMemory = memory.openChild();
  }

  /** Returns the empty string if no role owns the job. */
  String getRoleName() {
    return Objects.requireNonNullElse(roleName, "");
  }

  /** Returns an account whose revocation fails the job. The caller closes it. */
  MemoryAccount openAccount() {
    return memory.openChild();
  }

  private void handleRevocation() {
    try {
      memory.checkRevocation();
    } catch (SqlException error) {
      failJob(error);
    }
  }

  /**
   * Records that another write of the role has run beside this one, so that a revocation is not
   * final.
   */
  void markConcurrent() {
    isConcurrent = true;
  }

  void addRows(long addedCount) {
    rowCount.add(addedCount);
  }

  /** Queues {@code page} for the coordinator, once there is room for it. */
  void returnPage(RunWriteJob.ReturnedPage page) {
    long byteCount = page.rows().estimateHeapBytes();
    pageMemory.reserveBytes(byteCount, this::checkNotFailed);
    monitor.enterWhenUninterruptibly(hasRoom);
    try {
      checkNotFailed();
      pages.add(page);
      bufferedByteCount += byteCount;
    } finally {
      monitor.leave();
    }
  }

  /** Waits briefly for pages or the end. Fails the job if an earlier response was lost. */
  RunWriteJob.Progress awaitProgress(long receivedPageCount, boolean acceptsPages) {
    monitor.enter();
    try {
      var _ = monitor.waitForUninterruptibly(hasProgress, WAIT_INTERVAL);
      if (receivedPageCount != sentPageCount) {
        failJob(
            new SqlException(
                SqlState.CONNECTION_FAILURE,
                "the coordinator received %d of %d pages"
                    .formatted(receivedPageCount, sentPageCount)));
      }
      checkNotFailed();
      if (!acceptsPages && !pages.isEmpty()) {
        return new RunWriteJob.Progress(rowCount.sum(), List.of(), true, null);
      }
      RunWriteJob.Progress progress =
          new RunWriteJob.Progress(rowCount.sum(), List.copyOf(pages), false, result);
      sentPageCount += pages.size();
      pages.clear();
      pageMemory.releaseBytes(bufferedByteCount);
      bufferedByteCount = 0;
      return progress;
    } finally {
      monitor.leave();
    }
  }

  void completeJob(RunWriteJob.Result jobResult) {
    monitor.enter();
    try {
      result = jobResult;
    } finally {
      monitor.leave();
    }
  }

  /** Stops the workers. Polls report the first {@code cause}. */
  void failJob(SqlException cause) {
    monitor.enter();
    try {
      if (failure == null) {
        boolean mayFit =
            isConcurrent || memory.getReservedBytes() <= memory.getPool().getCapacityBytes() / 2;
        failure =
            memory.isRevoked() && mayFit
                ? new SqlException(SqlState.OUT_OF_MEMORY, cause.getMessage())
                : cause;
      }
      pages.clear();
      pageMemory.close();
      memory.announceClose();
    } finally {
      monitor.leave();
    }
  }

  boolean hasFailed() {
    return failure != null;
  }

  void checkNotFailed() {
    SqlException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }
}
