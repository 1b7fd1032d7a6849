package dev.cohash.metadata.raft;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Linearizable reads without a leader or a lease. Every committed command is in the log of a
 * majority, so a coordinator that has applied as far as each member of some majority has appended
 * is current. See journal/metadata.md for why Ratis's ReadIndex is not used. Confined to the event
 * loop.
 */
final class QuorumReader {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Transport transport;
  private final List<Address> addresses;
  private final Set<Read> pendingReads = new LinkedHashSet<>();
  private long appliedIndex = -1;

  QuorumReader(Transport transport, List<Address> addresses) {
    this.transport = transport;
    this.addresses = addresses;
  }

  void setAppliedIndex(long index) {
    appliedIndex = index;
    List.copyOf(pendingReads).forEach(Read::completeIfCurrent);
  }

  /** Completes once the local state includes every command that committed before this call. */
  CompletableFuture<Void> awaitCurrentState(Duration timeout) {
    Read read = new Read(timeout);
    pendingReads.add(read);
    for (int index = 0; index < addresses.size(); index++) {
      read.requestStatus(index);
    }
    return read.future;
  }

  private final class Read {
    private final CompletableFuture<Void> future = new CompletableFuture<>();
    private final long[] readIndexes = new long[addresses.size()];
    private final Duration timeout;
    private final EventLoop.Timer timer;

    Read(Duration timeout) {
      this.timeout = timeout;
      Arrays.fill(readIndexes, Long.MAX_VALUE);
      timer = transport.getEventLoop().scheduleTask(timeout, this::failRead);
    }

    /** Asks again until the read ends, because an uncommitted entry may be truncated. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void requestStatus(int index) {
      if (future.isDone()) {
        return;
      }
      transport
          .sendRequest(addresses.get(index), new LogStatus.ReadStatus(), timeout)
          .whenComplete(
              (status, failure) -> {
                if (failure == null && status.participating()) {
                  readIndexes[index] = Math.min(readIndexes[index], status.readIndex());
                  completeIfCurrent();
                }
                if (!future.isDone()) {
                  transport.getEventLoop().scheduleTask(RETRY_INTERVAL, () -> requestStatus(index));
                }
              });
    }

    void completeIfCurrent() {
      long coveredCount = Arrays.stream(readIndexes).filter(index -> index <= appliedIndex).count();
      if (coveredCount > addresses.size() / 2 && pendingReads.remove(this)) {
        timer.cancelTimer();
        future.complete(null);
      }
    }

    private void failRead() {
      pendingReads.remove(this);
      future.completeExceptionally(
          new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "no majority of the %d coordinators confirmed the metadata within %d ms"
                  .formatted(addresses.size(), timeout.toMillis())));
    }
  }
}
