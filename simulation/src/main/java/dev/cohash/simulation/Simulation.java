package dev.cohash.simulation;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One event queue for many processes. A seed determines the whole run. Not thread-safe. */
public final class Simulation implements EventLoop {
  private static final long MIN_LATENCY_NANOS = 100_000;
  private static final long MAX_LATENCY_NANOS = 500_000;

  private static final class Event implements Timer {
    final long timeNanos;
    final long sequenceNumber;
    @Nullable Runnable task;

    Event(long timeNanos, long sequenceNumber, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequenceNumber = sequenceNumber;
      this.task = task;
    }

    @Override
    public void cancelTimer() {
      task = null;
    }
  }

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.<Event>comparingLong(event -> event.timeNanos)
              .thenComparingLong(event -> event.sequenceNumber));
  private final Map<Address, SimulatedTransport> transports = new HashMap<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private final RandomGenerator random;
  private NetworkFaults faults = NetworkFaults.NONE;
  private BiPredicate<Address, Address> isBlocked = (_, _) -> false;
  private long timeNanos;
  private long eventCount;
  private long messageCount;
  private double nanosPerByte;

  public Simulation(long seed) {
    random = new SplittableRandom(seed);
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Starts a process at {@code address}. Closing the transport crashes the process. */
  public SimulatedTransport startProcess(Address address) {
    SimulatedTransport transport = new SimulatedTransport(this, address);
    SimulatedTransport previous = transports.put(address, transport);
    if (previous != null) {
      previous.close();
    }
    return transport;
  }

  public void setNetworkFaults(NetworkFaults faults) {
    this.faults = faults;
  }

  /** Limits what each process sends from now on. Its messages wait for each other. */
  public void setBandwidth(long bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  /** Discards the messages for whose sender and destination {@code isBlocked} is true. */
  public void setNetworkPartition(BiPredicate<Address, Address> isBlocked) {
    this.isBlocked = isBlocked;
  }

  /** Runs {@code check} after every event. */
  public void addInvariant(Runnable check) {
    invariants.add(check);
  }

  public long getMessageCount() {
    return messageCount;
  }

  @Override
  public long getTimeNanos() {
    return timeNanos;
  }

  @Override
  public void execute(Runnable task) {
    scheduleTask(Duration.ZERO, task);
  }

  @Override
  public Timer scheduleTask(Duration delay, Runnable task) {
    Event event = new Event(timeNanos + Math.max(0, delay.toNanos()), eventCount++, task);
    events.add(event);
    return event;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs events until {@code condition} holds; returns false if {@code timeout} elapses first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNanos = timeNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > endNanos) {
        timeNanos = endNanos;
        return false;
      }
      events.remove();
      timeNanos = event.timeNanos;
      if (event.task != null) {
        event.task.run();
        invariants.forEach(Runnable::run);
      }
    }
    return true;
  }

  /** Passes the destination to {@code delivery} zero or more times, or reports a disconnection. */
  void transmitMessage(
      SimulatedTransport sender,
      Address destination,
      IntSupplier byteCount,
      Consumer<SimulatedTransport> delivery) {
    messageCount++;
    long sendNanos =
        nanosPerByte == 0 ? 0 : sender.reserveLink((long) (nanosPerByte * byteCount.getAsInt()));
    if (isBlocked.test(sender.getLocalAddress(), destination)
        || random.nextDouble() < faults.lossProbability()) {
      return;
    }
    int copyCount = random.nextDouble() < faults.duplicateProbability() ? 2 : 1;
    for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
      long delayNanos = sendNanos + random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
      if (random.nextDouble() < faults.delayProbability()) {
        delayNanos += random.nextLong(faults.maxDelay().toNanos() + 1);
      }
      scheduleTask(
          Duration.ofNanos(delayNanos),
          () -> {
            SimulatedTransport receiver = transports.get(destination);
            if (receiver == null || receiver.isClosed()) {
              sender.reportDisconnect(destination);
            } else {
              receiver.execute(() -> delivery.accept(receiver));
            }
          });
    }
  }
}
