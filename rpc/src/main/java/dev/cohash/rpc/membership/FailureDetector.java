package dev.cohash.rpc.membership;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.membership.CellStatusRequest.CellStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Classifies peers by how long a ping has been unanswered. A peer answers on its event loop, so one
 * that is busy with a large partition stays responsive. The timeouts grow with the delays of all
 * peers and of this process, so saturation is not mistaken for failure. Confined to the event loop.
 */
public final class FailureDetector {
  /** The states of a peer, in increasing order of silence. Any message resets the state. */
  public enum PeerStatus {
    RESPONSIVE,
    /** Its work may be hedged, within the budget. */
    LATE,
    /** It receives no new work, and its work fails over. */
    SUSPECTED,
  }

  record Ping(long sentNanos) implements Message {}

  /**
   * {@code shedPercent} is the share of its replicas that a warm process still leaves to its peers.
   */
  record Pong(long sentNanos, boolean isWarm, @Ignorable int shedPercent) implements Message {}

  /** The silence after which heartbeats report a peer as down. */
  public static final Duration DOWN_TIMEOUT = Duration.ofMillis(900);

  /** For a caller without a deadline; it caps no timeout. */
  public static final Duration NO_TIMEOUT = Duration.ofHours(1);

  private static final long MIN_LATE_NANOS = Duration.ofMillis(30).toNanos();
  private static final long MIN_SUSPICION_NANOS = Duration.ofMillis(140).toNanos();
  private static final long MIN_PING_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_PING_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A shorter silence occurs on a busy machine, whatever the deadline of the caller is. */
  private static final long MIN_DOWN_NANOS = Duration.ofMillis(600).toNanos();

  private static final class Peer {
    boolean isSilent;
    boolean isDisconnected;

    /** Whether reconnecting failed too. One closed connection says little about the peer. */
    boolean isRefusing;

    boolean hasRecovered;
    long recoveryTimeNanos;
    int loadPercent = 100;

    /** The delay of its slowest recent pong, and when that arrived. */
    long peakDelayNanos;

    long peakTimeNanos;
    long silenceStartNanos;
    long pingTimeNanos;
  }

  private final Transport transport;
  private final EventLoop eventLoop;
  private final DelayEstimator delays;
  private final Map<Address, Peer> peers = new HashMap<>();
  private long localDelayEndNanos;

  /**
   * Registers the handlers of pings and heartbeats.
   *
   * @param loadPercent the share of its replicas for which this process has compiled enough code
   */
  public FailureDetector(Transport transport, IntSupplier loadPercent) {
    this.transport = transport;
    eventLoop = transport.getEventLoop();
    localDelayEndNanos = eventLoop.getTimeNanos();
    delays = new DelayEstimator(localDelayEndNanos);
    transport.registerMessageHandler(
        Ping.class,
        (sender, ping) -> {
          int percent = loadPercent.getAsInt();
          transport.sendMessage(sender, new Pong(ping.sentNanos(), percent > 0, 100 - percent));
        });
    transport.registerMessageHandler(Pong.class, this::handlePong);
    transport.registerRequestHandler(
        CellStatusRequest.class, request -> CompletableFuture.completedFuture(probeCell(request)));
    transport.addDisconnectListener(this::handleDisconnect);
  }

  /** Pings {@code address}, unless a recent ping is unanswered. */
  public void probePeer(Address address) {
    Peer peer = getPeer(address);
    long nowNanos = eventLoop.getTimeNanos();
    if (peer.isSilent) {
      // A paused peer answers the queued pings when it resumes; a restarted one needs a new ping.
      long intervalNanos =
          Math.clamp(
              peer.isDisconnected ? 0 : (nowNanos - peer.silenceStartNanos) / 2,
              MIN_PING_INTERVAL_NANOS,
              MAX_PING_INTERVAL_NANOS);
      if (nowNanos - peer.pingTimeNanos < intervalNanos) {
        return;
      }
    }
    sendPing(address, peer);
  }

  private void sendPing(Address address, Peer peer) {
    peer.pingTimeNanos = eventLoop.getTimeNanos();
    if (!peer.isSilent) {
      peer.isSilent = true;
      peer.silenceStartNanos = peer.pingTimeNanos;
    }
    transport.sendMessage(address, new Ping(peer.pingTimeNanos));
  }

  /** Records that a message arrived from {@code address}. */
  public void recordMessage(Address address) {
    Peer peer = getPeer(address);
    if (peer.isSilent && isDown(address, DOWN_TIMEOUT)) {
      peer.hasRecovered = true;
      peer.recoveryTimeNanos = eventLoop.getTimeNanos();
    }
    peer.isSilent = false;
    peer.isDisconnected = false;
    peer.isRefusing = false;
  }

