package dev.cohash.metadata;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.rpc.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how outdated this coordinator's metadata may be. It polls, since an idle coordinator
 * makes no other reads. A majority suffices, verified or not: no other can have committed anything.
 * Thread-safe.
 */
final class QuorumMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(250);

  /** Stands for an unknown time, and exceeds every limit. */
  private static final Duration UNKNOWN_AGE = Duration.ofDays(1);

  /**
   * Keeps the time of the last confirmation across a restart, as eight bytes of epoch milliseconds.
   *
   * @param executor writes the file, which must not block the event loop
   */
  record TimeFile(Path path, InstantSource clock, Executor executor) {}

  private final EventLoop eventLoop;
  private final TimeFile timeFile;
  private final Function<Duration, CompletableFuture<?>> quorumRead;
  private final AtomicBoolean isWriting = new AtomicBoolean();

  /** When the last successful read began, in this process or an earlier one. */
  private volatile long confirmedNanos;

  /** {@code quorumRead} takes a timeout, and fails unless a majority confirms the local state. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed read confirms nothing.
  QuorumMonitor(
      EventLoop eventLoop, TimeFile timeFile, Function<Duration, CompletableFuture<?>> quorumRead) {
    this.eventLoop = eventLoop;
    this.timeFile = timeFile;
    this.quorumRead = quorumRead;
    confirmedNanos = eventLoop.getTimeNanos() - readStoredAge().toNanos();
    eventLoop.scheduleTask(START_POLL_INTERVAL, this::pollUntilConfirmed);
    eventLoop.scheduleRepeatedly(POLL_INTERVAL, this::pollQuorum);
  }

  Duration getUnconfirmedTime() {
    return Duration.ofNanos(eventLoop.getTimeNanos() - confirmedNanos);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed read confirms nothing.
  private void pollUntilConfirmed() {
    pollQuorum()
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                eventLoop.scheduleTask(START_POLL_INTERVAL, this::pollUntilConfirmed);
              }
            });
  }

  @CanIgnoreReturnValue
  private CompletableFuture<?> pollQuorum() {
    long startNanos = eventLoop.getTimeNanos();
    return quorumRead.apply(POLL_INTERVAL).thenRun(() -> recordConfirmation(startNanos));
  }

  private void recordConfirmation(long startNanos) {
    confirmedNanos = startNanos;
    if (isWriting.compareAndSet(false, true)) {
      timeFile.executor().execute(this::writeTime);
    }
  }

  private Duration readStoredAge() {
    try {
      byte[] bytes = Files.readAllBytes(timeFile.path());
      long ageMillis =
          bytes.length == Long.BYTES ? timeFile.clock().millis() - Longs.fromByteArray(bytes) : -1;
      return ageMillis < 0 || ageMillis > UNKNOWN_AGE.toMillis()
          ? UNKNOWN_AGE
          : Duration.ofMillis(ageMillis);
    } catch (IOException _) {
      return UNKNOWN_AGE;
    }
  }

  /** Overwrites the file in place, which also works on a full disk. */
  private void writeTime() {
    try {
      long confirmedMillis = timeFile.clock().millis() - getUnconfirmedTime().toMillis();
      Files.write(timeFile.path(), Longs.toByteArray(confirmedMillis), CREATE, WRITE);
    } catch (IOException e) {
      LOGGER.debug("Cannot write {}", timeFile.path(), e);
    } finally {
      isWriting.set(false);
    }
  }
}
