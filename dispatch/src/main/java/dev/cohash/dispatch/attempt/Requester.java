package dev.cohash.dispatch.attempt;

import dev.cohash.dispatch.protocol.RangeResponse;
import dev.cohash.dispatch.protocol.Report;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.membership.FailureDetector;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state that all attempts started by one process share. Confined to the event loop. */
public final class Requester {
  private final Transport transport;
  private final FailureDetector detector;
  private final RandomGenerator random;
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final BackloggedNodes backloggedNodes = new BackloggedNodes();
  private final Map<Long, Consumer<Report>> reportHandlers = new HashMap<>();
  private final Map<Long, Consumer<RangeResponse>> rangeHandlers = new HashMap<>();

  public Requester(Transport transport, FailureDetector detector, RandomGenerator random) {
    this.transport = transport;
    this.detector = detector;
    this.random = random;
    transport.registerMessageHandler(
        Report.class,
        (sender, report) -> routeMessage(sender, report, reportHandlers.get(report.attemptId())));
    transport.registerMessageHandler(
        RangeResponse.class,
        (sender, response) -> routeMessage(sender, response, rangeHandlers.get(response.id())));
  }

  public Transport getTransport() {
    return transport;
  }

  public FailureDetector getDetector() {
    return detector;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  HedgeBudget getHedgeBudget() {
    return hedgeBudget;
  }

  BackloggedNodes getBackloggedNodes() {
    return backloggedNodes;
  }

  void addReportHandler(long attemptId, Consumer<Report> handler) {
    reportHandlers.put(attemptId, handler);
  }

  void removeReportHandler(long attemptId) {
    reportHandlers.remove(attemptId);
  }

  void addRangeHandler(long requestId, Consumer<RangeResponse> handler) {
    rangeHandlers.put(requestId, handler);
  }

  void removeRangeHandler(long requestId) {
    rangeHandlers.remove(requestId);
  }

  private <M> void routeMessage(Address sender, M message, @Nullable Consumer<M> handler) {
    detector.recordMessage(sender);
    if (handler != null) {
      handler.accept(message);
    }
  }
}
