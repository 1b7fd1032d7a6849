package dev.cohash.rpc;

/**
 * Bounds the bytes in the write queues and in the incomplete inbound frames of all connections of a
 * process. Netty keeps the latter, and an encrypted copy of the former, in direct memory, whose
 * limit is the size of the heap. Thread-safe.
 */
final class BufferBudget {
  /** A connection with at most this many queued bytes has a peer that keeps up. */
  private static final long MAX_SHORT_QUEUE_BYTES = 1 << 20;

  /** This much of each queue and inbound frame is never refused, so that heartbeats continue. */
  private static final long FREE_BYTES = 32 << 10;

  /** From this total on, only short queues grow. A few paused peers therefore block no others. */
  private final long maxBacklogBytes;

  private final long maxQueuedBytes;
  private final long maxTotalBytes;
  private long totalQueuedBytes;
  private long totalInboundBytes;

  BufferBudget(long heapBytes) {
    maxBacklogBytes = Math.max(Transport.MAX_MESSAGE_BYTES, heapBytes / 16);
    maxQueuedBytes = maxBacklogBytes * 3 / 2;
    maxTotalBytes = Math.max(2L * Transport.MAX_MESSAGE_BYTES, heapBytes / 2);
  }

  Account openAccount() {
    return new Account();
  }

  /** The bytes of one connection. Once it is closed, it counts for nothing. */
  final class Account {
    private long queuedBytes;
    private long inboundBytes;
    private boolean isClosed;

    /**
     * Returns whether a frame may be queued. One frame may exceed each limit, so that any can be
     * sent.
     */
    boolean tryQueueBytes(long byteCount) {
      synchronized (BufferBudget.this) {
        boolean fits =
            queuedBytes <= Transport.MAX_MESSAGE_BYTES
                && totalQueuedBytes
                    <= (queuedBytes <= MAX_SHORT_QUEUE_BYTES ? maxQueuedBytes : maxBacklogBytes)
                && totalQueuedBytes + totalInboundBytes <= maxTotalBytes;
        if (!fits && queuedBytes + byteCount > FREE_BYTES) {
          return false;
        }
        addBytes(byteCount, 0);
        return true;
      }
    }

    void releaseQueuedBytes(long byteCount) {
      synchronized (BufferBudget.this) {
        addBytes(-byteCount, 0);
      }
    }

    /** Records the size of the incomplete inbound frame, and returns whether it may be kept. */
    boolean setInboundBytes(long byteCount) {
      synchronized (BufferBudget.this) {
        addBytes(0, byteCount - inboundBytes);
        return byteCount <= FREE_BYTES || totalQueuedBytes + totalInboundBytes <= maxTotalBytes;
      }
    }

    void closeAccount() {
      synchronized (BufferBudget.this) {
        addBytes(-queuedBytes, -inboundBytes);
        isClosed = true;
      }
    }

    private void addBytes(long addedQueuedBytes, long addedInboundBytes) {
      if (!isClosed) {
        queuedBytes += addedQueuedBytes;
        totalQueuedBytes += addedQueuedBytes;
        inboundBytes += addedInboundBytes;
        totalInboundBytes += addedInboundBytes;
      }
    }
  }
}
