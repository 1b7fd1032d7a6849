package dev.cohash.coordinator.query;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.CoreThrottle;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.StaleBounds;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.Disclosure;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.ResultSpooler;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.coordinator.monitoring.Monitoring;
import dev.cohash.coordinator.monitoring.ProfilePrinter;
import dev.cohash.coordinator.monitoring.QueryLog;
import dev.cohash.coordinator.monitoring.UncommittedQueries;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.dispatch.profile.QueryProfile;
import dev.cohash.dispatch.wave.DeadlineExceededException;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.RoundStatistics;
import dev.cohash.estimation.VersionStatus;
import dev.cohash.execution.ErrorTarget;
import dev.cohash.execution.QueryEnvironment;
import dev.cohash.execution.QueryExecutor;
import dev.cohash.execution.QueryWaves;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.planner.Planner;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.sql.context.QueryEvaluator;
import dev.cohash.storage.spill.SpillSpace;
import dev.cohash.storage.spill.SpillStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Plans and runs the queries of one session, under its settings. */
public final class QueryRunner {
  public interface WriteOverlayFunction {
    /** {@code latestVersion} is the load version that {@code query} reads unless one is pinned. */
    QueryPlan applyWrites(QueryPlan query, Catalog catalog, long latestVersion);

    /**
     * Returns {@code state} with the staged writes that affect {@code tableIds}, which may take
     * long.
     */
    ClusterState applyStagedWrites(Supplier<Set<Integer>> tableIds, ClusterState state);
  }

  /** The plan of an exact query, and what it reads. */
  public record PlannedQuery(QueryPlan plan, StateRead read, long deadlineNanos) {}

  /** A write waits this long for a quorum. */
  private static final Duration MAX_QUORUM_WAIT = Duration.ofSeconds(10);

  /**
   * Under any deadline, a short statement can be prepared, and set_config can raise the deadline.
   */
  private static final Duration MIN_BINDING_TIME = Duration.ofMillis(50);

  private final MetadataService metadata;
  private final QueryDispatcher dispatcher;
  private final RetentionCheck retentionCheck;
  private final Monitoring monitoring;
  private final SessionSettings settings;
  private final Role loginRole;
  private final UncommittedQueries uncommittedQueries;
  private final String user;
  private final ClientMemory.Account memory;
  private final SpillStore spillStore;

  /** Makes a query see the uncommitted writes of the session. */
  private final WriteOverlayFunction writeOverlay;

  /** Adds the uncommitted schema changes of the session. */
  private final UnaryOperator<ClusterState> schemaOverlay;

  /** Returns the role whose privileges apply to the session. */
  private final Function<Catalog, Role> roleResolver;

  private String statementSql = "";
  private long statementReceiptNanos;
  private boolean isInRequest;

  /** Not null while a query runs whose result may be spooled. */
  private volatile @Nullable ResultSpooler spooler;

  /** Not null while EXPLAIN ANALYZE runs its query. */
  private @Nullable QueryProfile analyzedProfile;

  /** Holds the folded constants of the current statement. */
  private volatile MemoryAccount planMemory = MemoryPool.getProcessPool().openAccount();

  private volatile boolean cancelled;
  private volatile @Nullable QueryWaves runningQuery;

  public QueryRunner(
      MetadataService metadata,
      QueryDispatcher dispatcher,
      RetentionCheck retentionCheck,
      Monitoring monitoring,
      SessionSettings settings,
      Role loginRole,
      UncommittedQueries uncommittedQueries,
      ClientMemory.Account memory,
      SpillStore spillStore,
      WriteOverlayFunction writeOverlay,
      UnaryOperator<ClusterState> schemaOverlay,
      Function<Catalog, Role> roleResolver) {
    this.roleResolver = roleResolver;
    this.schemaOverlay = schemaOverlay;
    this.writeOverlay = writeOverlay;
    this.metadata = metadata;
    this.dispatcher = dispatcher;
    this.retentionCheck = retentionCheck;
    this.monitoring = monitoring;
    this.settings = settings;
    this.loginRole = loginRole;
    this.uncommittedQueries = uncommittedQueries;
    this.user = loginRole.name();
    this.memory = memory;
    this.spillStore = spillStore;
  }

