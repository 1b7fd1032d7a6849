package dev.cohash.rpc.query;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.membership.FailureDetector;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The state that all attempts started by one process share. Confined to the event loop. */
public final class Requester {
  private final Transport transport;
  private final FailureDetector detector;
  private final RandomGenerator random;
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final Map<Long, Consumer<Report>> reportHandlers = new HashMap<>();

  public Requester(Transport transport, FailureDetector detector, RandomGenerator random) {
    this.transport = transport;
    this.detector = detector;
    this.random = random;
    transport.registerMessageHandler(Report.class, this::routeReport);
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

  void addReportHandler(long attemptId, Consumer<Report> handler) {
    reportHandlers.put(attemptId, handler);
  }

  void removeReportHandler(long attemptId) {
    reportHandlers.remove(attemptId);
  }

  private void routeReport(Address sender, Report report) {
    detector.recordMessage(sender);
    Consumer<Report> handler = reportHandlers.get(report.attemptId());
    if (handler != null) {
      handler.accept(report);
    }
  }
}
