package dev.cohash.load.step;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.load.batch.SpooledChanges;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.WriteEndpoint;
import dev.cohash.load.request.WriteRun;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.DiscardTransfer;
import dev.cohash.rpc.load.FetchRows;
import dev.cohash.rpc.load.OfferRows;
import dev.cohash.rpc.load.OpenPartition;
import dev.cohash.rpc.load.WriteReceipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * The coordinator's record of the writers of one table sink: the staging ids that they were
 * granted, and the rows that they have returned. Thread-safe.
 */
final class TableWriters implements WriteEndpoint.WriterServer, AutoCloseable {
  /** An offer is answered after this time without a permit, so that its request cannot time out. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  /** The deltas of one writer with equal destinations share a transfer. */
  private record Destination(long stagingId, Map<Integer, Address> peers) {}

  private static final class Writer {
    final Map<Destination, Long> transferIds = new ConcurrentHashMap<>();
    final SpooledChanges returned = new SpooledChanges();
  }

  private final LoadContext context;
  private final WriteRun run;
  private final IntToLongFunction stagingIds;
  private final BiConsumer<List<FetchRows.Page>, SpooledChanges> spooler;
  private final Semaphore pagePermits;

  /** By writer id, those whose receipts have not been accepted. */
  private final Map<Long, Writer> writers = new ConcurrentHashMap<>();

  private final Multiset<Integer> grantedPartitions = ConcurrentHashMultiset.create();

  /** Shared by the calls that use the batch's spool or open staging ids, and awaited by close. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private boolean isClosed;

  /**
   * @param stagingIds returns the id for the partitions that have had this many grants before
   * @param spooler is called concurrently for different writers
   */
  TableWriters(
      LoadContext context,
      WriteRun run,
      IntToLongFunction stagingIds,
      BiConsumer<List<FetchRows.Page>, SpooledChanges> spooler) {
    this.context = context;
    this.run = run;
    this.stagingIds = stagingIds;
    this.spooler = spooler;
    pagePermits = new Semaphore(context.parallelism(), true);
  }

  @Override
  public OpenPartition.Grant openPartition(OpenPartition request) {
    return runWhileOpen(
        request.jobId(),
        () -> {
          int partitionIndex = request.partitionIndex();
          List<Integer> peerIds = new ArrayList<>(run.listLiveReplicas(partitionIndex));
          peerIds.removeIf(nodeId -> nodeId == request.nodeId());
          ClusterState latest = context.metadata().getLastKnownState();
          peerIds.retainAll(latest.nodes().keySet());
          Destination destination =
              new Destination(
                  stagingIds.applyAsLong(grantedPartitions.add(partitionIndex, 1)),
                  Maps.toMap(peerIds, nodeId -> latest.getNode(nodeId).getAddress()));
          long transferId =
              getWriter(request.writerId())
                  .transferIds
                  .computeIfAbsent(destination, _ -> ThreadLocalRandom.current().nextLong());
          return new OpenPartition.Grant(destination.stagingId(), transferId, destination.peers());
        });
  }

  /** A writer fails unless each of its offers succeeds, so a receipt implies all its rows. */
  @Override
  public OfferRows.Response fetchRows(OfferRows offer) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(pagePermits, PERMIT_TIMEOUT)) {
      return new OfferRows.Response(false);
    }
    try {
      List<FetchRows.Page> pages =
          Futures.awaitResult(
                  context
                      .transport()
                      .sendRequest(offer.writer(), new FetchRows(offer.writerId()), FETCH_TIMEOUT))
              .pages();
      return runWhileOpen(
          offer.jobId(),
          () -> {
            SpooledChanges returned = getWriter(offer.writerId()).returned;
            Futures.awaitResult(
                CompletableFuture.runAsync(
                    () -> spooler.accept(pages, returned), context.cpuExecutor()));
            return new OfferRows.Response(true);
          });
    } finally {
      pagePermits.release();
    }
  }

  /** Returns the rows that the writer of {@code receipt} has returned. */
  SpooledChanges acceptWriter(WriteReceipt receipt) {
    Writer writer = getWriter(receipt.writerId());
    writers.remove(receipt.writerId());
    Set<Integer> holderIds = new HashSet<>();
    receipt.partitions().forEach(partition -> holderIds.addAll(partition.holderNodeIds()));
    discardTransfers(writer, holderIds);
    return writer.returned;
  }

  /** Returns once no writer uses the batch's resources, and frees what lost ones have on peers. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      isClosed = true;
    } finally {
      closeLock.writeLock().unlock();
    }
    writers.values().forEach(writer -> discardTransfers(writer, Set.of()));
  }

  private void discardTransfers(Writer writer, Set<Integer> skippedNodeIds) {
    writer.transferIds.forEach(
        (destination, transferId) -> {
          for (Address peer :
              Maps.filterKeys(destination.peers(), id -> !skippedNodeIds.contains(id)).values()) {
            var _ =
                context
                    .transport()
                    .sendRequest(peer, new DiscardTransfer(transferId), FETCH_TIMEOUT);
          }
        });
  }

  private Writer getWriter(long writerId) {
    return writers.computeIfAbsent(writerId, _ -> new Writer());
  }

  /** A failure of {@code action} is the statement's, which another writer would only repeat. */
  private <T> T runWhileOpen(long jobId, Supplier<T> action) {
    closeLock.readLock().lock();
    try {
      if (!isClosed) {
        return action.get();
      }
    } catch (RuntimeException e) {
      run.failRun(e);
    } finally {
      closeLock.readLock().unlock();
    }
    throw WriteEndpoint.createEndedError(jobId);
  }
}
