package dev.cohash.coordinator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.coordinator.role.RoleManager;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.state.CatalogOverlay;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.sql.Binder;
import dev.cohash.sql.SqlParser;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.ParsedStatement;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Commits one catalog change while another is open, for all pairs. The open one must fail, or leave
 * the whole catalog as if it had run after the other. A new part of the catalog, or a new kind of
 * change, needs a statement here.
 */
final class CatalogPairTest {
  private static final String SETUP =
      """
      CREATE ROLE maria; CREATE ROLE clerk; CREATE ROLE unused; CREATE ROLE team; GRANT team TO clerk;
      CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA empty; CREATE SCHEMA marker;
      ALTER SCHEMA a SET (max_rows = 9); GRANT USAGE, CREATE ON SCHEMA a, b TO maria;
      CREATE TABLE a.t (id int PRIMARY KEY, x int, y int DEFAULT 1, z int NOT NULL, CONSTRAINT positive CHECK (x > 0));
      CREATE TABLE a.u (id int PRIMARY KEY, x int); CREATE TABLE b.t (id int PRIMARY KEY, w int);
      CREATE VIEW a.v AS SELECT id FROM a.u; ALTER TABLE b.t OWNER TO maria;
      CREATE FUNCTION b.f() RETURNS int LANGUAGE sql RETURN 1;
      CREATE FUNCTION b.g() RETURNS int LANGUAGE sql RETURN 1;
      GRANT SELECT ON a.t TO clerk; COMMENT ON TABLE a.t IS 'old'
      """;

  private static final List<String> TRANSACTIONS =
      """
      CREATE TABLE a.n (id int)
      CREATE TABLE a.n (LIKE a.t)
      CREATE TABLE IF NOT EXISTS a.n (other text)
      CREATE TABLE empty.n (id int)
      CREATE TABLE a.child (id int REFERENCES a.t) DISTRIBUTED BY (id)
      CREATE TABLE a.child (id int) COLOCATE WITH a.t (id)
      DROP TABLE a.t
      DROP TABLE a.t CASCADE
      DROP TABLE a.u CASCADE
      DROP TABLE a.t; CREATE TABLE a.t (id int PRIMARY KEY, other text, x int)
      ALTER TABLE a.t RENAME TO n
      ALTER TABLE a.t SET SCHEMA empty
      ALTER TABLE a.t RENAME TO swapped; ALTER TABLE a.u RENAME TO t; ALTER TABLE a.swapped RENAME TO u
      ALTER TABLE a.t ADD COLUMN added int
      ALTER TABLE a.t ADD COLUMN IF NOT EXISTS added text
      ALTER TABLE a.t DROP COLUMN x
      ALTER TABLE a.t RENAME COLUMN x TO added
      ALTER TABLE a.t RENAME COLUMN id TO key
      ALTER TABLE a.t ALTER y SET DEFAULT 1
      ALTER TABLE a.t ALTER y SET DEFAULT 2
      ALTER TABLE a.t ALTER x SET NOT NULL
      ALTER TABLE a.t ALTER z DROP NOT NULL
      ALTER TABLE a.t ADD CHECK (y > 0)
      ALTER TABLE a.t DROP CONSTRAINT positive
      ALTER TABLE a.t ALTER y TYPE bigint
      ALTER TABLE a.t ALTER id TYPE bigint
      ALTER TABLE a.t OWNER TO maria
      ALTER TABLE b.t OWNER TO maria
      CREATE VIEW b.n AS SELECT * FROM a.t
      CREATE VIEW b.n AS SELECT b.f() AS id FROM a.v
      CREATE OR REPLACE VIEW a.v AS SELECT id FROM a.u
      CREATE OR REPLACE VIEW a.v AS SELECT id, x FROM a.t
      ALTER VIEW a.v RENAME TO n
      DROP VIEW a.v
      DROP VIEW a.v CASCADE
      CREATE SCHEMA c
      CREATE SCHEMA IF NOT EXISTS c AUTHORIZATION maria
      ALTER SCHEMA a RENAME TO c
      ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA c RENAME TO b
      ALTER SCHEMA a SET (max_rows = 9)
      ALTER SCHEMA a SET (max_rows = 5)
      ALTER SCHEMA a OWNER TO maria
      DROP SCHEMA empty
      DROP SCHEMA a CASCADE
      DROP SCHEMA b CASCADE
      CREATE OR REPLACE FUNCTION b.g() RETURNS int LANGUAGE sql RETURN 1
      CREATE OR REPLACE FUNCTION b.g() RETURNS int LANGUAGE sql RETURN b.f()
      CREATE OR REPLACE FUNCTION b.f() RETURNS int LANGUAGE sql RETURN b.g()
      CREATE FUNCTION a.h() RETURNS int LANGUAGE sql RETURN b.f()
      DROP FUNCTION b.f
      DROP FUNCTION b.f CASCADE
      COMMENT ON TABLE a.t IS 'old'
      COMMENT ON TABLE a.t IS 'new'
      COMMENT ON COLUMN a.t.x IS 'new'
      COMMENT ON SCHEMA a IS 'new'
      GRANT SELECT ON a.t TO clerk
      GRANT SELECT (x) ON a.t TO unused
      GRANT SELECT ON a.v TO maria WITH GRANT OPTION
      GRANT SELECT ON ALL TABLES IN SCHEMA a TO unused
      REVOKE SELECT ON a.t FROM clerk
      REVOKE ALL ON a.t FROM unused
      REVOKE CREATE ON SCHEMA a FROM maria
      ALTER DEFAULT PRIVILEGES IN SCHEMA a GRANT SELECT ON TABLES TO unused
      REASSIGN OWNED BY maria TO clerk
      DROP OWNED BY maria
      DROP OWNED BY unused
      CREATE ROLE added
      DROP ROLE unused
      DROP ROLE unused; CREATE ROLE unused
      ALTER ROLE unused LOGIN
      ALTER ROLE unused NOSUPERUSER
      ALTER ROLE unused SUPERUSER
      ALTER ROLE unused SET cohash.deadline = '5s'
      ALTER ROLE unused RESET ALL
      GRANT team TO unused
      GRANT unused TO team
      REVOKE team FROM clerk
      REVOKE team FROM unused
      """
          .lines()
          .toList();

