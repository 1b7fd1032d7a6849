package dev.cohash.coordinator.session;

import com.google.common.base.Suppliers;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.ResultChangedException;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.QueryThreads;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.monitoring.UncommittedQueries;
import dev.cohash.coordinator.monitoring.Viewer;
import dev.cohash.coordinator.query.QueryRunner;
import dev.cohash.coordinator.role.RoleLookup;
import dev.cohash.coordinator.role.RoleManager;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.coordinator.transaction.ResendGuard;
import dev.cohash.coordinator.transaction.StatementRecorder;
import dev.cohash.coordinator.transaction.StatementScope;
import dev.cohash.coordinator.transaction.TemporaryTables;
import dev.cohash.coordinator.transaction.Transaction;
import dev.cohash.load.digest.StatementText;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.StatementRecord;
import dev.cohash.pgwire.Client;
import dev.cohash.pgwire.ClientSession;
import dev.cohash.pgwire.ClientStatement;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.sql.Binder;
import dev.cohash.sql.SqlParser;
import dev.cohash.sql.StatementDescription;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.DependenceListener;
import dev.cohash.sql.context.QueryEvaluator;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedStatement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One client's session. A statement is bound anew at each execution, against the latest state. */
public final class Session implements ClientSession {
  private static final String BINDING_ERROR_CLASS = "42";

  private final SessionServices services;
  private final String user;
  private final Role loginRole;
  private final TemporaryTables temporaryTables;
  private final SessionSettings settings;
  private final QueryRunner queryRunner;
  private final Transaction transaction;
  private final StatementExecutor executor;
  private final SessionActivity activity;
  private final UncommittedQueries writeListener;
  private final long cancelKey;

  /** The state read for the statement that is being described and executed, and when. */
  private @Nullable StateRead currentRead;

  private long currentReceiptNanos;

  /** The binding for a portal's description, which its execution in the same request reuses. */
  private @Nullable Binding portalBinding;

