package dev.cohash.metadata;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.metadata.backup.MaintenanceContext;
import dev.cohash.metadata.backup.PurgeRunner;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.PriorityClaim;
import dev.cohash.metadata.commit.StatementRecord;
import dev.cohash.metadata.commit.TableHistory;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.raft.CoordinatorChanger;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.metadata.raft.RatisConsensus;
import dev.cohash.metadata.repair.CommitSubmitter;
import dev.cohash.metadata.repair.LossAssessor;
import dev.cohash.metadata.repair.MembershipCommands;
import dev.cohash.metadata.repair.NodeSynchronizer;
import dev.cohash.metadata.repair.NodeSynchronizer.HealthPoll;
import dev.cohash.metadata.repair.OpenBatches;
import dev.cohash.metadata.repair.ReadConfirmer;
import dev.cohash.metadata.repair.RepairController;
import dev.cohash.metadata.repair.ReplicaInventory;
import dev.cohash.metadata.repair.VersionPublisher;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.replication.DescribeReplica;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One coordinator's access to the replicated metadata. Methods are thread-safe and may block, so
 * they are not called on the transport's event loop. Failures are {@code SqlException}s.
 *
 * <p>A load calls {@link #beginBatch}, stages its deltas under the returned id, calls {@link
 * #commitBatch}, and calls {@link #abortBatch} if it does not commit.
 */
public final class MetadataService implements AutoCloseable {
  /** Long enough for several elections. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration FIRST_START_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration HEALTH_READ_TIMEOUT = Duration.ofSeconds(1);

  private final RandomGenerator random = new SecureRandom();
  private final MetadataStore store = new MetadataStore();
  private final Transport transport;
  private final List<Address> coordinatorAddresses;
  private final int coordinatorIndex;
  private final EventLoop eventLoop;
  private final RatisConsensus consensus;
  private final NodeSynchronizer synchronizer;
  private final OpenBatches openBatches;
  private final VersionPublisher publisher;
  private final VersionLeaseSender leaseSender;
  private final QuorumMonitor quorumMonitor;
  private final RevocationReader revocationReader;
  private final MembershipCommands membershipCommands;
  private volatile boolean isClosed;

  private MetadataService(MetadataConfig config, Transport transport) {
    this.transport = transport;
    coordinatorIndex = config.coordinatorIndex();
    eventLoop = transport.getEventLoop();
    consensus = new RatisConsensus(config, transport, store);
    coordinatorAddresses = consensus.getAddresses();
    synchronizer = new NodeSynchronizer(consensus, transport);
    revocationReader =
        new RevocationReader(
            transport, store::getState, state -> synchronizer.resolveNodes(state).values());
    // A log with a rollback marker is verified too: a reader must learn of the marker.
    consensus.setVerification(
        () -> synchronizer.isLogTrusted() || store.getState().rollback() != null);
    confirmLogWithCoordinators();
    publisher = new VersionPublisher(consensus, synchronizer, eventLoop);
    leaseSender = new VersionLeaseSender(transport, this::getLastKnownState);
    quorumMonitor =
        new QuorumMonitor(
            eventLoop,
            new QuorumMonitor.TimeFile(
                config.dataDirectory().resolve("last-quorum"),
                InstantSource.system(),
                Thread::startVirtualThread),
            timeout -> revocationReader.pollIfLate(consensus.readLatestState(timeout), timeout));
    membershipCommands =
        new MembershipCommands(
            consensus, this::confirmState, this::pollInventory, synchronizer::getUnconfirmedTime);
    openBatches = new OpenBatches(consensus, transport, () -> listCoordinators().values());
    new RepairController(consensus, synchronizer, transport, config.repairGracePeriod()).start();
    transport.registerBlockingHandler(
        PurgeRunner.TakeSnapshot.class,
        request -> {
          checkWritable();
          store.forgetManifestsBefore(request.loadVersion());
          takeSnapshot();
          return new Acknowledgement();
        });
    createCluster(
        new Command.CreateCluster(
            random.nextLong(1, Long.MAX_VALUE),
            config.partitionCount(),
            config.initialNodeCount(),
            config.replicationFactor()));
  }

  /** Starts the service and returns without waiting for a quorum or for the nodes. */
  public static MetadataService start(MetadataConfig config, Transport transport) {
    return new MetadataService(config, transport);
  }

  /** Returns the time since a majority of the coordinators last confirmed the local state. */
  public Duration getUnconfirmedTime() {
    return quorumMonitor.getUnconfirmedTime();
  }

  /**
   * Returns the latest state, or the last known one if no quorum confirms it within {@code
   * timeout}. Fails with 57P03 until partitions are placed.
   */
  public StateRead readState(Duration timeout) {
    boolean isLinearizable = confirmState(timeout);
    MetadataState state = store.getState();
    state.checkPlaced();
    return createRead(state, state.catalog(), state.manifest(), isLinearizable);
  }

  /**
   * Like {@link #readState}, at the load version that queries read: it omits the batches that the
   * replicas are still applying, none of which is acknowledged.
   */
  public StateRead readVisibleState(Duration timeout) {
    long startNanos = eventLoop.getTimeNanos();
    boolean isLinearizable = confirmState(timeout);
    MetadataState state = store.getState();
    state.checkPlaced();
    Manifest manifest =
        state.visibleVersion() == null
            ? state.manifest()
            : store.findManifest(state.getVisibleVersion()).orElse(null);
    Catalog catalog = manifest == null ? state.catalog() : state.getCatalog(manifest.loadVersion());
    if (manifest == null) {
      // No coordinator may serve an earlier version after this one has served the latest.
      manifest = state.manifest();
      Duration remaining = timeout.minusNanos(eventLoop.getTimeNanos() - startNanos);
      isLinearizable =
          isLinearizable
              && Futures.awaitResult(
                  consensus
                      .submitCommand(new Command.PublishVersion(state.getLoadVersion()), remaining)
                      .handle((_, failure) -> failure == null));
    }
    return createRead(state, catalog, manifest, isLinearizable);
  }

  /** Returns once queries see {@code loadVersion}, which has committed. Else fails with 08007. */
  public void publishVersion(long loadVersion) {
    Futures.awaitCommit(publisher.publishVersion(loadVersion));
  }

  /** See {@link RatisConsensus#isRunning}. */
  public boolean isConsensusRunning() {
    return consensus.isRunning();
  }

  public ReadConfirmer getReadConfirmer() {
    return new ReadConfirmer(store, publisher);
  }

  /** Completes once queries see the last known load version. Fails if no quorum confirms that. */
  public CompletableFuture<Void> awaitLastKnownVersion() {
    MetadataState state = store.getState();
    return state.visibleVersion() == null
        ? CompletableFuture.completedFuture(null)
        : publisher.awaitVisibility(state.getLoadVersion());
  }

  /** Returns the last known state without blocking. Its placement may be unassigned. */
  public ClusterState getLastKnownState() {
    MetadataState state = store.getState();
    return createClusterState(
        state, revocationReader.restrictCatalog(state, state.catalog()), state.manifest());
  }

  /**
   * Returns the state with the manifest of {@code loadVersion} and the current catalog and
   * placement. Call {@link #readState} first. Fails with 22023 if the version is not retained.
   */
  public ClusterState getStateAtVersion(long loadVersion) {
    MetadataState state = store.getState();
    return createClusterState(state, state.getCatalog(loadVersion), store.getManifest(loadVersion));
  }

  /**
   * Returns how many partitions were incomplete at a version that {@link #getStateAtVersion} has.
   */
  public int countIncompletePartitions(long loadVersion) {
    return store.countIncompletePartitions(loadVersion);
  }

  /** Returns the last catalog while the recent {@code loadVersion} was the latest version. */
  public Catalog getLastCatalog(long loadVersion) {
    return store.getLastCatalog(loadVersion);
  }

  /** Keeps {@code state}, which was just read, readable on the nodes until the result is closed. */
  public VersionLeaseSender.Registration leaseVersion(ClusterState state) {
    return leaseVersion(state.getLoadVersion(), state, System.nanoTime());
  }

  /**
   * The same for {@code loadVersion} and the placement of a state read after {@code startNanos}.
   */
  public VersionLeaseSender.Registration leaseVersion(
      long loadVersion, ClusterState state, long startNanos) {
    return leaseSender.registerStatement(loadVersion, state.placement().version(), startNanos);
  }

  /** Applies {@code change} once, and returns its notices, such as for a skipped IF EXISTS. */
  public List<String> changeCatalog(CatalogChange change) {
    Futures.awaitResult(publisher.awaitCatalogVisibility());
    CommandResult result = submitCommand(new Command.ChangeCatalog(random.nextLong(), change));
    confirmChange();
    return ((CommandResult.Applied) result).notices();
  }

  /** Returns the id for a table that a transaction creates. */
  public int reserveTableId() {
    return ((CommandResult.TableIdReserved) submitCommand(new Command.ReserveTableId())).tableId();
  }

  /**
   * Ends reservations without blocking. The log orders this against a commit whose outcome is
   * unknown, which then either has its tables or fails.
   */
  public void releaseTableIds(List<Integer> tableIds) {
    var _ = consensus.submitCommand(new Command.ReleaseTableIds(tableIds), WRITE_TIMEOUT);
  }

  /** Commits a transaction that has neither rows nor a batch id. */
  public void commitSchemaChanges(TransactionChanges changes) {
    Futures.awaitResult(publisher.awaitCatalogVisibility());
    submitCommand(new Command.CommitSchemaChanges(random.nextLong(), changes));
    confirmChange();
  }

  /** Fails with 55000 or 57P03 unless {@code read} may be the basis of a write. */
  public void checkLinearizable(StateRead read) {
    if (!read.linearizable()) {
      store.getState().checkNoRollback();
      consensus.checkNoRemoteRollback();
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "no quorum of coordinators has confirmed this coordinator's metadata",
          "Nothing was stored. " + createQuorumHint());
    }
  }

  /** Returns the hint of an error that a missing quorum causes. */
  public String createQuorumHint() {
    Set<Integer> absentIds = synchronizer.getAbsentWitnessIds();
    Set<Integer> coordinatorIds = synchronizer.getAwaitedCoordinatorIds();
    if (absentIds.isEmpty() && !coordinatorIds.isEmpty()) {
      return "After a restart, the metadata waits for coordinators %s, which may know of later changes. Start them. To continue without them, run ACCEPT METADATA; see docs/operations.md."
          .formatted(coordinatorIds);
    }
    return absentIds.isEmpty()
        ? "Retry, or connect to another coordinator. If half of the nodes have lost their disks, see ACCEPT METADATA in docs/operations.md."
        : "After a restart, the metadata waits for nodes %s, which may know of later changes. Start them with their disks. To continue without them, run ACCEPT METADATA; see docs/operations.md."
            .formatted(absentIds);
  }

  /** Like {@link #findBatch}, without blocking, as of at least every state read so far. */
  public Optional<CommittedBatch> findKnownBatch(String batchId) {
    return store.findBatch(batchId);
  }

  /** Returns the batch that committed under {@code batchId}, as of a linearizable read. */
  public Optional<CommittedBatch> findBatch(String batchId) {
    checkWritable();
    return store.findBatch(batchId);
  }

  /** See {@link MetadataStore#getTableHistory}. Is as of at least every state read so far. */
  public TableHistory getTableHistory(int lineageId, long afterVersion) {
    return store.getTableHistory(lineageId, afterVersion);
  }

  /** Returns the latest load version that is known not to be withheld from queries. */
  public long getVisibleVersion() {
    return store.getState().getVisibleVersion();
  }

  /** See {@link MetadataStore#getFirstHistoryVersion}. */
  public long getFirstHistoryVersion() {
    return store.getFirstHistoryVersion();
  }

  /** See {@link MetadataStore#listDirectoryIds}. */
  public Map<String, Long> listDirectoryIds() {
    return store.listDirectoryIds();
  }

  /** Returns the last known record of a statement as of the batch with {@code loadVersion}. */
  public StatementRecord getStatement(long statementHash, long loadVersion) {
    return store.getStatement(statementHash, loadVersion);
  }

  /**
   * Returns ranges that cover the primary keys of a table at every version read so far, unless the
   * table has been dropped.
   */
  public KeyRanges getWrittenKeys(int tableId) {
    return store.getWrittenKeys(tableId);
  }

  public long getClusterId() {
    return store.getState().getClusterId();
  }

  /**
   * Returns at least what the versions after {@code afterVersion}, up to {@code lastVersion}, wrote
   * to a table.
   */
  public List<TableWrite> listWrites(int tableId, long afterVersion, long lastVersion) {
    return store.listWrites(tableId, afterVersion, lastVersion);
  }

  /** See {@link MetadataStore#retainWrites}. */
  public Runnable retainWrites(int tableId, long afterVersion) {
    return store.retainWrites(tableId, afterVersion);
  }

  /**
   * Returns whether a commit that was checked at {@code loadVersion} conflicts by table, not by
   * key.
   */
  public boolean hasEvictedWritesAfter(long loadVersion) {
    return store.hasEvictedWritesAfter(loadVersion);
  }

  /** Returns the load version of the last batch that truncated a table, or 0. */
  public long getLastTruncationVersion(int tableId) {
    return store.getState().transactions().lastTruncationVersions().getOrDefault(tableId, 0L);
  }

  /**
   * Returns the names whose table, or one of its columns, was replaced since {@code loadVersion}.
   */
  public Set<RelationName> listReplacedNames(long loadVersion) {
    return store.listReplacedNames(loadVersion);
  }

  /** Returns the last known batch ids, the newest first, and as many older ones of directories. */
  public Map<String, CommittedBatch> listRecentBatches(int maxCount) {
    return store.listRecentBatches(maxCount);
  }

  /** Returns a new staging id. Nodes keep what is staged under it until the batch ends. */
  public long beginBatch() {
    checkWritable();
    return Futures.awaitResult(openBatches.beginBatch(random.nextInt(), WRITE_TIMEOUT));
  }

  /** Like {@link #beginBatch}, for a further staging id of an open batch. */
  public long beginStep() {
    checkWritable();
    return Futures.awaitResult(openBatches.beginStep(random.nextInt(), WRITE_TIMEOUT));
  }

  /** Returns the last known revision, for {@link BatchCommit#stagedRevision}. */
  public long getRevision() {
    return store.getState().revision();
  }

  /** Returns the last known nodes that keep what a replica of a partition has missed. */
  public List<Integer> getBacklogHolderIds(int partitionIndex) {
    return store.getState().staging().getBacklogHolderIds(partitionIndex);
  }

  /** Returns the last known failure domains, in time linear in the node count. */
  public FailureDomains computeFailureDomains() {
    return store.getState().membership().computeFailureDomains();
  }

  /** Returns whether, as far as is known, a node has all that it stored after {@code revision}. */
  public boolean isNodeIntactSince(int nodeId, long revision) {
    return store.getState().membership().isIntactSince(nodeId, revision);
  }

  /**
   * Commits a batch whose deltas are staged, retrying across leader changes, and then tells the
   * nodes to apply it. Repeating a call returns the same result.
   *
   * <p>Fails with 08007 if the outcome is still unknown after the retries, with 40001 if the batch
   * was aborted or one of its tables was dropped.
   */
  public CommitResult commitBatch(BatchCommit commit) {
    CommitSubmitter submitter = new CommitSubmitter(publisher, openBatches);
    return Futures.awaitCommit(submitter.commitBatch(commit, WRITE_TIMEOUT));
  }

  /** Records {@code claim}, which lasts until {@link #abortBatch} of its staging id. */
  public void claimPriority(PriorityClaim claim) {
    submitCommand(new Command.ClaimPriority(claim));
  }

  /** Returns the last known claims, oldest first. */
  public List<PriorityClaim> listPriorityClaims() {
    return store.getState().transactions().priorityClaims();
  }

  /** Ends the claim of any coordinator, without blocking. */
  public void endPriorityClaim(PriorityClaim claim) {
    var _ = consensus.submitCommand(new Command.AbortBatch(claim.stagingId()), WRITE_TIMEOUT);
  }

  /** Ends a batch unless it has committed, without blocking. Nodes then delete its deltas. */
  public void abortBatch(long stagingId) {
    openBatches.abortBatch(stagingId);
  }

  /**
   * Starts moving a node's replicas to other nodes. The node may be stopped once {@link
   * #checkHealth} no longer lists it. Returns the notices for the operator.
   */
  public List<String> decommissionNode(int nodeId) {
    // The log need not be trusted, since the nodes that could confirm it may be the destroyed ones.
    Futures.awaitResult(consensus.readLatestState(WRITE_TIMEOUT)).checkPlaced();
    return membershipCommands.decommissionNode(nodeId);
  }

  /** Returns the addresses of the last known members of the Raft group, by id. */
  public Map<Integer, Address> listCoordinators() {
    return Maps.toMap(
        consensus.getMembers().listAllIds().stream()
            .filter(id -> id < coordinatorAddresses.size())
            .toList(),
        coordinatorAddresses::get);
  }

  /** Returns a live view of the addresses of all listed coordinators, members or not. */
  public List<Address> getCoordinatorAddresses() {
    return coordinatorAddresses;
  }

  /** Adds or drops a coordinator. See {@link CoordinatorChanger#setMembership}. */
  public void setCoordinatorMembership(int coordinatorId, boolean isMember) {
    checkWritable();
    new CoordinatorChanger(consensus, coordinatorIndex).setMembership(coordinatorId, isMember);
    // Otherwise the nodes would confirm earlier copies of the previous members, as a second group.
    submitCommand(new Command.RecordCoordinatorChange());
    confirmChange();
  }

  /** Sets the replica count toward which every partition then moves. */
  public void setReplicationFactor(int replicationFactor) {
    submitCommand(new Command.SetReplicationFactor(random.nextLong(), replicationFactor));
    confirmChange();
  }

  /** See {@link MembershipCommands#acceptMetadata}. */
  public List<String> acceptMetadata() {
    Futures.awaitResult(consensus.readLatestState(WRITE_TIMEOUT)).checkPlaced();
    return membershipCommands.acceptMetadata();
  }

  /** Returns the last known losses, by partition index, without that of the replicated tables. */
  public Map<Integer, PartitionLoss> getLosses() {
    return store.getState().getPartitionLosses();
  }

  /**
   * Polls every node, and returns the newest intact content of those of the partitions that have
   * any. A former replica that has it first becomes a serving one. Fails with 55000 if the latest
   * version of one may still be recovered.
   */
  public Map<Integer, DescribeReplica.Description> findSurvivingContent(
      Collection<Integer> partitionIndexes) {
    while (true) {
      checkWritable();
      LossAssessor assessor = new LossAssessor(transport, pollInventory());
      Map<Integer, LossAssessor.Survivor> survivors = new TreeMap<>();
      for (int index : partitionIndexes) {
        Futures.awaitResult(assessor.assessPartition(index))
            .ifPresent(survivor -> survivors.put(index, survivor));
      }
      Optional<Command> reinstatement = assessor.planReinstatement(survivors);
      if (reinstatement.isEmpty()) {
        return new TreeMap<>(Maps.transformValues(survivors, LossAssessor.Survivor::replica));
      }
      submitCommand(reinstatement.get());
    }
  }

  /**
   * Commits a batch whose deltas apply to what survives of lost partitions. Fails like {@link
   * #commitBatch}.
   */
  public CommitResult discardPartitions(
      long stagingId,
      long checkedVersion,
      List<PartitionDelta> deltas,
      long stagedRevision,
      Map<Integer, DescribeReplica.Description> survivors) {
    Command command =
        new Command.DiscardPartitions(
            stagingId,
            checkedVersion,
            deltas,
            stagedRevision,
            new TreeMap<>(Maps.transformValues(survivors, DescribeReplica.Description::entry)),
            new TreeMap<>(
                Maps.transformValues(survivors, DescribeReplica.Description::loadVersion)));
    CommitResult result = ((CommandResult.CommitDecided) submitCommand(command)).result();
    confirmChange();
    return result;
  }

  /** See {@link Command.RecordKeyRepair}. The last known losses include it afterwards. */
  public void recordKeyRepair(long checkedVersion, boolean isComplete) {
    submitCommand(new Command.RecordKeyRepair(checkedVersion, isComplete));
    checkWritable();
  }

  /**
   * Accepts the losses of the partitions that were discarded up to {@code checkedVersion}. They are
   * complete if {@code areKeysChecked}, which means that the caller has made their keys unique
   * since.
   */
  public void acceptLosses(
      List<Integer> partitionIndexes, long checkedVersion, boolean areKeysChecked) {
    checkWritable();
    submitCommand(new Command.AcceptLosses(partitionIndexes, checkedVersion, areKeysChecked));
  }

  /** Polls every node. The waits for the quorum and for silent nodes, a second each, overlap. */
  @SuppressWarnings("ReferenceEquality") // Every change replaces the immutable state.
  public ClusterHealth checkHealth() {
    MetadataState polledState = store.getState();
    CompletableFuture<HealthPoll> poll =
        Futures.composeOn(eventLoop, synchronizer::requestHealthPoll);
    if (!confirmState(HEALTH_READ_TIMEOUT)) {
      // The check of a node with a later version would wait for the quorum again.
      return Futures.awaitResult(poll.thenCompose(HealthPoll::uncheckedInventory))
          .computeHealth(false);
    }
    ReplicaInventory inventory =
        store.getState() != polledState
            ? pollInventory()
            : Futures.awaitResult(poll.thenCompose(HealthPoll::checkedInventory));
    return inventory.computeHealth(true);
  }

  /** Returns the means for one backup, restore or purge. */
  public MaintenanceContext openMaintenance(BooleanSupplier isCancelled) {
    Supplier<ReplicaInventory> inventorySupplier =
        () -> {
          checkWritable();
          return pollInventory();
        };
    return new MaintenanceContext(
        consensus,
        store,
        openBatches,
        publisher.getWitnessConfirmer(),
        transport,
        () -> listCoordinators().values(),
        inventorySupplier,
        isCancelled);
  }

  /** Takes a snapshot now, and purges the log that it covers. */
  public void takeSnapshot() {
    consensus.takeSnapshot();
  }

  /** Stops the service. The caller closes the transport afterwards. */
  @Override
  public void close() {
    isClosed = true;
    consensus.close();
  }

  /** Runs at every start, and has no effect if the cluster exists. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void createCluster(Command.CreateCluster command) {
    consensus
        .submitCommand(command, WRITE_TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !isClosed) {
                createCluster(command);
              }
            });
  }

  /** Returns once a change that is no batch may be acknowledged; else fails with 08007. */
  private void confirmChange() {
    Futures.awaitCommit(publisher.getWitnessConfirmer().confirmLatestVersion());
  }

  private StateRead createRead(
      MetadataState state, Catalog catalog, Manifest manifest, boolean isLinearizable) {
    return new StateRead(
        createClusterState(
            state,
            isLinearizable ? catalog : revocationReader.restrictCatalog(state, catalog),
            manifest),
        isLinearizable,
        state.countIncompletePartitions());
  }

  private ClusterState createClusterState(MetadataState state, Catalog catalog, Manifest manifest) {
    return new ClusterState(catalog, manifest, state.placement(), synchronizer.resolveNodes(state));
  }

  private ReplicaInventory pollInventory() {
    return Futures.awaitResult(Futures.composeOn(eventLoop, synchronizer::requestInventory));
  }

  /** Returns whether the local state now includes everything that was acknowledged. */
  private boolean confirmState(Duration timeout) {
    return Futures.awaitResult(
            revocationReader
                .pollIfLate(readVerifiedState(timeout), timeout)
                .handle((_, failure) -> failure == null))
        && synchronizer.isLogTrusted();
  }

  /** Fails before anything is written, with 57P03 or 55000, if no write could succeed. */
  private void checkWritable() {
    if (!synchronizer.isLogTrusted()) {
      checkQuorum();
    }
    try {
      Futures.awaitResult(readVerifiedState(WRITE_TIMEOUT)).checkNoRollback();
    } catch (SqlException exception) {
      throw exception.getSqlState() == SqlState.CANNOT_CONNECT_NOW
              && !(synchronizer.getAbsentWitnessIds().isEmpty()
                  && synchronizer.getAwaitedCoordinatorIds().isEmpty())
          ? new SqlException(
              exception.getSqlState(), exception.getMessage(), createQuorumHint(), exception)
          : exception;
    }
    if (!synchronizer.isLogTrusted()) {
      store.getState().checkNoRollback();
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW, "a data node has seen metadata that this coordinator lacks");
    }
  }

  private void checkQuorum() {
    MetadataState state = Futures.awaitResult(consensus.readLatestState(WRITE_TIMEOUT));
    state.checkPlaced();
    state.checkNoRollback();
  }

  /** Also waits for the end of the cluster's first start. */
  private CompletableFuture<MetadataState> readVerifiedState(Duration timeout) {
    long deadlineNanos = eventLoop.getTimeNanos() + timeout.toNanos();
    return consensus
        .readVerifiedState(timeout)
        .thenCompose(
            state -> {
              synchronizer.confirmLog();
              return awaitFirstStart(state, deadlineNanos);
            });
  }

  private CompletableFuture<MetadataState> awaitFirstStart(
      MetadataState state, long deadlineNanos) {
    if (!state.isFirstStart() || state.rollback() != null) {
      return CompletableFuture.completedFuture(state);
    }
    if (eventLoop.getTimeNanos() - deadlineNanos >= 0) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the cluster is starting: too few nodes have stored its version");
    }
    return Futures.createDelay(eventLoop, FIRST_START_POLL_INTERVAL)
        .thenCompose(_ -> awaitFirstStart(store.getState(), deadlineNanos));
  }

  /** Lets this coordinator take over the others' verification, while too few nodes are up. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void confirmLogWithCoordinators() {
    readVerifiedState(WRITE_TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !isClosed) {
                confirmLogWithCoordinators();
              }
            });
  }

  private CommandResult submitCommand(Command command) {
    checkWritable();
    return Futures.awaitCommit(consensus.submitCommand(command, WRITE_TIMEOUT));
  }
}
