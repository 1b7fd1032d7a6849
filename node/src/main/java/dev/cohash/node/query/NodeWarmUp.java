package dev.cohash.node.query;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.dispatch.attempt.CellAggregation;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.node.QueryService;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.CellLayout;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.WarmUpRequest;
import dev.cohash.dispatch.protocol.WarmUpRequest.Workload;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.staging.StagingWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs a coordinator's sample fragments on a private store and private sockets, so that the first
 * real query does not spend its deadline loading and linking classes. See journal/node-jvm.md.
 */
public final class NodeWarmUp implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FRAGMENT_TIMEOUT = Duration.ofSeconds(60);
  private static final long STAGING_ID = 1;
  private static final long CONTENT_ID = PartitionEntry.computeContentId(0, STAGING_ID);
  private static final PartitionSet PARTITIONS = PartitionSet.fromIndexes(0, 1);

  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final ChannelSecurity security;
  private final Thread thread;

  /** Starts in the background. It creates and deletes {@code scratchDirectory}. */
  public NodeWarmUp(
      Transport transport,
      ChannelSecurity security,
      List<Address> coordinators,
      Path scratchDirectory) {
    this.security = security;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("warm-up")
            .start(() -> warmUp(transport, coordinators, scratchDirectory));
  }

  /** Completes when the warm-up has ended, even if it failed: a cold node is still correct. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  @Override
  public void close() {
    thread.interrupt();
    completion.join();
  }

  private void warmUp(Transport transport, List<Address> coordinators, Path scratchDirectory) {
    try {
      Workload workload = fetchWorkload(transport, coordinators);
      deleteDirectory(scratchDirectory);
      try (ReplicaStore store = ReplicaStore.open(scratchDirectory)) {
        storeRows(store, workload);
        runFragments(store, workload.fragments());
      } finally {
        deleteDirectory(scratchDirectory);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    } catch (IOException | SqlException | ExecutionException | TimeoutException exception) {
      LoggerFactory.getLogger(NodeWarmUp.class)
          .warn("The warm-up failed: {}", exception.toString());
    } finally {
      completion.complete(null);
    }
  }

  /** Retries without limit, because a node is of no use until a coordinator responds. */
  private static Workload fetchWorkload(Transport transport, List<Address> coordinators)
      throws InterruptedException {
    for (int index = 0; ; index = (index + 1) % coordinators.size()) {
      try {
        return transport
            .sendRequest(coordinators.get(index), new WarmUpRequest(), REQUEST_TIMEOUT)
            .get();
      } catch (ExecutionException _) {
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static void storeRows(ReplicaStore store, Workload workload) {
    try (StagingWriter writer = store.beginStaging(STAGING_ID)) {
      writer.appendDelta(REPLICATED_PARTITION_INDEX, workload.replicatedDelta());
      writer.appendDelta(0, workload.partitionDelta());
      writer.appendDelta(1, workload.partitionDelta());
      writer.finishStaging();
    }
    store.applyBatch(
        STAGING_ID,
        1,
        Map.of(REPLICATED_PARTITION_INDEX, CONTENT_ID, 0, CONTENT_ID, 1, CONTENT_ID));
  }

  private void runFragments(ReplicaStore store, List<byte[]> fragments)
      throws InterruptedException, ExecutionException, TimeoutException {
    try (EngineBackend backend =
            new EngineBackend(store, _ -> CompletableFuture.completedFuture(null));
        Transport server = new NettyTransport(Address.createLoopback(0), security);
        Transport client = new NettyTransport(Address.createLoopback(0), security)) {
      new QueryService(server, backend, new SplittableRandom(), false);
      Requester requester =
          new Requester(client, new FailureDetector(client, () -> 100), new SplittableRandom());
      NodeInfo member = new NodeInfo(0, Address.LOOPBACK_HOST, server.getLocalAddress().port());
      CellLayout layout =
          new CellLayout(List.of(member), new int[][] {{0}, {0}}, new int[] {0}, List.of());
      for (int index = 0; index < fragments.size(); index++) {
        Task task =
            new Task(
                index,
                fragments.get(index),
                1,
                CONTENT_ID,
                false,
                SchedulingPolicy.createInternal());
        long[] contentIds = {CONTENT_ID, CONTENT_ID};
        Run run = new Run();
        Assignment assignment =
            new Assignment(task, FRAGMENT_TIMEOUT.toNanos(), contentIds, layout);
        client.getEventLoop().execute(() -> run.startAggregation(requester, assignment));
        byte[] rows = run.rows.get(FRAGMENT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        if (rows.length > 0) {
          backend.mergeResults(task, Collections.nCopies(2, rows), () -> false).get();
          backend.mergeSamples(task, List.of(rows), List.of()).get();
        }
      }
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** One fragment's aggregation. */
  private static final class Run {
    final CompletableFuture<byte[]> rows = new CompletableFuture<>();
    private @Nullable CellAggregation aggregation;

    void startAggregation(Requester requester, Assignment assignment) {
      aggregation = new CellAggregation(requester, PARTITIONS, assignment, this::checkAggregation);
      aggregation.setRequired(PARTITIONS);
    }

    private void checkAggregation() {
      if (aggregation == null) {
        return;
      }
      RemoteError error = aggregation.getError();
      if (error != null) {
        rows.completeExceptionally(error.toException());
      } else if (!aggregation.getResults().isEmpty()) {
        rows.complete(aggregation.getResults().getFirst().rows());
      } else if (aggregation.isFinished()) {
        rows.completeExceptionally(new IllegalStateException("the partitions are unavailable"));
      } else {
        return;
      }
      aggregation.closeSource();
    }
  }
}
