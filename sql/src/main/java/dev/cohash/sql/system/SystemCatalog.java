package dev.cohash.sql.system;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.CheckConstraint;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.DependenceListener;
import dev.cohash.sql.context.SearchPath;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.parser.Tokens;
import dev.cohash.sql.syntax.QualifiedName;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives the objects of a catalog PostgreSQL's names and ids, and serves the system tables. */
public final class SystemCatalog {

  private static final long OWNER_OID = 10;
  private static final long FIRST_ROLE_OID = 2_000_000_000;
  private static final long FIRST_SCHEMA_OID = 1_900_000_000;
  private static final long FIRST_SYSTEM_TABLE_OID = 10_000;
  private static final long FIRST_TABLE_OID = 16_384;
  private static final long FIRST_VIEW_OID = 1_000_000_000;
  private static final long FIRST_CONSTRAINT_OID = 1_500_000_000;

  private final BindContext session;
  private final Supplier<Authorizer> authorizer;
  private final Supplier<List<String>> searchPath = Suppliers.memoize(() -> listSchemas(true));

  /** The views whose text is being bound, the innermost first. */
  private final Deque<View> enclosingViews = new ArrayDeque<>();

  public SystemCatalog(BindContext session) {
    this.session = session;
    authorizer =
        Suppliers.memoize(() -> new Authorizer(session.catalog(), listTemporaryAcls(session)));
  }

  private static List<Acl> listTemporaryAcls(BindContext session) {
    List<Acl> acls = new ArrayList<>();
    for (SystemTable table : session.systemTables()) {
      if (table.creator() != null) {
        acls.add(
            Acl.createInitial(
                new Securable.OfRelation(table.getQualifiedName()), table.creator().ownerId()));
      }
    }
    return acls;
  }

  BindContext getSession() {
    return session;
  }

  /** Finds a system table. One that the session supplies overrides the built-in one. */
  public Optional<SystemTable> findTable(RelationName name) {
    Optional<SystemTable> found =
        streamSystemTables().filter(table -> table.getQualifiedName().equals(name)).findFirst();
    if (found.isPresent() && !name.schemaName().equals(Schema.TEMPORARY)) {
      session.recordRoleDependence();
      if (name.localName().equals("pg_settings")) {
        session.dependenceListener().recordSetting(DependenceListener.ANY_SETTING);
      }
    }
    return found;
  }

  /**
   * Returns the schemas of the search path that exist, and that the current role may use.
   *
   * @param includesImplicit whether pg_temp and pg_catalog come first, unless the path has them
   */
  public List<String> listSchemas(boolean includesImplicit) {
    List<String> names =
        SearchPath.parseText(
                session.settings().getOrDefault("search_path", SearchPath.DEFAULT_TEXT))
            .resolveNames(session.catalog(), session.userName());
    return Stream.concat(
            Stream.of(Schema.TEMPORARY, Schema.SYSTEM)
                .filter(name -> includesImplicit && !names.contains(name)),
            names.stream())
        .filter(this::containsSchema)
        .filter(
            name -> getAuthorizer().isSatisfied(getCurrentRole(), Requirement.createUsage(name)))
        .toList();
  }

  public boolean containsSchema(String name) {
    return Schema.isReservedName(name)
        ? streamSystemTables().anyMatch(table -> table.schemaName().equals(name))
        : session.catalog().findSchema(name).isPresent();
  }

  /** Finds the table or view that {@code name} refers to, in its schema or on the search path. */
  public Optional<RelationName> findRelation(QualifiedName name) {
    return (name.schemaName() == null ? searchPath.get() : List.of(name.schemaName()))
        .stream()
            .map(schemaName -> new RelationName(schemaName, name.name()))
            .filter(
                candidate ->
                    Schema.isReservedName(candidate.schemaName())
                        ? findTable(candidate).isPresent()
                        : session.catalog().containsRelation(candidate))
            .findFirst();
  }

  /** Returns the columns of an existing table or view of any schema, dropped ones included. */
  public List<Column> getColumns(RelationName name) {
    return findTable(name)
        .map(SystemTable::columns)
        .orElseGet(() -> session.catalog().getColumns(name));
  }

  /** Returns the relations that the search path finds by their local names. */
  public Set<RelationName> listVisibleNames() {
    return listVisibleNames(searchPath.get());
  }

  /** Like {@link #listVisibleNames()}, for a regclass constant. */
  Set<RelationName> listConstantNames() {
    View view = findEnclosingView().orElse(null);
    return listVisibleNames(
        view == null
            ? searchPath.get()
            : view.searchPath().stream()
                .filter(name -> view.name().isTemporary() || !name.equals(Schema.TEMPORARY))
                .toList());
  }

  /** Runs {@code binding}, which binds the text of {@code view}. */
  public <T> T bindInsideView(View view, Supplier<T> binding) {
    enclosingViews.push(view);
    try {
      return binding.get();
    } finally {
      enclosingViews.pop();
    }
  }

  Optional<View> findEnclosingView() {
    return Optional.ofNullable(enclosingViews.peek());
  }

  /** Returns {@code now()}. A role must not choose the time by which a view selects its rows. */
  public Instant getTransactionTime() {
    return enclosingViews.stream()
            .anyMatch(view -> !view.name().isTemporary() && !view.dependencies().isEmpty())
        ? session.viewTime()
        : session.transactionTime();
  }

  private Set<RelationName> listVisibleNames(List<String> schemaNames) {
    ListMultimap<String, RelationName> namesBySchema =
        Multimaps.index(Lists.transform(getRelations(), Relation::name), RelationName::schemaName);
    Map<String, RelationName> visibleNames = new HashMap<>();
    for (String schemaName : schemaNames) {
      namesBySchema
          .get(schemaName)
          .forEach(name -> visibleNames.putIfAbsent(name.localName(), name));
    }
    return Set.copyOf(visibleNames.values());
  }

