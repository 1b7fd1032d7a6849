package dev.cohash.metadata.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.access.Revocation;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.CoordinatorSet;
import dev.cohash.metadata.state.LogComparison;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** {@link Consensus} on a Ratis group whose members are the configured coordinators. */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks complete the futures that callers hold.
public final class RatisConsensus implements Consensus, AutoCloseable {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  private record AppendEntry(byte[] entry) implements Request<CommandResult> {}

  private record ChangeMembers(List<Integer> expectedIds, List<Integer> nextIds, int senderId)
      implements Request<Acknowledgement> {}

  private final MetadataConfig config;
  private final Transport transport;
  private final EventLoop eventLoop;
  private final MetadataStore store;
  private final CoordinatorLocator locator;
  private final QuorumReader reader;
  private final RatisLog log;
  private volatile BooleanSupplier isVerified = () -> false;
  private volatile boolean isClosed;

  public RatisConsensus(MetadataConfig config, Transport transport, MetadataStore store) {
    this.config = config;
    this.transport = transport;
    this.store = store;
    eventLoop = transport.getEventLoop();
    locator = new CoordinatorLocator(config, transport, () -> store.getState().getClusterId());
    reader =
        new QuorumReader(
            transport,
            getAddresses(),
            config.coordinatorIndex(),
            store,
            this::getMembers,
            this::findLeaderIndex);
    RaftDirectory directory = new RaftDirectory(RatisLog.getGroupDirectory(config));
    RatisStateMachine stateMachine =
        new RatisStateMachine(
            directory, store, index -> eventLoop.execute(() -> reader.setAppliedIndex(index)));
    try {
      directory.recoverFiles();
      log = new RatisLog(config, getAddresses(), transport, stateMachine, new HistoryGuard(store));
    } catch (IOException | RuntimeException exception) {
      if (exception instanceof SqlException refusal
          && refusal.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw refusal;
      }
      throw new SqlException(
          SqlState.IO_ERROR,
          "cannot open the metadata in %s: %s".formatted(config.dataDirectory(), exception),
          "If it is corrupt and the other coordinators are running, empty the directory.",
          exception);
    }

    locator.start();
    transport.registerBlockingHandler(QuorumReader.ReadPosition.class, this::readPosition);
    transport.registerBlockingHandler(
        AppendEntry.class, request -> log.appendEntry(request.entry()));
    transport.registerBlockingHandler(
        ElectionRequester.StartElection.class,
        request -> {
          log.startElection(request.leaderIndex(), ElectionRequester.MIN_SILENCE);
          return new Acknowledgement();
        });
    transport.registerBlockingHandler(
        ChangeMembers.class,
        request -> {
          log.changeMembers(request.expectedIds(), request.nextIds(), request.senderId());
          return new Acknowledgement();
        });
    eventLoop.execute(() -> probeCoordinators(1));
    recordFingerprint();
    eventLoop.scheduleRepeatedly(Duration.ofSeconds(1), log::requestSnapshotIfDue);
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command, Duration timeout) {
    byte[] entry = RatisStateMachine.encodeEntry(command);
    if (entry.length > RatisSettings.MAX_ENTRY_BYTES) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the metadata change takes %d bytes; the limit is %d"
                  .formatted(entry.length, RatisSettings.MAX_ENTRY_BYTES)));
    }
    CompletableFuture<CommandResult> future = new CompletableFuture<>();
    EventLoop.Timer timer =
        eventLoop.scheduleTask(
            timeout,
            () ->
                future.completeExceptionally(
                    new SqlException(
                        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                        "no majority of the %d coordinators confirmed the change within %d ms"
                            .formatted(getMembers().ids().size(), timeout.toMillis()),
                        "It may still take effect. A batch with a cohash.batch_id is safe to resend.")));
    future.whenComplete((_, _) -> timer.cancelTimer());
    eventLoop.execute(() -> new Submission(new AppendEntry(entry), future).sendIfNeeded());
    return future;
  }

  @Override
  public CompletableFuture<MetadataState> readLatestState(Duration timeout) {
    return readState(timeout, false);
  }

  @Override
  public CompletableFuture<MetadataState> readVerifiedState(Duration timeout) {
    return readState(timeout, true);
  }

  @Override
  public CompletableFuture<LogComparison> compareLogs(Duration timeout) {
    return readPositions(timeout)
        .thenApply(
            positions -> {
              MetadataState state = store.getState();
              Set<Integer> memberIds = Set.copyOf(getMembers().listAllIds());
              Set<Integer> respondingIds = Sets.intersection(memberIds, positions.keySet());
              Set<Integer> laterIds =
                  Maps.filterValues(positions, position -> position.isLaterThan(state)).keySet();
              return new LogComparison(
                  memberIds,
                  Sets.difference(respondingIds, laterIds).immutableCopy(),
                  Sets.intersection(respondingIds, laterIds).immutableCopy());
            });
  }

  /** Fails with 55000 if the last reply of another coordinator said that it has lost metadata. */
  public void checkNoRemoteRollback() {
    Optional<SqlException> error = reader.findRollbackError();
    if (error.isPresent()) {
      throw error.get();
    }
  }

  /** {@code isVerified} tells whether this process has ruled out that its disk is outdated. */
  public void setVerification(BooleanSupplier isVerified) {
    this.isVerified = isVerified;
  }

  private CompletableFuture<MetadataState> readState(
      Duration timeout, boolean requiresVerification) {
    return Futures.composeOn(
            eventLoop, () -> reader.awaitCurrentState(timeout, requiresVerification))
        .thenApply(_ -> store.getState());
  }

  @Override
  public MetadataState getLocalState() {
    return store.getState();
  }

  @Override
  public boolean isLeader() {
    return !isClosed && log.findLeaderIndex().orElse(-1) == config.coordinatorIndex();
  }

  private OptionalInt findLeaderIndex() {
    return log.findLeaderIndex();
  }

  /** Returns false once the Raft server has closed, as it does after a failed write of its log. */
  public boolean isRunning() {
    return log.isRunning();
  }

  /** See {@link CoordinatorLocator#getAddresses}. */
  @Override
  public List<Address> getAddresses() {
    return locator.getAddresses();
  }

  @Override
  public List<Address> getPreviousAddresses() {
    return locator.getPreviousAddresses();
  }

  @Override
  public List<Address> listNonMemberAddresses() {
    List<Address> addresses = getAddresses();
    return store.findCoordinators().map(CoordinatorSet::listAllIds).stream()
        .flatMap(
            memberIds ->
                IntStream.range(0, addresses.size())
                    .filter(index -> !memberIds.contains(index))
                    .mapToObj(addresses::get))
        .toList();
  }

  @Override
  public Set<Long> getDirectoryIds() {
    return locator.getDirectoryIds();
  }

  @Override
  public List<Revocation> listRevocationsAfter(long catalogVersion) {
    return store.listRevocationsAfter(catalogVersion);
  }

  /** Returns the members as of the local state. */
  public CoordinatorSet getMembers() {
    return store.findCoordinators().orElseGet(log::getMembers);
  }

  /**
   * Asks the leader once to replace the members, provided that they are {@code expectedIds}. A
   * leader that would be dropped hands over to this coordinator instead.
   */
  CompletableFuture<Acknowledgement> requestMembers(
      Set<Integer> expectedIds, Set<Integer> nextIds) {
    int leaderIndex = log.findLeaderIndex().orElse(config.coordinatorIndex());
    return transport.sendRequest(
        getAddresses().get(leaderIndex),
        new ChangeMembers(
            List.copyOf(expectedIds), List.copyOf(nextIds), config.coordinatorIndex()),
        ATTEMPT_TIMEOUT);
  }

  /** Takes a snapshot and purges the log that it covers. Blocks. */
  public void takeSnapshot() {
    log.takeSnapshot();
  }

  private void recordFingerprint() {
    if (!isClosed && store.findFingerprint() == null) {
      submitCommand(new Command.RecordFingerprint(), ATTEMPT_TIMEOUT)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  recordFingerprint();
                }
              });
    }
  }

  private QuorumReader.Position readPosition(QuorumReader.ReadPosition request) {
    if (request.coordinatorIndex() != config.coordinatorIndex()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "this is coordinator %d, not coordinator %d"
              .formatted(config.coordinatorIndex(), request.coordinatorIndex()));
    }
    return log.readPosition(isVerified.getAsBoolean(), store.getState().rollback());
  }

  /** Returns, by index, the positions of the listed coordinators that respond. */
  CompletableFuture<Map<Integer, QuorumReader.Position>> readPositions(Duration timeout) {
    List<Address> addresses = getAddresses();
    return Futures.collectSuccesses(
        IntStream.range(0, addresses.size()).boxed().toList(),
        index ->
            transport.sendRequest(
                addresses.get(index), new QuorumReader.ReadPosition(index), timeout));
  }

  private void probeCoordinators(int attemptCount) {
    readPositions(PROBE_TIMEOUT)
        .thenAccept(
            positions -> {
              if (isClosed || acceptPositions(positions)) {
                return;
              }
              if (attemptCount % 200 == 0) {
                LoggerFactory.getLogger(RatisConsensus.class)
                    .warn(
                        "The disk is empty, and only coordinators {} of {} answer, or they belong to different clusters",
                        positions.keySet(),
                        getAddresses());
              }
              eventLoop.scheduleTask(RETRY_INTERVAL, () -> probeCoordinators(attemptCount + 1));
            });
  }

  /** Ignores coordinators of another cluster. An empty disk cannot tell which those are. */
  private boolean acceptPositions(Map<Integer, QuorumReader.Position> positions) {
    Map<Integer, QuorumReader.Position> others = new HashMap<>(positions);
    QuorumReader.Position own = others.remove(config.coordinatorIndex());
    if (own == null) {
      return false;
    }
    others
        .values()
        .removeIf(other -> !HistoryGuard.isSameCluster(own.clusterId(), other.clusterId()));
    others.values().removeIf(other -> !other.listsCoordinator(config.coordinatorIndex()));
    long clusterCount =
        others.values().stream()
            .map(QuorumReader.Position::clusterId)
            .filter(id -> id != 0)
            .distinct()
            .count();
    QuorumReader.Position latest =
        others.values().stream()
            .reduce(
                own,
                (first, second) ->
                    first.status().lastEntry().isBefore(second.status().lastEntry())
                        ? second
                        : first);
    return clusterCount <= 1
        && log.getGuard()
            .acceptStatuses(
                Maps.transformValues(others, QuorumReader.Position::status), latest.members());
  }

  @Override
  public void close() {
    isClosed = true;
    locator.close();
    try {
      log.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Sends an entry again when an attempt fails or the leader changes. Confined to the event loop.
   */
  private final class Submission {
    private static final int NONE = -1;

    private final AppendEntry request;
    private final CompletableFuture<CommandResult> future;
    private int awaitedLeaderIndex = NONE;

    Submission(AppendEntry request, CompletableFuture<CommandResult> future) {
      this.request = request;
      this.future = future;
    }

    void sendIfNeeded() {
      if (future.isDone() || isClosed) {
        return;
      }
      eventLoop.scheduleTask(RETRY_INTERVAL, this::sendIfNeeded);
      int leaderIndex = log.findLeaderIndex().orElse(NONE);
      if (leaderIndex == NONE || leaderIndex == awaitedLeaderIndex) {
        return;
      }
      awaitedLeaderIndex = leaderIndex;
      transport
          .sendRequest(getAddresses().get(leaderIndex), request, ATTEMPT_TIMEOUT)
          .whenComplete(
              (result, failure) -> {
                if (result instanceof CommandResult.Rejected(RemoteError error)) {
                  future.completeExceptionally(error.toException());
                } else if (failure == null) {
                  future.complete(result);
                } else if (awaitedLeaderIndex == leaderIndex) {
                  awaitedLeaderIndex = NONE;
                }
              });
    }
  }
}