  /** Reads the latest state, within the part of the deadline that a query can spare. */
  public StateRead readState(long receiptNanos) {
    long waitNanos = createBudget(receiptNanos).getQuorumEndNanos() - System.nanoTime();
    return metadata.readVisibleState(Duration.ofNanos(Math.max(0, waitNanos)));
  }

  /** Reads the latest state for a statement that the deadline does not limit. */
  public StateRead readStateForWrite() {
    return metadata.readVisibleState(MAX_QUORUM_WAIT);
  }

  /** Answers an analyst's query. The caller closes the result. */
  public Answer runQuery(QueryPlan query, StateRead read, long receiptNanos) {
    TimedRead pinned = openRestrictedRead(query, read, receiptNanos);
    ClusterState state = pinned.read().state();
    Supplier<QueryPlan> planner =
        () -> planQuery(query, read, state, getDeadlineNanos(pinned.startNanos()));
    return executeWithSettings(
        runBindingStep(
                () -> true,
                pinned.startNanos(),
                () -> readsPartitions(query, read.state().catalog()))
            ? dispatcher.getScheduler().admitQuery(user, createBudget(pinned.startNanos()), planner)
            : planner.get(),
        pinned.read(),
        pinned.startNanos());
  }

  private static boolean readsPartitions(QueryPlan query, Catalog catalog) {
    return query.readsUserTable()
        && Plans.containsNestedMatch(
            query.root(),
            node -> node instanceof PlanNode.Scan && QueryExecutor.readsPartitions(node, catalog));
  }

  /** Computes the rows that a write stores, which must be exact. */
  public Answer runExactQuery(QueryPlan query, StateRead read) {
    return executeExactQuery(planExactQuery(query, Set.of(), read));
  }

  /** {@code writtenIds} are the tables in which the nodes will store the rows of {@code query}. */
  public PlannedQuery planExactQuery(QueryPlan query, Set<Integer> writtenIds, StateRead read) {
    TimedRead pinned = openRead(query, writtenIds, read, System.nanoTime());
    long deadlineNanos = pinned.startNanos() + settings.getMaxDeadline().toNanos();
    return new PlannedQuery(
        planQuery(query, read, pinned.read().state(), deadlineNanos), pinned.read(), deadlineNanos);
  }

  public Answer executeExactQuery(PlannedQuery query) {
    return executePlan(query.plan(), query.read(), AnswerMode.EXACT, 100, query.deadlineNanos());
  }

  /** Computes every row of an export, within the maximum deadline. The caller closes the result. */
  public Answer runExport(QueryPlan query, StateRead read, boolean hasLabelColumns) {
    PlannedQuery planned = planExactQuery(query, Set.of(), read);
    AnswerMode mode = hasLabelColumns ? AnswerMode.LABELED_EXACT : AnswerMode.EXACT;
    return runWithSpooler(
        () -> executePlan(planned.plan(), planned.read(), mode, 100, planned.deadlineNanos()));
  }

  public double estimateRowCount(PlannedQuery query) {
    ClusterState state = query.read().state();
    return Planner.estimateRowCount(
        query.plan(), state.catalog(), state.manifest(), this::checkCancellation);
  }

  /** Returns about the rows that {@code query} reads. */
  public long estimateScannedRows(PlannedQuery query) {
    ClusterState state = query.read().state();
    return runPlanningStep(
        this::checkCancellation,
        () ->
            new ScanEstimator(state.catalog(), state.manifest())
                .estimateRowCount(query.plan().root()));
  }

