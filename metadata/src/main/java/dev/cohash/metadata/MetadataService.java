package dev.cohash.metadata;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One coordinator's access to the replicated metadata. Methods are thread-safe and may block, so
 * they are not called on the transport's event loop. Failures are {@code SqlException}s.
 *
 * <p>A load calls {@link #beginBatch}, stages its deltas under the returned id, calls {@link
 * #commitBatch}, and calls {@link #abortBatch} if it does not commit.
 */
public final class MetadataService implements AutoCloseable {
  private MetadataService() {}

  /** Starts the service and returns without waiting for a quorum or for the nodes. */
  public static MetadataService start(MetadataConfig config, Transport transport) {
    throw new UnsupportedOperationException();
  }

  /** Waits until partitions are placed and reads are linearizable; returns false on timeout. */
  public boolean awaitReady(Duration timeout) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the latest state, or the last known one if no quorum confirms it within {@code
   * timeout}. Fails with 57P03 until partitions are placed.
   */
  public StateRead readState(Duration timeout) {
    throw new UnsupportedOperationException();
  }

  /** Returns the last known state without blocking. Its placement may be unassigned. */
  public ClusterState getLastKnownState() {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the state with the manifest of {@code loadVersion} and the current catalog and
   * placement. Call {@link #readState} first. Fails with 22023 if the version is not retained.
   */
  public ClusterState getStateAtVersion(long loadVersion) {
    throw new UnsupportedOperationException();
  }

  /** Passes the current state and each later one to {@code listener}, on the event loop. */
  public void addStateListener(Consumer<ClusterState> listener) {
    throw new UnsupportedOperationException();
  }

  /** Applies {@code change} once, and returns its notices, such as for a skipped IF EXISTS. */
  public List<String> changeCatalog(CatalogChange change) {
    throw new UnsupportedOperationException();
  }

  /** Returns the batch that committed under {@code batchId}, as of a linearizable read. */
  public Optional<CommittedBatch> findBatch(String batchId) {
    throw new UnsupportedOperationException();
  }

  /** Returns a new staging id. Nodes keep what is staged under it until the batch ends. */
  public long beginBatch() {
    throw new UnsupportedOperationException();
  }

  /**
   * Commits a batch whose deltas are staged, retrying across leader changes, and then tells the
   * nodes to apply it. Repeating a call returns the same result.
   *
   * <p>Fails with 08007 if the outcome is still unknown after the retries, with 40001 if the batch
   * was aborted, and with 42P01 if one of its tables was dropped.
   */
  public CommitResult commitBatch(BatchCommit commit) {
    throw new UnsupportedOperationException();
  }

  /** Ends a batch unless it has committed, without blocking. Nodes then delete its deltas. */
  public void abortBatch(long stagingId) {
    throw new UnsupportedOperationException();
  }

  /** Polls every node, waiting at most {@code timeout} for each. */
  public ClusterHealth checkHealth(Duration timeout) {
    throw new UnsupportedOperationException();
  }

  /** Stops the service. The caller closes the transport afterwards. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
