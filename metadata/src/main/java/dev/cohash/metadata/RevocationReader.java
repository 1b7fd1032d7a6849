package dev.cohash.metadata;

import com.google.common.collect.Comparators;
import dev.cohash.common.access.RevocationLog;
import dev.cohash.common.access.Revocations;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.ListRevocations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Learns from the nodes of the revocations that a coordinator without a quorum has missed. Half of
 * them have each one before it is acknowledged. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A node that does not reply adds nothing.
final class RevocationReader {
  /** If the asked nodes reply, all of them lack a revocation with a probability of 2^-32. */
  private static final int MAX_ASKED_NODE_COUNT = 32;

  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(500);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;
  private final Supplier<MetadataState> localState;
  private final Function<MetadataState, Collection<NodeInfo>> nodeResolver;
  private final CoalescedTask<Void> poll = new CoalescedTask<>(this::pollNodes);
  private final RevocationLog revocations = new RevocationLog();

  RevocationReader(
      Transport transport,
      Supplier<MetadataState> localState,
      Function<MetadataState, Collection<NodeInfo>> nodeResolver) {
    this.transport = transport;
    this.localState = localState;
    this.nodeResolver = nodeResolver;
  }

  /**
   * Asks the nodes if {@code quorumRead} is late, early enough that their replies do not prolong
   * its {@code timeout}. Returns {@code quorumRead}.
   */
  <T> CompletableFuture<T> pollIfLate(CompletableFuture<T> quorumRead, Duration timeout) {
    EventLoop eventLoop = transport.getEventLoop();
    eventLoop.execute(
        () -> {
          EventLoop.Timer timer =
              eventLoop.scheduleTask(
                  Comparators.min(timeout.dividedBy(2), MAX_POLL_DELAY), poll::requestRun);
          quorumRead.thenRunAsync(timer::cancelTimer, eventLoop);
        });
    return quorumRead;
  }

  /** Returns {@code catalog}, of {@code state}, without the access that is known to have ended. */
  Catalog restrictCatalog(MetadataState state, Catalog catalog) {
    // Another coordinator may have published and acknowledged a withheld batch.
    Catalog restricted =
        catalog.equals(state.catalog())
            ? catalog
            : Revocations.applyRevocations(
                catalog,
                Revocations.findRevocations(catalog, state.catalog(), state.catalogVersion()));
    return Revocations.applyRevocations(
        restricted, revocations.listRevocationsAfter(state.catalogVersion()));
  }

  private CompletableFuture<Void> pollNodes() {
    MetadataState state = localState.get();
    List<NodeInfo> nodes = new ArrayList<>(nodeResolver.apply(state));
    Collections.shuffle(nodes);
    ListRevocations request = new ListRevocations(state.getClusterId(), state.catalogVersion());
    for (NodeInfo node : nodes.subList(0, Math.min(nodes.size(), MAX_ASKED_NODE_COUNT))) {
      transport
          .sendRequest(node.getAddress(), request, REQUEST_TIMEOUT)
          .thenAccept(response -> revocations.addRevocations(response.revocations()));
    }
    return Futures.createDelay(transport.getEventLoop(), MIN_POLL_INTERVAL);
  }
}