  public Session(SessionServices services, Map<String, String> startupParameters, Client client) {
    this.services = services;
    writeListener = services.monitoring().getQueryLog().trackWrites(client.writeListener());
    user = startupParameters.getOrDefault("user", "");
    String database = startupParameters.getOrDefault("database", BindContext.DATABASE_NAME);
    if (!database.equals(BindContext.DATABASE_NAME)) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist".formatted(database),
          "The only database is " + BindContext.DATABASE_NAME + ".");
    }
    Authorizer authorizer = new Authorizer(services.metadata().getLastKnownState().catalog());
    loginRole = RoleLookup.authorizeLogin(authorizer, user);
    settings =
        new SessionSettings(
            new RoleManager(loginRole, loginRole, authorizer.getRoles()).selectDefaults(),
            startupParameters,
            client.hasLabelField());
    temporaryTables = new TemporaryTables(client.memory());
    Consumer<Notice> filteredListener =
        notice -> {
          if (notice.layout() != null) {
            client.labelListener().accept(notice);
          }
          if (settings.isSeverityEnabled(notice.severity())) {
            client.noticeListener().accept(notice);
          }
        };
    queryRunner =
        new QueryRunner(
            services.metadata(),
            services.dispatcher(),
            services.retentionCheck(),
            services.monitoring(),
            settings,
            loginRole,
            writeListener,
            client.memory(),
            services.spillStore(),
            new OwnWrites(),
            this::applySchemaChanges,
            current -> resolveCurrentRole(current).role());
    transaction =
        new Transaction(
            services.metadata(),
            services.loader(),
            services.monitoring(),
            loginRole,
            settings,
            temporaryTables,
            client.memory(),
            queryRunner::isCancelled,
            filteredListener,
            writeListener);
    executor =
        new StatementExecutor(
            services,
            settings,
            transaction,
            queryRunner,
            new TemporaryTableWriter(temporaryTables, settings, queryRunner, filteredListener),
            client.memory(),
            filteredListener);
    activity = new SessionActivity(loginRole, client, queryRunner::cancelQuery);
    cancelKey =
        services
            .sessions()
            .addSession(new Viewer(user, loginRole.isSuperuser(), loginRole.id()), activity);
  }

  @Override
  public List<ClientStatement> parseStatements(
      String sql, List<@Nullable DataType> parameterTypes, long receiptNanos) {
    queryRunner.beginStatement("", receiptNanos);
    Supplier<Boolean> isQuery = Suppliers.memoize(() -> SqlParser.startsWithQuery(sql));
    List<ParsedStatement> statements =
        queryRunner.runBindingStep(
            isQuery::get, receiptNanos, () -> SqlParser.parseStatements(sql));
    return statements.stream()
        .<ClientStatement>map(
            parsed ->
                switch (parsed.command()) {
                  case Command.Prepare prepare ->
                      new PrepareCommand(
                          prepare,
                          new SessionStatement(
                              prepare.statement(), Binder.resolveDeclaredTypes(prepare), false));
                  case Command.Execute execute ->
                      new ExecuteCommand(execute, transaction, _ -> Optional.empty());
                  default -> new SessionStatement(parsed, parameterTypes, statements.size() > 1);
                })
        .toList();
  }

  @Override
  public void commitImplicitTransaction() {
    try {
      transaction.commitImplicitly();
    } catch (RuntimeException e) {
      writeListener.recordFailure(e, true);
      throw e;
    }
  }

  @Override
  public void abortTransaction() {
    transaction.abortWork();
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return transaction.getStatus();
  }

  @Override
  public Map<String, String> getReportedSettings() {
    return settings.getReportedValues();
  }

  @Override
  public InputSettings getInputSettings() {
    return new InputSettings(settings.getTimeZone(), settings.getDateOrder());
  }

  @Override
  public ZoneId getTimeZone() {
    return settings.getTimeZone();
  }

  @Override
  public void endRequest() {
    queryRunner.endRequest();
  }

  @Override
  public void recordIdle() {
    currentRead = null;
    portalBinding = null;
    activity.recordIdle(transaction.getStatus(), settings.getValue(Setting.APPLICATION_NAME));
  }

  @Override
  public long getCancelKey() {
    return cancelKey;
  }

  @Override
  public void cancelStatement() {
    queryRunner.cancelQuery();
  }

  @Override
  public void close() {
    services.sessions().removeSession(cancelKey);
    queryRunner.endRequest();
    transaction.releaseResources(false);
    temporaryTables.close();
  }

  private final class OwnWrites implements QueryRunner.WriteOverlayFunction {
    @Override
    public QueryPlan applyWrites(QueryPlan query, Catalog catalog, long latestVersion) {
      return transaction.applyWrites(query, catalog, latestVersion);
    }

    @Override
    public ClusterState applyStagedWrites(Supplier<Set<Integer>> tableIds, ClusterState state) {
      return transaction.applyStagedWrites(tableIds, state);
    }
  }

  private ClusterState applySchemaChanges(ClusterState committed) {
    return transaction.applySchemaChanges(committed);
  }

  private StatementScope createScope(StateRead committedRead) {
    Catalog catalog = transaction.applySchemaChanges(committedRead.state()).catalog();
    Role role = resolveCurrentRole(catalog).role();
    return new StatementScope(catalog, role, user, settings.expandSearchPath(user));
  }

  /** {@code catalog} has the transaction's own changes. */
  private RoleManager resolveCurrentRole(Catalog catalog) {
    RoleManager login = RoleManager.resolveRole(loginRole, catalog);
    return settings.findRoleName().map(login::assumeRole).orElse(login);
  }

  private RoleManager resolveLoginRole(StateRead read) {
    if (!read.linearizable()) {
      RoleLookup.checkConfirmed(loginRole, services.metadata().getUnconfirmedTime());
    }
    return RoleManager.resolveRole(loginRole, read.state().catalog());
  }

  /**
   * Returns the state for {@code parsed}. The steps of one statement share a read, which began
   * after the statement's receipt and so includes every batch acknowledged before it.
   */
  private StateRead readState(ParsedStatement parsed, long receiptNanos) {
    if (parsed.category() == ParsedStatement.Category.SESSION
        || parsed.category() == ParsedStatement.Category.TRANSACTION_END) {
      return new StateRead(services.metadata().getLastKnownState(), false, 0);
    }
    if (currentRead == null || currentReceiptNanos != receiptNanos) {
      currentRead = readLatestState(parsed, receiptNanos);
      currentReceiptNanos = receiptNanos;
    }
    return currentRead;
  }

  private StateRead readLatestState(ParsedStatement parsed, long receiptNanos) {
    return parsed.hasDeadline()
        ? queryRunner.readState(receiptNanos)
        : queryRunner.readStateForWrite();
  }

  private BindContext createBindContext(
      ParsedStatement parsed,
      long receiptNanos,
      Consumer<Requirement> requirementListener,
      @Nullable InputSettings literalSettings,
      List<Requirement> argumentRequirements) {
    List<SystemTable> systemTables = List.of();
    StateRead read = readState(parsed, receiptNanos);
    Catalog catalog = read.state().catalog();
    String currentUser = user;
    if (parsed.category() != ParsedStatement.Category.TRANSACTION_END) {
      transaction.checkNotFailed();
      RoleManager login = resolveLoginRole(read);
      settings.applyRole(login.role().settings(), login.isAnalyst());
      catalog = transaction.applySchemaChanges(read.state()).catalog();
    }
    if (parsed.usesTables()) {
      RoleManager current = resolveCurrentRole(catalog);
      currentUser = current.role().name();
      systemTables = listSystemTables(current, catalog);
    }
    return new BindContext(
        catalog,
        settings.getTimeZone(),
        ResendGuard.isTransactionalWrite(parsed)
            ? transaction.getWriteTime()
            : transaction.getStartTime(),
        transaction.getStartTime(),
        currentUser,
        user,
        SessionRegistry.getProcessId(cancelKey),
        settings.getAllValues(),
        systemTables,
        requirementListener,
        ResendGuard.isTransactionalWrite(parsed)
            ? transaction.getAttempt().getDependenceListener()
            : DependenceListener.NONE,
        literalSettings,
        argumentRequirements);
  }

  private List<SystemTable> listSystemTables(RoleManager current, Catalog catalog) {
    Predicate<Table> canReadKey =
        table ->
            catalog.tables().contains(table)
                && new Authorizer(catalog)
                    .canReadColumns(current.role(), table.name(), table.primaryKey());
    List<SystemTable> tables =
        new ArrayList<>(
            services
                .monitoring()
                .listViews(
                    current.createViewer(),
                    loginRole.id(),
                    current.role(),
                    catalog,
                    settings.getHistorySelection(),
                    canReadKey));
    tables.add(services.sessions().createView(current.createViewer()));
    tables.replaceAll(Session::makeCancelable);
    tables.addAll(temporaryTables.listTables());
    return tables;
  }

  /** A view that waits for other processes must not keep the statement past its deadline. */
  private static SystemTable makeCancelable(SystemTable view) {
    return new SystemTable(
        view.schemaName(),
        view.name(),
        view.columns(),
        () -> QueryFutures.awaitWithCheckpoints(QueryThreads.startTask(view.rows())));
  }

  private record Binding(
      SessionStatement source,
      List<@Nullable Object> parameters,
      long receiptNanos,
      Statement statement) {}

  private final class SessionStatement implements PreparableStatement {
    private final ParsedStatement parsed;
    private final List<@Nullable DataType> declaredTypes;
    private final boolean inStatementList;
    private final Supplier<Long> statementHash;
    private @Nullable List<DataType> parameterTypes;

    /** What the last binding required of the current role. */
    private List<Requirement> requirements = List.of();

    /** What the arguments of the EXECUTE that is running required of the current role. */
    private List<Requirement> argumentRequirements = List.of();

    /** Whether {@code parameterTypes} were chosen for a resend, and not from the tables. */
    private boolean hasResendTypes;

    /** The column types that the client was told, by which it decodes the rows. */
    private @Nullable List<ResultColumn> describedColumns;

    /** Null unless the statement was prepared. */
    private @Nullable InputSettings literalSettings;

    SessionStatement(
        ParsedStatement parsed, List<@Nullable DataType> declaredTypes, boolean inStatementList) {
      this.parsed = parsed;
      this.declaredTypes = declaredTypes;
      this.inStatementList = inStatementList;
      statementHash =
          Suppliers.memoize(() -> StatementRecorder.hashStatement(parsed.sql(), declaredTypes));
    }

    @Override
    public Optional<String> findFetchedCursorName() {
      return parsed.command() instanceof Command.Utility(Statement.FetchRows fetch)
              && !fetch.discardsRows()
          ? Optional.of(fetch.cursorName())
          : Optional.empty();
    }

    /** As in PostgreSQL, a schema statement is read only when it is executed. */
    @Override
    public void fixLiteralSettings() {
      if (parsed.category() == ParsedStatement.Category.QUERY
          || parsed.command() instanceof Command.Insert
          || parsed.command() instanceof Command.Update
          || parsed.command() instanceof Command.Delete
          || parsed.command() instanceof Command.Merge
          || parsed.command() instanceof Command.CreateTableAs) {
        literalSettings = getInputSettings();
      }
    }

    @Override
    public boolean isRowQuery() {
      return parsed.category() == ParsedStatement.Category.QUERY
          && parsed.command() instanceof Command.Query;
    }

    @Override
    public boolean isWrite() {
      return parsed.category() == ParsedStatement.Category.WRITE;
    }

    @Override
    public void checkTransactionStatus() {
      if (parsed.category() != ParsedStatement.Category.TRANSACTION_END) {
        transaction.checkNotFailed();
      }
    }

    @Override
    public List<DataType> getParameterTypes(long receiptNanos) {
      if (parameterTypes == null) {
        parameterTypes =
            parsed.parameterCount() == 0 && declaredTypes.isEmpty()
                ? List.of()
                : resolveParameterTypes(receiptNanos);
      }
      return parameterTypes;
    }

    @Override
    public StatementResult executeWithArguments(Command.Execute execute, long receiptNanos) {
      List<DataType> types = getParameterTypes(receiptNanos);
      if (types.isEmpty()) {
        return execute(List.of(), receiptNanos);
      }
      List<@Nullable Object> arguments =
          runBinder(receiptNanos, context -> Binder.evaluateArguments(execute, types, context));
      argumentRequirements = List.copyOf(requirements);
      try {
        return execute(arguments, receiptNanos);
      } finally {
        argumentRequirements = List.of();
      }
    }

    /** A resend decodes its parameters as the first attempt did, whatever the tables are now. */
    private List<DataType> resolveParameterTypes(long receiptNanos) {
      // The state includes the first attempt only after a read.
      queryRunner.beginStatement(parsed.sql(), receiptNanos);
      StateRead _ = readState(parsed, receiptNanos);
      List<DataType> firstTypes =
          transaction
              .getAttempt()
              .findFirstExecution(statementHash.get())
              .map(StatementRecord::parameterTypes)
              .orElse(List.of());
      if (!firstTypes.isEmpty()) {
        hasResendTypes = true;
        return firstTypes;
      }
      try {
        return describeStatement(receiptNanos).parameterTypes();
      } catch (SqlException e) {
        if (parsed.category() == ParsedStatement.Category.QUERY) {
          transaction.getAttempt().skipOrFailQuery(parsed, statementHash, e);
        } else if (!ResendGuard.isTransactionalWrite(parsed)
            || !ResendGuard.skipsFailure(transaction, e)) {
          throw e;
        }
        hasResendTypes = true;
        return IntStream.range(0, Math.max(parsed.parameterCount(), declaredTypes.size()))
            .mapToObj(
                index ->
                    Objects.requireNonNullElse(
                        index < declaredTypes.size() ? declaredTypes.get(index) : null,
                        DataType.TEXT))
            .toList();
      }
    }

    /** Outside a resend, a value of an outdated type could be rounded before it is stored. */
    private void checkResendTypes(long receiptNanos) {
      if (hasResendTypes
          && transaction.getAttempt().findFirstExecution(statementHash.get()).isEmpty()) {
        if (!resolveParameterTypes(receiptNanos).equals(parameterTypes)) {
          throw new ResultChangedException();
        }
        hasResendTypes = false;
      }
    }

    private void recordExecution() {
      if (transaction.getAttempt().hasBatchId()) {
        transaction
            .getAttempt()
            .recordExecution(
                statementHash.get(),
                parameterTypes == null || parameterTypes.equals(declaredTypes)
                    ? List.of()
                    : parameterTypes);
      }
    }

    @Override
    public Optional<List<ResultColumn>> describeResult(
        @Nullable List<@Nullable Object> parameters, long receiptNanos) {
      if (!parsed.returnsRows()) {
        return Optional.empty();
      }
      try {
        return describeQuery(parameters, receiptNanos);
      } catch (SqlException e) {
        transaction.getAttempt().skipOrFailQuery(parsed, statementHash, e);
        describedColumns = List.of();
        return Optional.empty();
      }
    }

    private Optional<List<ResultColumn>> describeQuery(
        @Nullable List<@Nullable Object> parameters, long receiptNanos) {
      Statement statement;
      if (parameters == null) {
        statement = describeStatement(receiptNanos).statement();
      } else {
        AtomicBoolean isRecursive = new AtomicBoolean();
        statement =
            bindStatement(
                parameters,
                receiptNanos,
                step -> {
                  isRecursive.set(true);
                  return QueryEvaluator.NO_ROWS.evaluateQuery(step);
                });
        portalBinding =
            isRecursive.get() ? null : new Binding(this, parameters, receiptNanos, statement);
      }
      Optional<List<ResultColumn>> columns = executor.describeResult(statement);
      describedColumns = columns.orElse(null);
      return columns;
    }

    @Override
    public StatementResult execute(List<@Nullable Object> parameters, long receiptNanos) {
      writeListener.beginStatement();
      try {
        return dispatchExecution(parameters, receiptNanos);
      } catch (RuntimeException e) {
        writeListener.recordFailure(
            e, parsed.command() instanceof Command.Utility(Statement.Commit _));
        throw e;
      }
    }

    private StatementResult dispatchExecution(
        List<@Nullable Object> parameters, long receiptNanos) {
      queryRunner.beginStatement(parsed.sql(), receiptNanos);
      activity.recordStatement(
          parsed.mayContainPassword() ? "(a statement about roles)" : parsed.sql());
      StateRead committedRead = readState(parsed, receiptNanos);
      checkResendTypes(receiptNanos);
      recordExecution();
      if (parsed.category() == ParsedStatement.Category.QUERY) {
        try {
          return executeQuery(parameters, receiptNanos, committedRead);
        } catch (SqlException e) {
          transaction.getAttempt().skipOrFailQuery(parsed, statementHash, e);
          return transaction.getAttempt().reportSkippedQuery(e);
        }
      }
      if (!ResendGuard.isTransactionalWrite(parsed)) {
        StatementResult result = executeStatement(parameters, receiptNanos, committedRead);
        if (parsed.category() == ParsedStatement.Category.WRITE) {
          writeListener.recordNontransactionalWrite();
        }
        return result;
      }
      if (literalSettings != null) {
        transaction.getAttempt().addLiteralSettings(literalSettings);
      }
      return new ResendGuard(
              transaction,
              parsed,
              describeParameters(parameters, receiptNanos),
              () -> createScope(committedRead))
          .executeWrite(
              committedRead.state().getLoadVersion(),
              () -> executeWrite(parameters, receiptNanos, committedRead));
    }

    /** Unlike a query, a write cannot start again, since the batch's digest already covers it. */
    private StatementResult executeWrite(
        List<@Nullable Object> parameters, long receiptNanos, StateRead read) {
      try {
        return executeStatement(parameters, receiptNanos, read);
      } catch (SqlException e) {
        if (findStateAfterDrop(e, read).isEmpty()) {
          throw e;
        }
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: a concurrent transaction dropped or replaced a table that the statement reads",
            "Nothing was stored. Repeat the transaction.",
            e);
      }
    }

    /** Returns the latest state, if a drop after {@code read} may have caused {@code error}. */
    private Optional<StateRead> findStateAfterDrop(SqlException error, StateRead read) {
      return error.getSqlState() == SqlState.UNDEFINED_TABLE && read.linearizable()
          ? Optional.of(readLatestState(parsed, System.nanoTime()))
              .filter(latest -> !listTableIds(latest).containsAll(listTableIds(read)))
          : Optional.empty();
    }

    /**
     * Nodes refuse to read a table once it is dropped. A query that meets this starts again at the
     * later version, within its deadline, since another table may have taken the name.
     */
    private StatementResult executeQuery(
        List<@Nullable Object> parameters, long receiptNanos, StateRead firstRead) {
      StateRead read = firstRead;
      while (true) {
        try {
          return executeStatement(parameters, receiptNanos, read);
        } catch (SqlException e) {
          Optional<StateRead> latest = findStateAfterDrop(e, read);
          if (latest.isEmpty()) {
            throw qualifyCatalogError(e, read);
          }
          read = latest.get();
          currentRead = read;
        }
      }
    }

    private StatementResult executeStatement(
        List<@Nullable Object> parameters, long receiptNanos, StateRead committedRead) {
      ClusterState state = committedRead.state();
      long loadVersion = settings.getPinnedLoadVersion().orElse(state.getLoadVersion());
      // A purge waits for the deletion of moved replicas, which its own lease would prevent.
      try (var _ =
          parsed.isPurge()
              ? null
              : services.metadata().leaseVersion(loadVersion, state, receiptNanos)) {
        return bindAndExecute(parameters, receiptNanos, committedRead);
      }
    }

    private StatementResult bindAndExecute(
        List<@Nullable Object> parameters, long receiptNanos, StateRead committedRead) {
      if (parsed.usesTables()) {
        transaction.fixAccessMode();
      }
      StateRead read = applyOwnChanges(committedRead);
      Binding binding = portalBinding;
      portalBinding = null;
      Statement statement =
          binding != null
                  && binding.source() == this
                  && binding.receiptNanos() == receiptNanos
                  && binding.parameters().equals(parameters)
              ? binding.statement()
              : bindStatement(
                  parameters,
                  receiptNanos,
                  queryRunner.createEvaluator(
                      read, receiptNanos, parsed.category() == ParsedStatement.Category.QUERY));
      currentRead = null;
      if (describedColumns != null
          && !matchesDescription(
              executor.describeResult(statement).orElse(List.of()), describedColumns)) {
        throw new ResultChangedException();
      }
      if (parsed.category() == ParsedStatement.Category.WRITE) {
        transaction.recordWrite();
      }
      return executeBound(statement, parameters, receiptNanos, committedRead, read);
    }

    private StateRead applyOwnChanges(StateRead committedRead) {
      return parsed.usesTables()
          ? new StateRead(
              transaction.applySchemaChanges(committedRead.state()),
              committedRead.linearizable(),
              committedRead.incompletePartitionCount())
          : committedRead;
    }

    /**
     * {@code read} is {@code committedRead} with the schema changes that {@code statement} was
     * bound against.
     */
    private StatementResult executeBound(
        Statement statement,
        List<@Nullable Object> parameters,
        long receiptNanos,
        StateRead committedRead,
        StateRead read) {
      StatementResult result =
          executor.executeStatement(
              statement,
              new StatementExecutor.Execution(
                  () ->
                      ResendGuard.formatStatement(
                          parsed, describeParameters(parameters, receiptNanos)),
                  read,
                  () -> resolveRole(read, receiptNanos),
                  requirements,
                  receiptNanos,
                  inStatementList,
                  parsed.command() instanceof Command.AlterTable));
      if (statement instanceof Statement.Steps steps) {
        for (Function<BindContext, Statement> binder : steps.next()) {
          currentRead = committedRead;
          Statement step = runBinder(receiptNanos, binder);
          currentRead = null;
          StatementResult _ =
              executeBound(
                  step, parameters, receiptNanos, committedRead, applyOwnChanges(committedRead));
        }
      }
      return result;
    }

    /** SET ROLE is not bound against the latest state, but must know an acknowledged GRANT. */
    private RoleManager resolveRole(StateRead read, long receiptNanos) {
      if (parsed.usesTables()) {
        return resolveCurrentRole(read.state().catalog());
      }
      StateRead latest = queryRunner.readState(receiptNanos);
      Catalog catalog = transaction.applySchemaChanges(latest.state()).catalog();
      try {
        return resolveCurrentRole(catalog);
      } catch (SqlException e) {
        throw latest.linearizable() ? e : RoleLookup.createUnconfirmedError(e.getMessage());
      }
    }

    /** Returns {@code parameters} as the digests cover them. */
    private List<@Nullable Object> describeParameters(
        List<@Nullable Object> parameters, long receiptNanos) {
      List<@Nullable Object> described = new ArrayList<>();
      for (Object value : parameters) {
        DataType type = getParameterTypes(receiptNanos).get(described.size());
        boolean isDeclared =
            described.size() < declaredTypes.size() && declaredTypes.get(described.size()) != null;
        described.add(
            value == null ? null : StatementText.describeParameter(value, type, isDeclared));
      }
      return described;
    }

    private Statement bindStatement(
        List<@Nullable Object> parameters, long receiptNanos, QueryEvaluator evaluator) {
      List<Literal> literals =
          IntStream.range(0, parameters.size())
              .mapToObj(
                  index ->
                      new Literal(
                          getParameterTypes(receiptNanos).get(index), parameters.get(index)))
              .toList();
      return runBinder(
          receiptNanos, context -> Binder.bindStatement(parsed, context, literals, evaluator));
    }

    private StatementDescription describeStatement(long receiptNanos) {
      return runBinder(
          receiptNanos, context -> Binder.describeStatement(parsed, context, declaredTypes));
    }

    private <T> T runBinder(long receiptNanos, Function<BindContext, T> binder) {
      queryRunner.beginStatement(parsed.sql(), receiptNanos);
      requirements = new ArrayList<>();
      StateRead read = readState(parsed, receiptNanos);
      try {
        BindContext context =
            createBindContext(
                parsed, receiptNanos, requirements::add, literalSettings, argumentRequirements);
        return queryRunner.runBindingStep(
            parsed::hasDeadline, receiptNanos, () -> binder.apply(context));
      } catch (SqlException e) {
        throw qualifyCatalogError(e, read);
      }
    }

    /**
     * A catalog that no quorum has confirmed may lack any acknowledged object, type or privilege.
     */
    private SqlException qualifyCatalogError(SqlException error, StateRead read) {
      SqlState sqlState = error.getSqlState();
      boolean dependsOnCatalog =
          sqlState == SqlState.INVALID_SCHEMA_NAME
              || (sqlState.getCode().startsWith(BINDING_ERROR_CLASS)
                  && sqlState != SqlState.SYNTAX_ERROR);
      return dependsOnCatalog && parsed.usesTables() && !read.linearizable()
          ? RoleLookup.createUnconfirmedError(error.getMessage())
          : error;
    }

    @Override
    public <T> T decodeParameters(long receiptNanos, Supplier<T> decoder) {
      queryRunner.beginStatement(parsed.sql(), receiptNanos);
      return queryRunner.runBindingStep(parsed::hasDeadline, receiptNanos, decoder);
    }
  }

  private static boolean matchesDescription(
      List<ResultColumn> columns, List<ResultColumn> described) {
    return columns.size() == described.size()
        && IntStream.range(0, columns.size())
            .allMatch(index -> columns.get(index).matchesDescription(described.get(index)));
  }

  private static Set<Integer> listTableIds(StateRead read) {
    return read.state().catalog().tables().stream().map(Table::id).collect(Collectors.toSet());
  }
}