  /** Returns the account for the inputs of the write of {@code query}. The caller closes it. */
  public WriteInputMemory openInputMemory(PlannedQuery query) {
    return new WriteInputMemory(memory, query.deadlineNanos(), this::checkCancellation);
  }

  /**
   * Runs and logs {@code write}, which executes {@code query} on the nodes and reports its row
   * count so far.
   */
  public long runNodeWrite(PlannedQuery query, ToLongFunction<LongConsumer> write) {
    return monitoring
        .getQueryLog()
        .recordWrite(
            loginRole,
            uncommittedQueries,
            statementSql,
            statementReceiptNanos,
            query.read().state(),
            progress ->
                new DisclosureGuard(query.plan()).runQuery(() -> write.applyAsLong(progress)));
  }

  /**
   * Returns the evaluator for the recursive queries of one statement. Their steps must be exact, so
   * a query that has to be answered despite missing partitions cannot have a step that reads any.
   */
  public QueryEvaluator createEvaluator(StateRead read, long receiptNanos, boolean isQuery) {
    long deadlineNanos = getDeadlineNanos(receiptNanos, isQuery);
    return step -> {
      StateRead pinned = openRead(step, Set.of(), read, receiptNanos).read();
      checkPlanning(deadlineNanos);
      QueryPlan plan = planQuery(step, read, pinned.state(), deadlineNanos);
      Catalog catalog = pinned.state().catalog();
      if (isQuery
          && settings.getAnswerMode() == AnswerMode.BEST_EFFORT
          && QueryExecutor.readsPartitions(plan.root(), catalog)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a recursive query of a partitioned table cannot be estimated",
            "SET cohash.answer_mode = exact, or make the table DISTRIBUTED REPLICATED.");
      }
      return new DisclosureGuard(plan)
          .runQuery(
              () ->
                  runWaves(
                      plan,
                      pinned,
                      AnswerMode.EXACT,
                      100,
                      deadlineNanos,
                      new QueryProfile(false),
                      _ -> {}))
          .rows();
    };
  }

  public List<String> explainQuery(
      QueryPlan query, StateRead read, boolean analyze, long statementNanos) {
    TimedRead timedRead = openRestrictedRead(query, read, statementNanos);
    StateRead pinned = timedRead.read();
    long receiptNanos = timedRead.startNanos();
    ClusterState state = pinned.state();
    QueryPlan plan = planQuery(query, read, state, getDeadlineNanos(receiptNanos));
    new DisclosureGuard(plan).checkExplain(state);
    long plannedNanos = System.nanoTime();
    List<String> lines =
        new ArrayList<>(
            runBindingStep(
                () -> true,
                receiptNanos,
                () ->
                    QueryExecutor.explainQuery(
                        plan,
                        state.catalog(),
                        state.manifest(),
                        settings.getAnswerMode(),
                        ShuffleCosts.forCluster(state.nodes().size()))));
    if (analyze) {
      long startNanos = System.nanoTime();
      QueryProfile profile = new QueryProfile(new DisclosureGuard(plan).allowsProfile());
      Answer answer = analyzeQuery(plan, pinned, receiptNanos, profile);
      long endNanos = System.nanoTime();
      answer.result().close();
      lines.add("Planning time: " + formatMillis(plannedNanos - receiptNanos));
      answer.rounds().forEach(round -> lines.add(formatRound(round)));
      lines.addAll(
          profile.profilesOperators()
              ? ProfilePrinter.formatProfile(profile, statementReceiptNanos)
              : List.of(
                  "Nodes and operators are not shown, because the role cannot read some keys."));
      lines.add("Execution time: " + formatMillis(endNanos - startNanos));
      if (answer.label() != null) {
        lines.add(
            "Result: %d rows, %s"
                .formatted(answer.result().getRowCount(), answer.label().formatNotice()));
      }
    }
    return lines;
  }

  private Answer analyzeQuery(
      QueryPlan plan, StateRead read, long receiptNanos, QueryProfile profile) {
    analyzedProfile = profile;
    try {
      return executeWithSettings(plan, read, receiptNanos);
    } finally {
      analyzedProfile = null;
    }
  }

  /**
   * Precedes each step of a statement: parsing, describing and executing. A cancellation that
   * arrives between requests has no effect, and one within a request stops its next statement.
   */
  public void beginStatement(String sql, long receiptNanos) {
    statementSql = QueryLog.truncateText(sql);
    statementReceiptNanos = receiptNanos;
    resetPlanMemory();
    beginRequest();
  }

  private void beginRequest() {
    if (!isInRequest) {
      isInRequest = true;
      cancelled = false;
    }
  }

  public void endRequest() {
    isInRequest = false;
    resetPlanMemory();
  }

  private void resetPlanMemory() {
    planMemory.close();
    planMemory = MemoryPool.getProcessPool().openAccount(user, this::handleRevocation);
  }

  /** Planning stops at its next checkpoint. A session that waits for its client holds no plan. */
  private void handleRevocation() {
    QueryWaves query = runningQuery;
    if (query == null) {
      planMemory.close();
    } else {
      query.cancelQuery();
    }
  }

  /**
   * Runs {@code step}, which parses or binds a statement, until a cancellation or the deadline.
   *
   * @param isQuery whether {@code cohash.deadline} applies, and not only its maximum
   */
  public <T> T runBindingStep(BooleanSupplier isQuery, long receiptNanos, Supplier<T> step) {
    return runPlanningStep(
        () -> {
          checkCancellation();
          if (System.nanoTime() - receiptNanos > MIN_BINDING_TIME.toNanos()
              && System.nanoTime() - getDeadlineNanos(receiptNanos) > 0) {
            checkPlanning(getDeadlineNanos(receiptNanos, isQuery.getAsBoolean()));
          }
        },
        step);
  }

  public boolean isCancelled() {
    return cancelled;
  }

  public void cancelQuery() {
    cancelled = true;
    QueryWaves query = runningQuery;
    if (query != null) {
      query.cancelQuery();
    }
  }

  /**
   * {@code startNanos} is the start of the deadline, which excludes applying the transaction's own
   * writes.
   */
  private record TimedRead(StateRead read, long startNanos) {}

  private TimedRead openRead(
      QueryPlan query, Set<Integer> writtenIds, StateRead read, long receiptNanos) {
    StateRead pinned = pinVersion(read);
    long pinnedNanos = System.nanoTime();
    ClusterState state =
        writeOverlay.applyStagedWrites(
            () ->
                Sets.union(
                    writtenIds,
                    runPlanningStep(
                        this::checkCancellation, () -> ScannedTables.listTableIds(query.root()))),
            pinned.state());
    return new TimedRead(
        new StateRead(state, pinned.linearizable(), pinned.incompletePartitionCount()),
        receiptNanos + System.nanoTime() - pinnedNanos);
  }

  private TimedRead openRestrictedRead(QueryPlan query, StateRead read, long receiptNanos) {
    TimedRead timedRead = openRead(query, Set.of(), read, receiptNanos);
    StateRead pinned = timedRead.read();
    return new TimedRead(
        new StateRead(
            hideStatistics(query, hideStaleBounds(pinned.state())),
            pinned.linearizable(),
            pinned.incompletePartitionCount()),
        timedRead.startNanos());
  }

  private ClusterState hideStatistics(QueryPlan query, ClusterState state) {
    return query.disclosure() == Disclosure.VISIBLE_ROWS
        ? runPlanningStep(
            this::checkCancellation, () -> new DisclosureGuard(query).hideStatistics(state))
        : state;
  }

  /** Bounds and plans must not show values that were removed before the role got its access. */
  private ClusterState hideStaleBounds(ClusterState state) {
    List<StaleBounds> restrictions = Lists.newArrayList(state.manifest().resolveStaleBounds());
    Manifest latest = metadata.getLastKnownState().manifest();
    if (latest.loadVersion() > state.getLoadVersion()) {
      // A grant is recorded only in the latest version, even while that is withheld.
      restrictions.add(latest.resolveStaleBounds());
    }
    if (restrictions.stream().allMatch(StaleBounds.NONE::equals)) {
      return state;
    }
    Role role = roleResolver.apply(state.catalog());
    if (role.isSuperuser()) {
      return state;
    }
    Manifest manifest = state.manifest();
    for (StaleBounds bounds : restrictions) {
      manifest = bounds.hideBounds(manifest, List.of(role.id(), loginRole.id()));
    }
    return state.replaceManifest(manifest);
  }

  private StateRead pinVersion(StateRead read) {
    OptionalLong version = settings.getPinnedLoadVersion();
    if (!read.linearizable() && version.orElse(0) > read.state().getLoadVersion()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "this coordinator has no quorum, and its last known load version is %d, not %d"
              .formatted(read.state().getLoadVersion(), version.getAsLong()),
          "Retry, or connect to another coordinator.");
    }
    // The statement's privileges were checked in the catalog of the version that was read.
    if (version.orElse(0) > read.state().getLoadVersion()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "load version %d is not available; the latest is %d"
              .formatted(version.getAsLong(), read.state().getLoadVersion()),
          "Use RESET cohash.load_version to read the latest version.");
    }
    return version.isEmpty()
        ? read
        : new StateRead(
            schemaOverlay.apply(metadata.getStateAtVersion(version.getAsLong())),
            read.linearizable(),
            // An acceptance does not complete the versions before it.
            Math.max(
                read.incompletePartitionCount(),
                metadata.countIncompletePartitions(version.getAsLong())));
  }

  private long getDeadlineNanos(long receiptNanos) {
    return createBudget(receiptNanos).getAbortNanos();
  }

  private long getDeadlineNanos(long receiptNanos, boolean isQuery) {
    return isQuery
        ? getDeadlineNanos(receiptNanos)
        : receiptNanos + settings.getMaxDeadline().toNanos();
  }

  private QueryBudget createBudget(long receiptNanos) {
    return new QueryBudget(receiptNanos, receiptNanos + settings.getDeadline().toNanos());
  }

  /** {@code state} is that of {@code latest}, or of the pinned load version. */
  private QueryPlan planQuery(
      QueryPlan query, StateRead latest, ClusterState state, long deadlineNanos) {
    settings
        .getPinnedLoadVersion()
        .ifPresent(
            version ->
                new PinnedTableCheck(
                        state.catalog(),
                        version,
                        metadata.listReplacedNames(version),
                        settings.expandSearchPath(user))
                    .checkPlan(query.root()));
    new DisclosureGuard(query)
        .checkVersion(state.getLoadVersion(), latest.state().getLoadVersion());
    QueryPlan permitted =
        state.getLoadVersion() < latest.state().getLoadVersion()
            ? createAccessCheck(state.catalog(), state.getLoadVersion()).checkQuery(query)
            : query;
    Runnable check = () -> checkPlanning(deadlineNanos);
    QueryPlan overlaid =
        runPlanningStep(
            check,
            () ->
                writeOverlay.applyWrites(query, state.catalog(), latest.state().getLoadVersion()));
    return runPlanningStep(
        check,
        () ->
            Planner.planQuery(
                    overlaid, selectReliableCatalog(state, permitted), state.manifest(), check)
                .withDisclosure(new DisclosureGuard(permitted).resolveDisclosure(state, overlaid)));
  }

  private PinnedAccessCheck createAccessCheck(Catalog catalog, long loadVersion) {
    return new PinnedAccessCheck(
        catalog,
        metadata.getLastCatalog(loadVersion),
        loadVersion,
        roleResolver.apply(catalog),
        loginRole);
  }

  private <T> T runPlanningStep(Runnable check, Supplier<T> step) {
    return QueryComputation.runComputation(
        planMemory,
        () -> Checkpoints.runWithCheck(new CoreThrottle.Owner(user, false), check, step));
  }

  /**
   * After a discard, a row may reference one that another partition has lost or deleted. And a
   * foreign key must not lead an estimate to a table that the role cannot read.
   */
  private Catalog selectReliableCatalog(ClusterState state, QueryPlan query) {
    return metadata.getLosses().isEmpty()
            && query.disclosure() != Disclosure.NO_KEYS
            && query.disclosure() != Disclosure.VISIBLE_ROWS
        ? state.catalog()
        : state.catalog().retainParentKeys();
  }

  private void checkCancellation() {
    planMemory.checkRevocation();
    if (cancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  private void checkPlanning(long deadlineNanos) {
    checkCancellation();
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the query could not be planned within the deadline of "
              + settings.getValue(Setting.DEADLINE),
          "Increase cohash.deadline, join fewer tables, or end a recursive query in fewer steps.");
    }
  }

  private Answer executeWithSettings(QueryPlan plan, StateRead read, long receiptNanos) {
    return runWithSpooler(() -> executeSamples(plan, read, receiptNanos));
  }

  /** Runs {@code execution}, whose result may be spooled. The caller closes the result. */
  public Answer runWithSpooler(Supplier<Answer> execution) {
    SpillSpace space = spillStore.openSpace(user);
    spooler =
        new FileSpooler(
            space,
            () -> {
              beginRequest();
              checkCancellation();
            });
    boolean isSpooled = false;
    try {
      Answer answer = execution.get();
      isSpooled = answer.result().isSpooled();
      return answer;
    } finally {
      spooler = null;
      if (!isSpooled) {
        space.close(); // An execution that missed the deadline may still be writing.
      }
    }
  }

  private Answer executeSamples(QueryPlan plan, StateRead read, long receiptNanos) {
    AnswerMode mode = settings.getAnswerMode();
    long deadlineNanos = getDeadlineNanos(receiptNanos);
    ErrorTarget.SampleRunner runner =
        (percent, sampleDeadlineNanos) ->
            executePlan(plan, read, mode, percent, sampleDeadlineNanos);
    OptionalDouble maxError = settings.getMaxError();
    return maxError.isEmpty()
        ? runner.runSample(settings.getSamplePercent(), deadlineNanos)
        : new ErrorTarget(
                maxError.getAsDouble(),
                settings.getSamplePercent(),
                read.state().catalog().partitionCount(),
                dispatcher::getTimeNanos)
            .runQuery(plan, mode, deadlineNanos, runner);
  }

  private Answer executePlan(
      QueryPlan plan, StateRead read, AnswerMode mode, double samplePercent, long deadlineNanos) {
    QueryProfile profile = analyzedProfile == null ? new QueryProfile(false) : analyzedProfile;
    Function<Consumer<String>, Answer> execution =
        listener -> runWaves(plan, read, mode, samplePercent, deadlineNanos, profile, listener);
    return plan.readsUserTable()
        ? monitoring
            .getQueryLog()
            .recordQuery(
                loginRole,
                uncommittedQueries,
                statementSql,
                statementReceiptNanos,
                samplePercent,
                new DisclosureGuard(plan).allowsProfile() ? profile : null,
                listener ->
                    memory.runQuery(
                        () -> estimateResultBytes(plan, read.state(), samplePercent, deadlineNanos),
                        deadlineNanos,
                        this::checkCancellation,
                        () -> new DisclosureGuard(plan).runQuery(() -> execution.apply(listener))))
        : execution.apply(_ -> {});
  }

  private long estimateResultBytes(
      QueryPlan plan, ClusterState state, double samplePercent, long deadlineNanos) {
    double rowCount =
        Planner.estimateRowCount(
            plan, state.catalog(), state.manifest(), () -> checkPlanning(deadlineNanos));
    return (long) (rowCount * samplePercent / 100 * plan.root().getOutputs().size() * Long.BYTES);
  }

  private Answer runWaves(
      QueryPlan plan,
      StateRead read,
      AnswerMode mode,
      double samplePercent,
      long deadlineNanos,
      QueryProfile profile,
      Consumer<String> timelineListener) {
    ClusterState state = read.state();
    Catalog catalog = selectReliableCatalog(state, plan);
    VersionStatus versionStatus =
        new VersionStatus(
            read.linearizable(),
            read.incompletePartitionCount(),
            read.linearizable() ? "" : metadata.createQuorumHint());
    int sessionMaxMissingGroups = settings.getMaxMissingGroups();
    // If so, cohash.max_error chose this size, not the user.
    boolean allowsExtraPartitions = samplePercent < settings.getSamplePercent();
    QueryWaves.ExecutorFactory executorFactory =
        (rounds, maxMissingGroups) -> {
          if (allowsExtraPartitions) {
            rounds.allowExtraPartitions();
          }
          return new QueryExecutor(
              plan,
              new QueryEnvironment(
                  catalog,
                  state.manifest(),
                  rounds,
                  deadlineNanos,
                  mode,
                  Math.min(maxMissingGroups, sessionMaxMissingGroups),
                  versionStatus,
                  rounds.getExecutionContext(),
                  spooler));
        };
    Demand demand =
        new Demand(
            user,
            samplePercent / 100,
            !QueryExecutor.allowsApproximation(plan, mode),
            new QueryBudget(dispatcher.getTimeNanos(), deadlineNanos),
            profile);
    long scannedRowCount =
        demand.requiresExact() && plan.readsUserTable()
            ? runPlanningStep(
                this::checkCancellation,
                () -> new ScanEstimator(catalog, state.manifest()).estimateRowCount(plan.root()))
            : Long.MAX_VALUE;
    try (QueryWaves waves =
        new QueryWaves(
            dispatcher,
            state,
            demand,
            QueryExecutor.readsPartitions(plan.root(), catalog),
            scannedRowCount,
            executorFactory)) {
      runningQuery = waves;
      checkCancellation();
      try {
        return waves.awaitAnswer();
      } finally {
        timelineListener.accept(
            "planned in %d ms; %s"
                .formatted(
                    TimeUnit.NANOSECONDS.toMillis(
                        demand.budget().startNanos() - statementReceiptNanos),
                    waves.formatTimeline()));
      }
    } catch (DeadlineExceededException e) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the result could not be completed within the deadline of %s; %s"
              .formatted(settings.getValue(Setting.DEADLINE), e.getWaveStates()),
          "Increase cohash.deadline.",
          e);
    } catch (SqlException e) {
      planMemory.checkRevocation();
      if (e.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
          && settings.getPinnedLoadVersion().isPresent()) {
        retentionCheck.checkRetained(
            metadata.getStateAtVersion(state.getLoadVersion()),
            metadata.getLastKnownState().manifest(),
            deadlineNanos);
      }
      if (e.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
          && mode == AnswerMode.EXACT
          && samplePercent < 100) {
        throw new SqlException(
            e.getSqlState(),
            e.getMessage(),
            "An exact answer needs cohash.sample_percent = 100.",
            e);
      }
      throw e;
    } finally {
      runningQuery = null;
    }
  }

  private static String formatRound(RoundStatistics round) {
    return "Round %d: time=%s %s partitions=%d executions=%d hedges=%d missing=%s"
        .formatted(
            round.roundNumber(),
            formatMillis(round.elapsedTime().toNanos()),
            round.rangeCount() == 0 ? "rows=" + round.rowCount() : "ranges=" + round.rangeCount(),
            round.includedPartitionCount(),
            round.executionCount(),
            round.hedgeCount(),
            round.missingPartitionCounts().toString().toLowerCase(Locale.ROOT));
  }

  private static String formatMillis(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", nanos / 1e6);
  }
}
