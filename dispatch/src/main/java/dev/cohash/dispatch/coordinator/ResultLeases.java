package dev.cohash.dispatch.coordinator;

import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.ResultLease;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.membership.FailureDetector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps the held results of one query on their nodes until it ends. Confined to the event loop. */
final class ResultLeases {
  private static final Duration RENEWAL_INTERVAL = ResultLease.DURATION.dividedBy(4);

  private final QueryContext query;
  private final long queryId;

  /** The current results of each running round. */
  private final List<Supplier<List<PartialResult>>> rounds = new ArrayList<>();

  /** The held results of the rounds that have ended, without any rows. */
  private final List<PartialResult> finishedResults = new ArrayList<>();

  private EventLoop.Timer timer = () -> {};

  ResultLeases(QueryContext query, long queryId) {
    this.query = query;
    this.queryId = queryId;
    scheduleRenewal();
  }

  void addRound(Supplier<List<PartialResult>> results) {
    rounds.add(results);
  }

  /** Stops referencing the round of {@code results}, whose rows are no longer charged. */
  void finishRound(Supplier<List<PartialResult>> results) {
    rounds.remove(results);
    for (PartialResult result : results.get()) {
      if (!result.held().isEmpty()) {
        finishedResults.add(
            new PartialResult(
                result.partitions(), List.of(), result.cutOff(), new byte[0], result.held(), null));
      }
    }
  }

  void releaseResults() {
    timer.cancelTimer();
    sendLeases(false);
  }

  private void scheduleRenewal() {
    timer =
        query
            .requester()
            .getTransport()
            .getEventLoop()
            .scheduleTask(
                RENEWAL_INTERVAL,
                () -> {
                  scheduleRenewal();
                  sendLeases(true);
                });
  }

  private void sendLeases(boolean isRenewal) {
    List<PartialResult> results =
        Stream.concat(
                finishedResults.stream(), rounds.stream().flatMap(round -> round.get().stream()))
            .filter(result -> !result.held().isEmpty())
            .toList();
    for (MergeLayout.CellHolders holders : new MergeLayout(query.topology(), results).getCells()) {
      List<Address> addresses = List.copyOf(holders.getAddresses());
      List<Address> aggregators =
          query.health().findAggregators(holders.cell(), FailureDetector.NO_TIMEOUT);
      query
          .requester()
          .getTransport()
          .sendMessage(
              (aggregators.isEmpty() ? addresses : aggregators).getFirst(),
              new ResultLease(queryId, isRenewal, addresses));
    }
  }
}
