package dev.cohash.bench.verify;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Consumer;

/** One statement of a batch: its SQL text, and its effect on the model. */
sealed interface Mutation {
  String formatSql();

  /** Reads what the statement reads from {@code snapshot}, and returns its effect at the commit. */
  Consumer<Model> computeEffect(Model snapshot);

  /**
   * Returns whether the effect depends on the version that the statement reads. The client pins
   * that version, since it could not otherwise learn it.
   */
  default boolean dependsOnSnapshot() {
    return this instanceof DeleteRows || this instanceof CountAccounts;
  }

  enum ConflictAction {
    ERROR,
    NOTHING,
    UPDATE
  }

  /** COPY, with {@link #formatData} as its input. */
  record CopyRows(ModelTable table, ConflictAction onConflict, List<Row> rows) implements Mutation {
    @Override
    public String formatSql() {
      return "COPY %s (%s) FROM STDIN (FORMAT csv, ON_CONFLICT %s)"
          .formatted(table.getName(), String.join(", ", table.getColumnNames()), onConflict);
    }

    String formatData() {
      return rows.stream().map(row -> row.formatCsv() + "\n").collect(joining());
    }

    @Override
    public Consumer<Model> computeEffect(Model snapshot) {
      return this::applyTo;
    }

    private void applyTo(Model model) {
      for (Row row : rows) {
        if (onConflict == ConflictAction.ERROR) {
          model.insertRow(table, row);
        } else if (onConflict == ConflictAction.UPDATE
            || model.findRow(table, table.getKey(row)) == null) {
          model.putRow(table, row);
        }
      }
    }
  }

  /** Inserts a row, or adds its last value to the stored row's: a read-modify-write. */
  record IncrementRow(ModelTable table, Row row) implements Mutation {
    @Override
    public String formatSql() {
      List<String> columnNames = table.getColumnNames();
      return "INSERT INTO %1$s VALUES %2$s ON CONFLICT (%3$s) DO UPDATE SET %4$s = %1$s.%4$s + excluded.%4$s"
          .formatted(
              table.getName(),
              row.formatTuple(),
              String.join(", ", columnNames.subList(0, table.getKeyColumnCount())),
              columnNames.getLast());
    }

    @Override
    public Consumer<Model> computeEffect(Model snapshot) {
      return this::applyTo;
    }

    private void applyTo(Model model) {
      Row stored = model.findRow(table, table.getKey(row));
      model.putRow(
          table,
          stored == null ? row : stored.withLastValue(stored.getLastValue() + row.getLastValue()));
    }
  }

  /** Deletes the rows whose first column starts with a prefix and whose last has a remainder. */
  record DeleteRows(ModelTable table, String keyPrefix, int divisor, int remainder)
      implements Mutation {
    @Override
    public String formatSql() {
      List<String> columnNames = table.getColumnNames();
      return "DELETE FROM %s WHERE %s LIKE '%s%%' AND %s %% %d = %d"
          .formatted(
              table.getName(),
              columnNames.getFirst(),
              keyPrefix,
              columnNames.getLast(),
              divisor,
              remainder);
    }

    @Override
    public Consumer<Model> computeEffect(Model snapshot) {
      List<Row> rows =
          snapshot.getRows(table).stream()
              .filter(
                  row ->
                      row.getText(0).startsWith(keyPrefix)
                          && row.getLastValue() % divisor == remainder)
              .toList();
      return model -> model.deleteRows(table, rows);
    }
  }

  /**
   * Stores the number of a tenant's accounts as an event: a write that depends on another table.
   */
  record CountAccounts(long batchIndex, String tenant) implements Mutation {
    @Override
    public String formatSql() {
      return "INSERT INTO @events SELECT %d, count(*) FROM @accounts WHERE tenant = '%s'"
          .formatted(batchIndex, tenant);
    }

    @Override
    public Consumer<Model> computeEffect(Model snapshot) {
      long accountCount =
          snapshot.getRows(ModelTable.ACCOUNTS).stream()
              .filter(row -> row.getText(0).equals(tenant))
              .count();
      return model -> model.insertRow(ModelTable.EVENTS, Row.createRow(batchIndex, accountCount));
    }
  }
}
