package dev.cohash.dispatch.fault;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Delays partition replicas and pauses nodes, for benchmarks and fault tests. Thread-safe. */
public final class DelayInjectionClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;

  public DelayInjectionClient(ChannelSecurity security) {
    transport = new NettyTransport(Address.createLoopback(0), security);
  }

  /** Replaces the delays of {@code node}; an empty map removes them. Fails if the node is down. */
  public CompletableFuture<Acknowledgement> setDelays(
      Address node, Map<Integer, Integer> delayMillisByPartition) {
    return transport.sendRequest(node, new DelayInjection(delayMillisByPartition), TIMEOUT);
  }

  /** Stops the process of {@code node} for {@code duration}. It may stop before it responds. */
  public CompletableFuture<Acknowledgement> pauseProcess(Address node, Duration duration) {
    return transport.sendRequest(
        node, new PauseInjection(Math.toIntExact(duration.toSeconds())), TIMEOUT);
  }

  @Override
  public void close() {
    transport.close();
  }
}
