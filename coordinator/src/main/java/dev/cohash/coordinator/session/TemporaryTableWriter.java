package dev.cohash.coordinator.session;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.metadata.StateRead;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.pgwire.StatementResult.Command;
import dev.cohash.sql.Statement;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Executes the statements that change temporary tables. Every role may run them. */
record TemporaryTableWriter(
    TemporaryTables tables,
    SessionSettings settings,
    QueryRunner queryRunner,
    Consumer<Notice> noticeListener) {

  StatementResult createTable(Statement.CreateTemporaryTable create, StateRead read) {
    String name = create.table().name();
    if (tables.containsTable(name)) {
      skipOrFail(
          create.ifNotExists(),
          SqlState.DUPLICATE_TABLE,
          "relation \"%s\" already exists".formatted(name));
      return new Command("CREATE TABLE");
    }
    tables.createTable(create.table());
    if (create.source() == null) {
      return new Command("CREATE TABLE");
    }
    Batch rows = queryRunner.runExactQuery(create.source(), read).rows();
    tables.appendRows(name, rows);
    return new Command("SELECT " + rows.rowCount());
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
    tables.dropTables(drop.names());
    return new Command("DROP TABLE");
  }

  StatementResult insertRows(Statement.Insert insert, StateRead read) {
    Batch rows = queryRunner.runExactQuery(insert.source(), read).rows();
    tables.appendRows(insert.table().name(), insert.defaults().fillRows(rows));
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
              block -> {
                Batch rows =
                    block.parseRows(settings.getTimeZone(), settings.getDateOrder()).rows();
                tables.appendRows(copy.table().name(), copy.defaults().fillRows(rows));
                rowCount.add(rows.rowCount());
              });
          return rowCount.sum();
        };
    return new StatementResult.CopyIn(
        copy.columnIndexes().size(), input -> tables.readInput(input, reader));
  }

  private void skipOrFail(boolean skip, SqlState sqlState, String message) {
    if (!skip) {
      throw new SqlException(sqlState, message);
    }
    noticeListener.accept(Notice.createNotice(message + ", skipping"));
  }
}
