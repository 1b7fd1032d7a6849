package dev.cohash.rpc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the bytes of the bulk calls that a process has received and not yet handled. Past the
 * limit it stops reading from the connections that have any, so TCP holds their senders back, and a
 * peer without one is still served. Thread-safe.
 */
final class InboundBudget {
  private final long maxByteCount;
  private final Multiset<Connection> callCounts = HashMultiset.create();
  private final Set<Connection> pausedConnections = new HashSet<>();
  private long byteCount;

  InboundBudget(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Accounts for a call, and returns the action that releases it. */
  synchronized Runnable admitCall(Connection connection, int callByteCount) {
    byteCount += callByteCount;
    callCounts.add(connection);
    if (byteCount > maxByteCount && pausedConnections.add(connection)) {
      connection.setReading(false);
    }
    return () -> releaseCall(connection, callByteCount);
  }

  private synchronized void releaseCall(Connection connection, int callByteCount) {
    byteCount -= callByteCount;
    callCounts.remove(connection);
    for (Connection paused : List.copyOf(pausedConnections)) {
      if (byteCount <= maxByteCount || !callCounts.contains(paused)) {
        pausedConnections.remove(paused);
        paused.setReading(true);
      }
    }
  }
}
