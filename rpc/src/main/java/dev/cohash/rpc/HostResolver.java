package dev.cohash.rpc;

import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Looks up host names, each on a platform thread of its own. A lookup blocks in native code, where
 * it would occupy a carrier of the virtual threads that run Raft's handlers, and in a bounded pool
 * the names of a failed zone would delay all others. There is at most one for each connection.
 */
final class HostResolver {
  /** Returns an unknown name unresolved, which fails the connection. */
  static final HostResolver SYSTEM =
      new HostResolver(address -> new InetSocketAddress(address.host(), address.port()));

  private final Function<Address, InetSocketAddress> lookup;
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolver-", 0).daemon().factory());

  HostResolver(Function<Address, InetSocketAddress> lookup) {
    this.lookup = lookup;
  }

  /** An IP address needs no lookup, and so no thread. */
  CompletableFuture<InetSocketAddress> resolveAddress(Address address) {
    return InetAddresses.isInetAddress(address.host())
        ? CompletableFuture.completedFuture(new InetSocketAddress(address.host(), address.port()))
        : CompletableFuture.supplyAsync(() -> lookup.apply(address), threads);
  }
}