  /**
   * Only the console makes these changes, each in a log entry of its own that reads nothing else.
   */
  private static final Set<String> CONSOLE_NAMES =
      Set.of("savedQueries", "SaveQuery", "DeleteQuery");

  /** These only read what the other may change, so they can be serialized before it. */
  private static final Pattern READING_TRANSACTION =
      Pattern.compile("LIKE|REFERENCES|COLOCATE|ALL TABLES|OWNED BY unused");

  private static final Function<Class<?>, RecordComponent[]> COMPONENTS =
      CacheBuilder.newBuilder()
              .build(CacheLoader.<Class<?>, RecordComponent[]>from(Class::getRecordComponents))
          ::getUnchecked;

  private static final Manifest MANIFEST =
      new Manifest(0, List.of(PartitionEntry.EMPTY), PartitionEntry.EMPTY);
  private static final Catalog EMPTY = new Catalog(1, List.of(), List.of());

  /** The ids of tables that are not in {@link #SETUP} start here. */
  private static final int MIN_GENERATED_ID = 1000;

  private final AtomicInteger nextTableId = new AtomicInteger(1);
  private final Catalog initial = commitChanges(openTransaction(SETUP, EMPTY), EMPTY);

  @Test
  void overlappingChangesHaveASerialOrder() {
    nextTableId.set(MIN_GENERATED_ID);
    List<String> violations = new ArrayList<>();
    List<TransactionChanges> opened =
        TRANSACTIONS.stream().map(sql -> openTransaction(sql, initial)).toList();
    List<Catalog> results =
        opened.stream().map(changes -> commitChanges(changes, initial)).toList();
    for (int openIndex = 0; openIndex < opened.size(); openIndex++) {
      for (int otherIndex = 0; otherIndex < opened.size(); otherIndex++) {
        if (openIndex == otherIndex) {
          continue;
        }
        String sql = TRANSACTIONS.get(openIndex);
        String otherSql = TRANSACTIONS.get(otherIndex);
        String actual = describeCommit(opened.get(openIndex), results.get(otherIndex));
        if (!actual.isEmpty()
            && !actual.equals(describeRun(sql, results.get(otherIndex)))
            && !(READING_TRANSACTION.matcher(sql).find()
                && actual.equals(describeRun(otherSql, results.get(openIndex))))) {
          violations.add(sql + " || " + otherSql);
        }
      }
    }
    assertThat(violations).isEmpty();
  }

