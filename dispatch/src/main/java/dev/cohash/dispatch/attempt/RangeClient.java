package dev.cohash.dispatch.attempt;

import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.protocol.RangeRequest;
import dev.cohash.dispatch.protocol.RangeResponse;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends {@link RangeRequest}s, and yields one response for each: that of the peer, or a suspicion
 * once the peer is down or far behind the others. Confined to the event loop.
 */
public final class RangeClient {
  private static final long PROBE_NANOS = Duration.ofMillis(50).toNanos();

  /** A request that is repeated while its response is in transit is computed again. */
  private static final long MIN_RETRANSMIT_NANOS = Duration.ofMillis(300).toNanos();

  private static final class Call {
    final RangeRequest request;
    final Consumer<RangeResponse> handler;
    final long startNanos;
    long retransmitAgeNanos = MIN_RETRANSMIT_NANOS;

    Call(RangeRequest request, Consumer<RangeResponse> handler, long startNanos) {
      this.request = request;
      this.handler = handler;
      this.startNanos = startNanos;
    }
  }

  private final Requester requester;
  private final Transport transport;
  private final EventLoop eventLoop;
  private final Set<Call> calls = new LinkedHashSet<>();

  /** The duration of the slowest successful call; 0 before the first. */
  private long slowestNanos;

  private EventLoop.Timer tickTimer = () -> {};

  public RangeClient(Requester requester) {
    this.requester = requester;
    transport = requester.getTransport();
    eventLoop = transport.getEventLoop();
  }

  public void sendRequest(RangeRequest request, Consumer<RangeResponse> handler) {
    if (calls.isEmpty()) {
      scheduleTick();
    }
    Call call = new Call(request, handler, eventLoop.getTimeNanos());
    calls.add(call);
    requester.addRangeHandler(request.id(), response -> finishCall(call, response));
    transport.sendMessage(request.tree().node(), request);
  }

  /** Returns whether every request has its response. */
  public boolean isIdle() {
    return calls.isEmpty();
  }

  /** Ignores the outstanding responses. */
  public void closeClient() {
    tickTimer.cancelTimer();
    calls.forEach(call -> requester.removeRangeHandler(call.request.id()));
    calls.clear();
  }

  private void finishCall(Call call, RangeResponse response) {
    if (!calls.remove(call)) {
      return;
    }
    requester.removeRangeHandler(call.request.id());
    if (calls.isEmpty()) {
      tickTimer.cancelTimer();
    }
    if (response.rows() != null) {
      slowestNanos = Math.max(slowestNanos, eventLoop.getTimeNanos() - call.startNanos);
    }
    call.handler.accept(response);
  }

  private void scheduleTick() {
    long dueNanos = eventLoop.getTimeNanos() + AttemptGroup.TICK_INTERVAL.toNanos();
    tickTimer =
        eventLoop.scheduleTask(
            AttemptGroup.TICK_INTERVAL,
            () -> {
              requester.getDetector().recordLocalDelay(dueNanos);
              scheduleTick();
              List.copyOf(calls).forEach(this::checkCall);
            });
  }

  private void checkCall(Call call) {
    long ageNanos = eventLoop.getTimeNanos() - call.startNanos;
    if (ageNanos < PROBE_NANOS) {
      return;
    }
    RangeRequest request = call.request;
    Address peer = request.tree().node();
    RoundBudget budget = new RoundBudget(0, request.timeoutNanos());
    // A peer that was down earlier gets the time to answer a new probe.
    boolean isDown =
        ageNanos > 2 * PROBE_NANOS && requester.getDetector().isDown(peer, budget.getDownTimeout());
    boolean isStraggler =
        !request.task().policy().goal().requiresExact()
            && request.tree().children().isEmpty()
            && slowestNanos > 0
            && ageNanos > Math.max(budget.getHalfTimeNanos(), 3 * slowestNanos);
    if (isDown || isStraggler) {
      finishCall(
          call, RangeResponse.fromSuspicion(request.id(), transport.getLocalAddress(), peer));
      return;
    }
    requester.getDetector().probePeer(peer);
    if (ageNanos > call.retransmitAgeNanos) {
      call.retransmitAgeNanos = ageNanos * 3 / 2;
      transport.sendMessage(peer, request);
    }
  }
}
