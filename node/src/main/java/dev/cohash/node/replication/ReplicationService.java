package dev.cohash.node.replication;

import com.google.common.collect.Comparators;
import dev.cohash.common.access.RevocationLog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import dev.cohash.rpc.backup.CheckBackup;
import dev.cohash.rpc.backup.CheckRestoreEnded;
import dev.cohash.rpc.backup.MeasureStall;
import dev.cohash.rpc.backup.StallDetector;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.FindBacklogDelta;
import dev.cohash.rpc.replication.FindDeltas;
import dev.cohash.rpc.replication.ListRevocations;
import dev.cohash.rpc.replication.MeasureFamilies;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.ReadBacklog;
import dev.cohash.rpc.replication.ReadDeltas;
import dev.cohash.rpc.replication.ReadPartition;
import dev.cohash.rpc.replication.SyncRequest;
import dev.cohash.rpc.replication.VerificationStatus;
import dev.cohash.rpc.replication.VerifyProcess;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.file.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of replication. It registers the node, fetches its assignment whenever a
 * coordinator or a query reveals a newer one, and has the {@link Reconciler} act on it. Public
 * methods are thread-safe and do not block.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Refreshes and passes never fail.
public final class ReplicationService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationService.class);
  private static final String ADDRESS_FILE_NAME = "coordinators";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_VERSION_WAIT = Duration.ofMinutes(1);
  private static final Duration MAX_FETCH_WAIT = Duration.ofSeconds(2);

  /** A node that no coordinator has polled for this long registers again. */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(15);

  /** A paused coordinator delays the queries that wait for a new version by about this long. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

  private static final Duration FILE_CHECK_INTERVAL = Duration.ofSeconds(5);

  private record AssignmentReply(int coordinatorIndex, NodeAssignment assignment) {}

  private record VersionWait(long loadVersion, CompletableFuture<Void> future) {}

  private final ReplicationContext context;
  private final List<Address> coordinatorAddresses;
  private final CoordinatorAdmission admission;
  private final Consumer<KnownCoordinators> addressWriter;
  private final Reconciler reconciler;
  private final ReplicaSource source;
  private final CoalescedTask<Void> refresh = new CoalescedTask<>(this::fetchAssignment);
  private final RevocationLog revocations = new RevocationLog();
  private final Runnable diskCloser;
  private final Supplier<Duration> diskDelayReader;
  private final long processId;
  private final ProcessVerification verification;

  private volatile long processedVersion = -1;
  private volatile boolean isRegistered;

  // Confined to the event loop.
  private final List<VersionWait> versionWaits = new ArrayList<>();
  private CompletableFuture<?> fileCheck = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> addressWrite = CompletableFuture.completedFuture(null);
  private KnownCoordinators storedCoordinators;
  private int coordinatorIndex;
  private long minRevision;
  private long minLoadVersion;
  private boolean wasPolled;
  private boolean isRetryScheduled;
  private Duration retryDelay = MIN_RETRY_DELAY;

  private ReplicationService(
      ReplicationContext context,
      KnownCoordinators coordinators,
      Consumer<KnownCoordinators> addressWriter,
      CompletableFuture<?> readiness,
      Supplier<Duration> diskDelayReader,
      Runnable diskCloser) {
    this.context = context;
    coordinatorAddresses = new ArrayList<>(coordinators.addresses());
    storedCoordinators = coordinators;
    admission =
        new CoordinatorAdmission(
            context.transport(), coordinatorAddresses, () -> storedCoordinators);
    this.addressWriter = addressWriter;
    this.diskCloser = diskCloser;
    this.diskDelayReader = diskDelayReader;
    processId = context.random().nextLong(1, Long.MAX_VALUE);
    coordinatorIndex = Math.floorMod(context.nodeId(), coordinatorAddresses.size());
    StallDetector restoreDetector = new StallDetector(diskDelayReader);
    BackupSource backupSource = new BackupSource(restoreDetector);
    BacklogIndex backlogIndex = new BacklogIndex(context.storage());
    reconciler =
        new Reconciler(
            context,
            processId,
            backupSource,
            backlogIndex,
            this::refreshAndApply,
            this::recordServableVersion);
    verification =
        new ProcessVerification(context.getEventLoop(), reconciler.getAssignment().version());
    source = new ReplicaSource(context.storage());
    Transport transport = context.transport();
    transport.registerRequestHandler(SyncRequest.class, this::handleSyncRequest);
    transport.registerRequestHandler(VerifyProcess.class, this::handleVerifyProcess);
    transport.registerRequestHandler(ListRevocations.class, this::handleListRevocations);
    transport.registerRequestHandler(FindDeltas.class, this::handleFindDeltas);
    transport.registerRequestHandler(
        ReadDeltas.class, request -> context.disk().runRead(() -> source.readDeltas(request)));
    transport.registerRequestHandler(
        ReadBacklog.class,
        request -> context.disk().runRead(() -> backlogIndex.readEntries(request)));
    transport.registerRequestHandler(
        FindBacklogDelta.class,
        request -> context.disk().runRead(() -> backlogIndex.findDelta(request)));
    transport.registerRequestHandler(
        ReadPartition.class,
        request -> context.disk().runRead(() -> source.readPartition(request)));
    transport.registerRequestHandler(
        MeasureFamilies.class,
        request -> context.disk().runRead(() -> source.measureFamilies(request)));
    transport.registerRequestHandler(
        DescribeReplica.class,
        request ->
            context
                .disk()
                .runRead(() -> context.storage().describeReplica(request.partitionIndex())));
    transport.registerRequestHandler(
        AuditReplica.class, request -> context.disk().runRead(() -> source.auditReplica(request)));
    new ReplicaComparer(context, source, reconciler::getAssignment).scheduleRound(Duration.ZERO);
    transport.registerRequestHandler(
        CheckBackup.class,
        request -> context.disk().runRead(() -> backupSource.checkBackup(request)));
    transport.registerRequestHandler(
        MeasureStall.class,
        _ ->
            CompletableFuture.completedFuture(
                new MeasureStall.Response(
                    Comparators.max(diskDelayReader.get(), restoreDetector.measureStall())
                        .toMillis())));
    transport.registerRequestHandler(CheckRestoreEnded.class, this::checkRestoreEnded);
    transport.addDisconnectListener(this::handleDisconnect);
    readiness.thenRunAsync(this::refreshAndApply, context.getEventLoop());
    context.getEventLoop().scheduleRepeatedly(IDLE_INTERVAL, this::checkIdle);
    context
        .getEventLoop()
        .scheduleRepeatedly(FILE_CHECK_INTERVAL, () -> checkBacklogFiles(backlogIndex));
  }

  /**
   * Starts replicating into {@code store}, and returns without waiting for a coordinator. Fails
   * with 55000 if {@code dataDirectory} belongs to a node with another id. The node registers when
   * {@code readiness} completes.
   */
  public static ReplicationService start(
      int nodeId,
      Location location,
      List<Address> coordinatorAddresses,
      Path dataDirectory,
      Transport transport,
      ReplicaStore store,
      CompletableFuture<?> readiness) {
    ExecutorService diskExecutor =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("replication-", 0).factory());
    ReplicaStorage storage =
        new DiskReplicaStorage(nodeId, dataDirectory.resolve("identity"), store);
    ReplicationContext context =
        new ReplicationContext(
            nodeId, location, transport, storage, diskExecutor, new SplittableRandom());
    CoordinatorAddressFile addressFile =
        new CoordinatorAddressFile(
            dataDirectory.resolve(ADDRESS_FILE_NAME),
            coordinatorAddresses,
            transport.getLocalAddress().port());
    return new ReplicationService(
        context,
        addressFile.loadAddresses(),
        addressFile::writeAddresses,
        readiness,
        new DiskProbe(dataDirectory.resolve("disk-probe"), new Disk(), diskExecutor)::measureDelay,
        diskExecutor::close);
  }

  /**
   * Returns the node's last port after a change of {@code coordinatorAddresses}. The node does not
   * register at the previous addresses, so the coordinators that are still there poll that port.
   */
  public static OptionalInt findPreviousPort(
      Path dataDirectory, List<Address> coordinatorAddresses) {
    return CoordinatorAddressFile.findPreviousPort(
        dataDirectory.resolve(ADDRESS_FILE_NAME), coordinatorAddresses);
  }

  /** Starts replicating in an environment that the caller owns. */
  public static ReplicationService start(
      ReplicationContext context, List<Address> coordinatorAddresses) {
    return new ReplicationService(
        context,
        KnownCoordinators.createFromList(coordinatorAddresses),
        _ -> {},
        CompletableFuture.completedFuture(null),
        () -> Duration.ZERO,
        () -> {});
  }

  /** Returns a detector for one job, which probes this node's disk. */
  public StallDetector createStallDetector() {
    return new StallDetector(diskDelayReader);
  }

  /**
   * Completes, always normally, once the node has applied the batches up to {@code loadVersion}
   * that it has or can fetch at once. It is already complete if there is nothing to wait for;
   * otherwise it completes on the event loop.
   */
  public CompletableFuture<Void> awaitVersion(long loadVersion) {
    if (loadVersion <= processedVersion) {
      return CompletableFuture.completedFuture(null);
    }
    return Futures.composeOn(context.getEventLoop(), () -> awaitServableVersion(loadVersion));
  }

  /**
   * Completes with whether the node has acted on {@code revision} in full: its replicas have {@code
   * loadVersion}, and it stores no released batch, dropped table or replica that has moved away.
   */
  public CompletableFuture<Boolean> checkSettled(long revision, long loadVersion) {
    return Futures.composeOn(
        context.getEventLoop(),
        () -> {
          minRevision = Math.max(minRevision, revision);
          return refreshAndApply()
              .thenApply(
                  _ ->
                      reconciler.getAssignment().revision() >= revision
                          && reconciler.isSettled(loadVersion));
        });
  }

  public CompletableFuture<NodeAssignment> readAssignment() {
    return CompletableFuture.supplyAsync(reconciler::getAssignment, context.getEventLoop());
  }

  /** Returns whether a coordinator has accepted this process, and its disk as the cluster's. */
  public boolean isRegistered() {
    return isRegistered;
  }

  /** Waits for the disk writes in progress. The caller closes the transport first. */
  @Override
  public void close() {
    diskCloser.run();
  }

  /** Does not wait for the sync that ends a pass: the staged deltas are already durable. */
  private CompletableFuture<Void> awaitServableVersion(long loadVersion) {
    // The version may have become servable since the caller's thread tested it.
    if (loadVersion <= processedVersion) {
      return CompletableFuture.completedFuture(null);
    }
    VersionWait wait =
        new VersionWait(loadVersion, limitWait(applyVersion(loadVersion), MAX_VERSION_WAIT).copy());
    versionWaits.add(wait);
    return wait.future().whenComplete((_, _) -> versionWaits.remove(wait));
  }

  private void recordServableVersion(long loadVersion) {
    processedVersion = Math.max(processedVersion, loadVersion);
    for (VersionWait wait : List.copyOf(versionWaits)) {
      if (wait.loadVersion() <= loadVersion) {
        wait.future().complete(null);
      }
    }
  }

  private CompletableFuture<Void> applyVersion(long loadVersion) {
    NodeAssignment assignment = reconciler.getAssignment();
    if (assignment.revision() > 0 && assignment.version().loadVersion() >= loadVersion) {
      return applyAssignment();
    }
    minLoadVersion = Math.max(minLoadVersion, loadVersion);
    return refreshAndApply();
  }

  private CompletableFuture<Acknowledgement> handleVerifyProcess(VerifyProcess request) {
    if (request.processId() == processId) {
      verification.recordVersion(request.version(), reconciler.getAssignment().version());
    }
    return CompletableFuture.completedFuture(new Acknowledgement());
  }

  private CompletableFuture<ListRevocations.Response> handleListRevocations(
      ListRevocations request) {
    return CompletableFuture.completedFuture(
        new ListRevocations.Response(
            request.clusterId() == reconciler.getAssignment().version().clusterId()
                ? revocations.listRevocationsAfter(request.catalogVersion())
                : List.of()));
  }

  private VerificationStatus getVerificationStatus() {
    return verification.updateStatus(reconciler.getAssignment().version());
  }

  private CompletableFuture<FindDeltas.Found> handleFindDeltas(FindDeltas request) {
    checkRecipient(request.nodeId());
    return CompletableFuture.completedFuture(reconciler.findDeltas(request));
  }

  private CompletableFuture<Acknowledgement> checkRestoreEnded(CheckRestoreEnded request) {
    if (reconciler.isRestorePending(request.partitionIndex())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "partition %d is not lost: node %d is restoring it from a backup"
              .formatted(request.partitionIndex(), context.nodeId()),
          "Repeat RESTORE to wait for it.");
    }
    return CompletableFuture.completedFuture(new Acknowledgement());
  }

  private void checkRecipient(int nodeId) {
    if (nodeId != context.nodeId()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this is node %d, not node %d".formatted(context.nodeId(), nodeId));
    }
  }

  private CompletableFuture<NodeReport> handleSyncRequest(SyncRequest request) {
    checkRecipient(request.nodeId());
    return request.clusterId() == reconciler.getAssignment().version().clusterId()
        ? admission
            .admitSender(request)
            .thenRun(() -> storeMemberAddresses(request))
            .thenCompose(_ -> syncAndReport(request))
        : syncAndReport(request);
  }

  private CompletableFuture<NodeReport> syncAndReport(SyncRequest request) {
    wasPolled = true;
    CompletableFuture<Void> synced;
    if (request.revision() == reconciler.getAssignment().revision()
        && !reconciler.hasLostDeltas()) {
      synced = applyAssignment();
    } else {
      // The sender is known to be up and to have the revision. One that lags could not answer.
      int senderIndex = coordinatorAddresses.indexOf(request.coordinator());
      if (senderIndex >= 0 && request.revision() > reconciler.getAssignment().revision()) {
        coordinatorIndex = senderIndex;
      }
      minRevision = request.revision();
      synced = refreshAndApply();
    }
    return limitWait(synced, Duration.ofMillis(request.maxWaitMillis()))
        .thenApply(_ -> reconciler.createReport(getVerificationStatus()));
  }

  /** The next poll repeats a failed write. */
  private void storeMemberAddresses(SyncRequest request) {
    KnownCoordinators coordinators = admission.computeStoredCoordinators(request);
    if (!coordinators.equals(storedCoordinators) && addressWrite.isDone()) {
      addressWrite =
          context
              .disk()
              .runWrite(() -> addressWriter.accept(coordinators))
              .thenRun(() -> storedCoordinators = coordinators);
    }
  }

  private CompletableFuture<Void> refreshAndApply() {
    return refresh.requestRun().thenCompose(_ -> applyAssignment());
  }

  private CompletableFuture<Void> applyAssignment() {
    NodeAssignment assignment = reconciler.getAssignment();
    long loadVersion = assignment.revision() > 0 ? assignment.version().loadVersion() : -1;
    return reconciler
        .requestPass()
        .thenCompose(_ -> limitWait(reconciler.awaitFetchedDeltas(), MAX_FETCH_WAIT))
        .thenRun(() -> processedVersion = Math.max(processedVersion, loadVersion));
  }

  private CompletableFuture<Void> fetchAssignment() {
    Address address = context.transport().getLocalAddress();
    long deltaLossCount = context.storage().getDeltaLossCount();
    AssignmentRequest request =
        new AssignmentRequest(
            new NodeInfo(context.nodeId(), address.host(), address.port(), context.location()),
            processId,
            reconciler.getAssignment().version(),
            minRevision,
            minLoadVersion,
            reconciler.getDurableContentIds(),
            reconciler.getHeldVersion(),
            getVerificationStatus());
    int askedIndex = coordinatorIndex;
    // A registration is a log entry, which is slow while many nodes start.
    int hedgeCount = isRegistered ? coordinatorAddresses.size() - 1 : 0;
    return requestAssignment(request, askedIndex, hedgeCount)
        .thenAccept(reply -> acceptAssignment(askedIndex, request, reply, deltaLossCount))
        .exceptionally(
            failure -> {
              handleFetchFailure(askedIndex, failure);
              return null;
            });
  }

  /**
   * While there is no reply, or if the connection fails, also asks up to {@code hedgeCount} further
   * coordinators in turn. A failed fetch ends the waits of queries for their version.
   */
  private CompletableFuture<AssignmentReply> requestAssignment(
      AssignmentRequest request, int askedIndex, int hedgeCount) {
    Address address = coordinatorAddresses.get(askedIndex);
    CompletableFuture<AssignmentReply> firstReply =
        admission
            .checkRecipient(address)
            .thenCompose(_ -> context.transport().sendRequest(address, request, REQUEST_TIMEOUT))
            .thenApply(assignment -> new AssignmentReply(askedIndex, assignment));
    if (hedgeCount == 0) {
      return firstReply;
    }
    int nextIndex = (askedIndex + 1) % coordinatorAddresses.size();
    CompletableFuture<Void> hedgeStart = new CompletableFuture<>();
    CompletableFuture<AssignmentReply> hedgeReply =
        hedgeStart.thenCompose(_ -> requestAssignment(request, nextIndex, hedgeCount - 1));
    EventLoop.Timer timer =
        context.getEventLoop().scheduleTask(HEDGE_DELAY, () -> hedgeStart.complete(null));
    CompletableFuture<AssignmentReply> reply =
        firstReply.exceptionallyCompose(
            failure -> {
              if (!(failure.getCause() instanceof TransportException)) {
                return firstReply;
              }
              hedgeStart.complete(null);
              return hedgeReply;
            });
    hedgeReply.thenAccept(reply::complete);
    return reply.whenComplete((_, _) -> timer.cancelTimer());
  }

  private void acceptAssignment(
      int askedIndex, AssignmentRequest request, AssignmentReply reply, long deltaLossCount) {
    if (coordinatorIndex == askedIndex) {
      coordinatorIndex = reply.coordinatorIndex();
    }
    retryDelay = MIN_RETRY_DELAY;
    isRegistered = true;
    revocations.addRevocations(reply.assignment().revocations());
    reconciler.offerAssignment(reply.assignment(), deltaLossCount, request.contentIds());
  }

  private void handleFetchFailure(int askedIndex, Throwable failure) {
    if (failure.getCause() instanceof SqlException refusal
        && refusal.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
      LOGGER.error("A coordinator refused this node: {}", refusal.getMessage());
      retryDelay = IDLE_INTERVAL;
    }
    if (coordinatorIndex == askedIndex) {
      coordinatorIndex = (askedIndex + 1) % coordinatorAddresses.size();
    }
    scheduleRetry();
  }

  /** The coordinator may restart from an earlier log, which lacks this node's address. */
  private void handleDisconnect(Address address) {
    if (isRegistered && address.equals(coordinatorAddresses.get(coordinatorIndex))) {
      scheduleRetry();
    }
  }

  private void scheduleRetry() {
    if (isRetryScheduled) {
      return;
    }
    isRetryScheduled = true;
    long delayNanos = context.random().nextLong(retryDelay.toNanos() / 2, retryDelay.toNanos());
    context
        .getEventLoop()
        .scheduleTask(
            Duration.ofNanos(delayNanos),
            () -> {
              isRetryScheduled = false;
              refreshAndApply();
            });
    retryDelay =
        Duration.ofNanos(
            Math.min(AssignmentRequest.MAX_RETRY_DELAY.toNanos(), retryDelay.toNanos() * 3 / 2));
  }

  /** After a failed repair, the node reports a write failure, and so counts as no holder. */
  private void checkBacklogFiles(BacklogIndex backlogIndex) {
    if (fileCheck.isDone() && !reconciler.getAssignment().copies().backlogs().isEmpty()) {
      fileCheck = context.disk().runWrite(backlogIndex::repairFiles);
    }
  }

  private void checkIdle() {
    source.evictExpiredExports();
    if (!wasPolled && !isRetryScheduled) {
      refreshAndApply();
    }
    wasPolled = false;
  }

  private CompletableFuture<Void> limitWait(CompletableFuture<Void> future, Duration maxWait) {
    if (future.isDone()) {
      return future;
    }
    CompletableFuture<Void> limited = future.copy();
    EventLoop.Timer timer =
        context.getEventLoop().scheduleTask(maxWait, () -> limited.complete(null));
    return limited.whenComplete((_, _) -> timer.cancelTimer());
  }
}