  @Test
  void transactionsCoverEachPartOfTheCatalogAndEachKindOfChange() {
    Set<String> coveredNames = new HashSet<>(CONSOLE_NAMES);
    // These do not reach the log in a transaction, and the partition count is constant.
    coveredNames.addAll(List.of("CreateTable", "Sequence", "partitionCount"));
    for (String sql : TRANSACTIONS) {
      TransactionChanges changes = openTransaction(sql, initial);
      changes
          .catalogChanges()
          .forEach(change -> coveredNames.add(change.getClass().getSimpleName()));
      Catalog result = commitChanges(changes, initial);
      for (RecordComponent part : Catalog.class.getRecordComponents()) {
        if (!Objects.equals(readComponent(result, part), readComponent(initial, part))) {
          coveredNames.add(part.getName());
        }
      }
    }

    assertThat(Catalog.class.getRecordComponents())
        .extracting(RecordComponent::getName)
        .isSubsetOf(coveredNames);
    assertThat(CatalogChange.class.getPermittedSubclasses())
        .extracting(Class::getSimpleName)
        .isSubsetOf(coveredNames);
  }

  /** Returns an empty string if the transaction fails. */
  private String describeRun(String sql, Catalog catalog) {
    try {
      return describeCommit(openTransaction(sql, catalog), catalog);
    } catch (SqlException _) {
      return "";
    }
  }

  /**
   * Returns the whole catalog without its generated ids, or an empty string if the commit fails.
   */
  private static String describeCommit(TransactionChanges changes, Catalog catalog) {
    try {
      Catalog result = commitChanges(changes, catalog);
      return describeValue(result, result.createRoleGraph());
    } catch (SqlException _) {
      return "";
    }
  }

  /** Unlike {@code toString}, omits no component of a record. Only columns have an order. */
  private static String describeValue(@Nullable Object value, RoleGraph roles) {
    return switch (value) {
      case Record record ->
          Arrays.stream(COMPONENTS.apply(record.getClass()))
              .map(part -> describeValue(readComponent(record, part), roles))
              .toList()
              .toString();
      case List<?> list -> {
        Stream<String> items = list.stream().map(item -> describeValue(item, roles));
        yield (list.stream().allMatch(Column.class::isInstance) ? items : items.sorted())
            .toList()
            .toString();
      }
      case Number id when Math.abs(id.longValue()) >= MIN_GENERATED_ID ->
          roles.findRole(id.longValue()).map(Role::name).orElse("id");
      case null, default -> String.valueOf(value);
    };
  }

  private static @Nullable Object readComponent(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(component.toString(), e);
    }
  }

  private static Catalog commitChanges(TransactionChanges changes, Catalog catalog) {
    Catalog result =
        CatalogOverlay.EMPTY.appendChanges(changes.catalogChanges()).applyChanges(catalog);
    if (!changes.writtenTables().stream()
        .allMatch(written -> result.tables().stream().anyMatch(written::matchesTable))) {
      throw new SqlException(SqlState.SERIALIZATION_FAILURE, "a written table was altered");
    }
    return result;
  }

  private TransactionChanges openTransaction(String sql, Catalog committed) {
    SchemaChanges changes = new SchemaChanges(nextTableId::getAndIncrement, _ -> {}, _ -> 0);
    for (ParsedStatement parsed : SqlParser.parseStatements(sql)) {
      Catalog catalog = changes.getOverlay().applyChanges(committed);
      BindContext context =
          new BindContext(
              catalog, ZoneOffset.UTC, Instant.EPOCH, Role.BOOTSTRAP.name(), Map.of(), List.of());
      switch (Binder.bindStatement(parsed, context)) {
        case Statement.ChangeCatalog statement -> addChange(changes, statement.change(), committed);
        case Statement.AddConstraint statement ->
            addChange(changes, statement.change().change(), committed);
        case Statement.ChangeRoles statement ->
            addChange(
                changes,
                RoleManager.resolveRole(Role.BOOTSTRAP, catalog)
                    .createChange(statement.statement()),
                committed);
        case Statement.RewriteTable statement -> {
          addChange(changes, statement.copy(), committed);
          var copy =
              (CatalogChange.CreateReservedTable) changes.getOverlay().getChanges().getLast();
          addChange(
              changes,
              new CatalogChange.ReplaceTable(statement.table().name(), copy.table().id()),
              committed);
        }
        case Statement.NoOperation _ -> {}
        default -> throw new AssertionError("unsupported statement " + parsed.sql());
      }
    }
    return changes.createCommit(true, false);
  }

  private static void addChange(SchemaChanges changes, CatalogChange change, Catalog committed) {
    List<String> _ =
        changes.addChange(
            change,
            changes
                .getOverlay()
                .applyChanges(
                    new ClusterState(committed, MANIFEST, Placement.UNASSIGNED, Map.of())),
            null);
  }
}
