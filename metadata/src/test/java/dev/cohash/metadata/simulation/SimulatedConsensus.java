package dev.cohash.metadata.simulation;

import dev.cohash.common.access.Revocation;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.LogComparison;
import dev.cohash.metadata.state.LogHistory;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.metadata.state.StateLimits;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Replaces Ratis with one log process that never fails. Coordinators reach it over the faulty
 * network, so commands are lost, repeated and reordered, outcomes are unknown, and local states
 * lag.
 */
final class SimulatedConsensus implements Consensus {
  static final Address LOG_ADDRESS = new Address("log", 1);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(400);

  private record Append(Command command) implements Request<CommandResult> {}

  private record ReadLength() implements Request<Length> {}

  private record Length(int entryCount) {}

  /** The log, and the state after each of its entries. */
  static final class Log {
    record Entry(Command command, LogHistory.CommandId id) {}

    MetadataStore store = new MetadataStore();
    Consumer<MetadataState> stateListener;
    private final List<MetadataState> states = new ArrayList<>(List.of(store.getState()));
    private final List<Entry> entries = new ArrayList<>();
    private long epochId = 1;
    boolean hasVerifiedMajority = true;

    /** What the Raft group's members report of their logs. */
    LogComparison comparison = new LogComparison(Set.of(0), Set.of(0), Set.of());

    Log(SimulatedTransport transport, Consumer<MetadataState> stateListener) {
      this.stateListener = stateListener;
      transport.registerBlockingHandler(ReadLength.class, _ -> new Length(states.size()));
      transport.registerBlockingHandler(Append.class, request -> appendCommand(request.command()));
    }

    CommandResult appendCommand(Command command) {
      return applyEntry(
          new Entry(
              Cbor.decodeValue(Cbor.encodeValue(command), Command.class),
              new LogHistory.CommandId(epochId, entries.size())));
    }

    List<Entry> copyEntries() {
      return List.copyOf(entries);
    }

    /** Replaces the log, and begins an epoch. No coordinator may be running. */
    void restoreEntries(List<Entry> backup) {
      store = new MetadataStore();
      states.subList(1, states.size()).clear();
      entries.clear();
      epochId++;
      backup.forEach(this::applyEntry);
    }

    private CommandResult applyEntry(Entry entry) {
      CommandResult result =
          store.applyCommand(entry.command(), entry.id(), StateLimits.LOCAL, StorageFormat.VERSION);
      entries.add(entry);
      states.add(store.getState());
      stateListener.accept(store.getState());
      return result;
    }
  }

  private final Log log;
  private final SimulatedTransport transport;
  private final BooleanSupplier isLeader;
  private int appliedCount = 1;

  SimulatedConsensus(Log log, SimulatedTransport transport, BooleanSupplier isLeader) {
    this.log = log;
    this.transport = transport;
    this.isLeader = isLeader;
    transport.scheduleRepeatedly(
        Duration.ofMillis(700), () -> readLatestState(Duration.ZERO).isDone());
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command, Duration timeout) {
    return sendWithRetries(new Append(command), timeout)
        .thenApply(
            result -> {
              if (result instanceof CommandResult.Rejected rejected) {
                throw rejected.error().toException();
              }
              return result;
            });
  }

  @Override
  public CompletableFuture<MetadataState> readLatestState(Duration timeout) {
    return sendWithRetries(new ReadLength(), timeout)
        .thenApply(
            length -> {
              appliedCount = Math.max(appliedCount, length.entryCount());
              return getLocalState();
            });
  }

  @Override
  public CompletableFuture<MetadataState> readVerifiedState(Duration timeout) {
    return log.hasVerifiedMajority
        ? readLatestState(timeout)
        : CompletableFuture.failedFuture(
            new SqlException(SqlState.CANNOT_CONNECT_NOW, "no verified majority"));
  }

  @Override
  public CompletableFuture<LogComparison> compareLogs(Duration timeout) {
    return CompletableFuture.completedFuture(log.comparison);
  }

  @Override
  public MetadataState getLocalState() {
    return log.states.get(appliedCount - 1);
  }

  /** A simulated node lists every coordinator. */
  @Override
  public List<Address> getAddresses() {
    return List.of();
  }

  @Override
  public List<Address> getPreviousAddresses() {
    return List.of();
  }

  @Override
  public List<Address> listNonMemberAddresses() {
    return List.of();
  }

  @Override
  public Set<Long> getDirectoryIds() {
    return Set.of(1L);
  }

  @Override
  public List<Revocation> listRevocationsAfter(long catalogVersion) {
    return log.store.listRevocationsAfter(catalogVersion);
  }

  @Override
  public boolean isLeader() {
    return isLeader.getAsBoolean();
  }

  private <R> CompletableFuture<R> sendWithRetries(Request<R> request, Duration timeout) {
    return transport
        .sendRequest(LOG_ADDRESS, request, ATTEMPT_TIMEOUT)
        .exceptionallyCompose(
            _ ->
                timeout.compareTo(ATTEMPT_TIMEOUT) > 0
                    ? sendWithRetries(request, timeout.minus(ATTEMPT_TIMEOUT))
                    : CompletableFuture.failedFuture(
                        new SqlException(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "no quorum")));
  }
}