  /** Records that a timer due at {@code dueNanos} runs only now. Peers are not charged for that. */
  public void recordLocalDelay(long dueNanos) {
    long nowNanos = eventLoop.getTimeNanos();
    long delayNanos = Math.min(nowNanos - dueNanos, nowNanos - localDelayEndNanos);
    if (delayNanos < MIN_LATE_NANOS / 4) {
      return;
    }
    localDelayEndNanos = nowNanos;
    delays.addSample(nowNanos, delayNanos);
    for (Peer peer : peers.values()) {
      peer.silenceStartNanos += Math.min(delayNanos, nowNanos - peer.silenceStartNanos);
    }
  }

  /**
   * Returns the status of a peer for a caller that can wait {@code timeout} for it. The late
   * answers of resumed peers look like saturation, so without that cap they could outlast a
   * deadline.
   */
  public PeerStatus getStatus(Address address, Duration timeout) {
    return getStatus(address, timeout, Duration.ZERO);
  }

  /** The same, for a caller whose own message may silence the peer for {@code deliveryTime}. */
  public PeerStatus getStatus(Address address, Duration timeout, Duration deliveryTime) {
    Peer peer = getPeer(address);
    if (!peer.isSilent) {
      return PeerStatus.RESPONSIVE;
    }
    long nowNanos = eventLoop.getTimeNanos();
    long silenceNanos = nowNanos - peer.silenceStartNanos;
    long delayNanos = delays.getDelayNanos(nowNanos);
    long maxNanos = timeout.toNanos();
    if (peer.isDisconnected
        || silenceNanos
            >= MIN_SUSPICION_NANOS
                + Math.min(8 * delayNanos + deliveryTime.toNanos(), maxNanos * 2 / 3)) {
      return PeerStatus.SUSPECTED;
    }
    return silenceNanos
            >= MIN_LATE_NANOS + Math.min(3 * delayNanos + deliveryTime.toNanos(), maxNanos / 4)
        ? PeerStatus.LATE
        : PeerStatus.RESPONSIVE;
  }

  /**
   * Returns whether the peer refuses connections, or is suspected and silent for {@code timeout}. A
   * peer whose recent pongs were slow is busy, and may be silent for longer.
   */
  public boolean isDown(Address address, Duration timeout) {
    Peer peer = getPeer(address);
    return peer.isRefusing
        || (getStatus(address, NO_TIMEOUT) == PeerStatus.SUSPECTED
            && eventLoop.getTimeNanos() - peer.silenceStartNanos
                >= Math.max(timeout.toNanos(), MIN_DOWN_NANOS + 2 * getPeakDelayNanos(peer)));
  }

  private long getPeakDelayNanos(Peer peer) {
    return eventLoop.getTimeNanos() - peer.peakTimeNanos < DelayEstimator.WINDOW_NANOS
        ? peer.peakDelayNanos
        : 0;
  }

  /** Returns whether the last ping to the peer is unanswered. */
  public boolean isSilent(Address address) {
    return getPeer(address).isSilent;
  }

  /** Returns whether the peer was down within the last {@code period}. */
  public boolean hasRecoveredWithin(Address address, Duration period) {
    Peer peer = getPeer(address);
    return peer.hasRecovered
        && eventLoop.getTimeNanos() - peer.recoveryTimeNanos < period.toNanos();
  }

  /** Returns the share of its replicas that the peer offered in its last pong. */
  public int getLoadPercent(Address address) {
    return getPeer(address).loadPercent;
  }

  private Peer getPeer(Address address) {
    return peers.computeIfAbsent(address, _ -> new Peer());
  }

  private void handlePong(Address sender, Pong pong) {
    Peer peer = getPeer(sender);
    // A resumed peer answers many pings at once, which must count as one sample.
    if (peer.isSilent) {
      long nowNanos = eventLoop.getTimeNanos();
      long delayNanos = nowNanos - pong.sentNanos();
      delays.addSample(nowNanos, delayNanos);
      if (delayNanos >= getPeakDelayNanos(peer) && delayNanos <= DelayEstimator.MAX_DELAY_NANOS) {
        peer.peakDelayNanos = delayNanos;
        peer.peakTimeNanos = nowNanos;
      }
    }
    peer.loadPercent = pong.isWarm() ? 100 - pong.shedPercent() : 0;
    recordMessage(sender);
  }

  private void handleDisconnect(Address address) {
    Peer peer = getPeer(address);
    if (peer.isDisconnected) {
      peer.isRefusing = true;
    } else {
      // If only the connection failed, this ping opens another and clears the suspicion.
      sendPing(address, peer);
      peer.isDisconnected = true;
    }
  }

  private CellStatus probeCell(CellStatusRequest request) {
    CellStatus status =
        new CellStatus(
            request.members().stream()
                .filter(member -> isDown(member.getAddress(), DOWN_TIMEOUT))
                .map(NodeInfo::id)
                .toList());
    request.members().forEach(member -> probePeer(member.getAddress()));
    return status;
  }
}