  public RoleGraph getRoleGraph() {
    return getAuthorizer().getRoles();
  }

  public Authorizer getAuthorizer() {
    return authorizer.get();
  }

  public Role getCurrentRole() {
    return getRoleGraph().getRole(session.userName());
  }

  /** Returns the roles by object id. */
  public Map<Long, Role> getRoles() {
    Map<Long, Role> roles = new LinkedHashMap<>();
    getRoleGraph()
        .listRoles()
        .forEach(
            role -> roles.put(roles.isEmpty() ? OWNER_OID : FIRST_ROLE_OID + roles.size(), role));
    return roles;
  }

  /** Returns the object id of each role by {@link Role#id}. */
  Map<Long, Long> getRoleOids() {
    return getRoles().entrySet().stream()
        .collect(Collectors.toMap(entry -> entry.getValue().id(), Map.Entry::getKey));
  }

  /** Returns the id of each schema by its name. */
  public Map<String, Long> getSchemaOids() {
    Map<String, Long> oids = new LinkedHashMap<>(Map.of(Schema.SYSTEM, 11L));
    for (Schema schema : session.catalog().schemas()) {
      oids.put(
          schema.name(),
          schema.name().equals(Schema.PUBLIC) ? 2_200L : FIRST_SCHEMA_OID + oids.size());
    }
    streamSystemTables()
        .forEach(table -> oids.putIfAbsent(table.schemaName(), FIRST_SCHEMA_OID + oids.size()));
    return oids;
  }

  public List<Relation> getRelations() {
    List<Relation> relations = new ArrayList<>();
    Set<RelationName> systemNames = new HashSet<>();
    for (SystemTable table : streamSystemTables().toList()) {
      if (systemNames.add(table.getQualifiedName())) {
        long oid = FIRST_SYSTEM_TABLE_OID + relations.size();
        relations.add(
            new Relation(
                oid,
                table.getQualifiedName(),
                table.view() == null ? "r" : "v",
                table.columns(),
                null));
      }
    }
    for (Table table : session.catalog().tables()) {
      relations.add(new Relation(getTableOid(table), table.name(), "r", table.columns(), table));
      if (!table.primaryKey().isEmpty()) {
        List<Column> key = table.primaryKey().stream().map(table.columns()::get).toList();
        relations.add(
            new Relation(
                getIndexOid(table),
                new RelationName(table.name().schemaName(), getKeyName(table)),
                "i",
                key,
                table));
      }
    }
    for (View view : session.catalog().views()) {
      relations.add(new Relation(getViewOid(view), view.name(), "v", view.columns(), null));
    }
    return relations;
  }

  public List<Constraint> getConstraints() {
    List<Constraint> constraints = new ArrayList<>();
    for (Table table : session.catalog().tables()) {
      if (!table.primaryKey().isEmpty()) {
        long oid = FIRST_CONSTRAINT_OID + constraints.size();
        constraints.add(
            new Constraint(oid, getKeyName(table), table, table.primaryKey(), null, null));
      }
      for (ForeignKey key : table.foreignKeys()) {
        constraints.add(
            new Constraint(
                FIRST_CONSTRAINT_OID + constraints.size(),
                key.columnIndexes().stream()
                    .map(index -> table.columns().get(index).name())
                    .collect(joining("_", table.name().localName() + "_", "_fkey")),
                table,
                key.columnIndexes(),
                session.catalog().getTable(key.referencedTableId()),
                null));
      }
      for (CheckConstraint check : table.checks()) {
        constraints.add(
            new Constraint(
                FIRST_CONSTRAINT_OID + constraints.size(),
                check.name(),
                table,
                check.columnIndexes().values().stream().sorted().toList(),
                null,
                check.condition().expressionSql()));
      }
    }
    return constraints;
  }

  /** Returns the OID of each table and view. */
  Map<RelationName, Long> getRelationOids() {
    return getRelations().stream()
        .filter(item -> !item.kind().equals("i"))
        .collect(ImmutableMap.toImmutableMap(Relation::name, Relation::oid));
  }

  public long getViewOid(View view) {
    return FIRST_VIEW_OID + session.catalog().views().indexOf(view);
  }

  public static long getTableOid(Table table) {
    return FIRST_TABLE_OID + 2L * table.getLineageId();
  }

  public static long getIndexOid(Table table) {
    return getTableOid(table) + 1;
  }

  /** Returns the text of {@code pg_get_indexdef} for the primary key of {@code table}. */
  public static String getIndexDefinition(Table table) {
    return "CREATE UNIQUE INDEX %s ON %s USING btree %s"
        .formatted(
            Tokens.quoteName(getKeyName(table)),
            Definitions.quoteName(table.name(), false),
            Definitions.listColumns(table, table.primaryKey()));
  }

  /** Returns the name of the primary key constraint, and of its index. */
  static String getKeyName(Table table) {
    return table.name().localName() + "_pkey";
  }

  private Stream<SystemTable> streamSystemTables() {
    return Stream.concat(
        session.systemTables().stream(),
        TableDefinition.ALL.stream()
            .map(
                definition ->
                    new SystemTable(
                        definition.schemaName(),
                        definition.name(),
                        definition.columns(),
                        () -> computeRows(definition).map(definition::createRow).toList())));
  }

  private Stream<Row> computeRows(TableDefinition definition) {
    return definition.schemaName().equals(Schema.SYSTEM)
        ? new PgCatalogRows(this).streamRows(definition.name())
        : new InformationSchemaRows(this).streamRows(definition.name());
  }
}
