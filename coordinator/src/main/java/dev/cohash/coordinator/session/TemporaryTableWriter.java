package dev.cohash.coordinator.session;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.vector.Batch;
import dev.cohash.coordinator.query.QueryRunner;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.transaction.TemporaryTables;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.pgwire.StatementResult.Command;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.statement.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Executes the statements that change temporary tables. Every role may run them. */
record TemporaryTableWriter(
    TemporaryTables tables,
    SessionSettings settings,
    QueryRunner queryRunner,
    Consumer<Notice> noticeListener) {

  StatementResult createTable(Statement.CreateTemporaryTable create, StateRead read) {
    String name = create.table().name().localName();
    if (tables.containsTable(name)) {
      skipOrFail(
          create.ifNotExists(),
          SqlState.DUPLICATE_TABLE,
          "relation \"%s\" already exists".formatted(name));
      return new Command("CREATE TABLE");
    }
    tables.createTable(create.table(), null, create.creator());
    if (create.source() == null) {
      return new Command("CREATE TABLE");
    }
    Batch rows = queryRunner.runExactQuery(create.source(), read).rows();
    tables.appendRows(name, rows);
    return new Command("SELECT " + rows.rowCount());
  }

  StatementResult createView(Statement.CreateTemporaryView create) {
    View view = create.view().definition();
    if (!create.orReplace() && tables.containsTable(view.name().localName())) {
      throw new SqlException(
          SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(view.name()));
    }
    checkKind(List.of(view.name().localName()), true);
    tables.createTable(
        new Table(
            Statement.TEMPORARY_TABLE_ID,
            view.name(),
            view.columns(),
            List.of(),
            List.of(),
            new Distribution.Replicated()),
        create.view(),
        new CatalogChange.Creator(create.ownerId(), false));
    return new Command("CREATE VIEW");
  }

  StatementResult dropTables(Statement.DropTemporaryTables drop) {
    for (String name : drop.names()) {
      if (!tables.containsTable(name)) {
        skipOrFail(
            drop.ifExists(),
            SqlState.UNDEFINED_TABLE,
            "table \"%s\" does not exist".formatted(name));
      }
    }
    checkKind(drop.names(), drop.views());
    dropWithDependents(drop.names(), drop.cascade());
    return new Command(drop.views() ? "DROP VIEW" : "DROP TABLE");
  }

  private void checkKind(List<String> names, boolean expectsViews) {
    for (SystemTable table : tables.listTables()) {
      if (names.contains(table.name()) && (table.view() != null) != expectsViews) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE,
            "\"%s\" is not a %s".formatted(table.name(), expectsViews ? "view" : "table"));
      }
    }
  }

  private void dropWithDependents(List<String> names, boolean cascade) {
    List<RelationName> qualifiedNames =
        tables.listTables().stream()
            .filter(table -> names.contains(table.name()))
            .map(SystemTable::getQualifiedName)
            .toList();
    tables.dropTables(names);
    List<String> dependents =
        tables.listTables().stream()
            .filter(
                table ->
                    table.view() != null
                        && !Collections.disjoint(
                            table.view().definition().listDependencyNames(), qualifiedNames))
            .map(SystemTable::name)
            .toList();
    if (dependents.isEmpty()) {
      return;
    }
    if (!cascade) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop %s, on which the temporary views %s depend".formatted(names, dependents),
          "Use CASCADE to drop them too.");
    }
    dropWithDependents(dependents, true);
  }

  StatementResult insertRows(Statement.Insert insert, StateRead read) {
    Batch rows = queryRunner.runExactQuery(insert.source(), read).rows();
    tables.appendRows(insert.table().name().localName(), insert.defaults().fillRows(rows));
    return new Command("INSERT 0 " + rows.rowCount());
  }

  StatementResult copyRows(Statement.CopyFrom copy) {
    StatementResult.CopyReader reader =
        input -> {
          LongAdder rowCount = new LongAdder();
          CopyParser.cutInput(
              input,
              copy.table(),
              copy.columnIndexes(),
              copy.options(),
              SessionMemory.UNLIMITED, // readInput charges for the buffers.
              block -> {
                Batch rows =
                    block.parseRows(settings.getTimeZone(), settings.getDateOrder()).rows();
                tables.appendRows(copy.table().name().localName(), copy.defaults().fillRows(rows));
                rowCount.add(rows.rowCount());
              });
          return rowCount.sum();
        };
    return new StatementResult.CopyIn(
        copy.columnIndexes().size(),
        copy.options().isBinary(),
        input -> tables.readInput(input, reader));
  }

  private void skipOrFail(boolean skip, SqlState sqlState, String message) {
    if (!skip) {
      throw new SqlException(sqlState, message);
    }
    noticeListener.accept(Notice.createNotice(message + ", skipping"));
  }
}
