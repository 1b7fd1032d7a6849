package dev.cohash.system.sql;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table definition with seeded rows. Each {@code add} method appends columns and their values.
 */
final class SyntheticTable {
  /** A column with one value in text format for each row. */
  record Column(String name, String sqlType, List<@Nullable String> values) {}

  /** A foreign key, with the index of the parent row that each row was generated for. */
  record Reference(SyntheticTable parent, List<String> columnNames, List<Integer> parentRows) {}

  private static final LocalDate FIRST_DATE = LocalDate.of(2023, 1, 1);

  final String name;
  final int rowCount;
  final List<Column> columns = new ArrayList<>();
  final List<Reference> references = new ArrayList<>();

  /** Columns that hold values of another table's primary key, without a constraint. */
  final List<Reference> joinKeys = new ArrayList<>();

  List<String> primaryKey = List.of();
  private final Random random;
  private String distribution = "DISTRIBUTED REPLICATED";

  SyntheticTable(String name, int rowCount, Random random) {
    this.name = name;
    this.rowCount = rowCount;
    this.random = random;
  }

  boolean isPartitioned() {
    return !distribution.endsWith("REPLICATED");
  }

  Column getColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name().equals(columnName))
        .findAny()
        .orElseThrow();
  }

  /**
   * Adds the last column of the primary key, which counts the rows of each {@code prefix} value.
   */
  SyntheticTable addKey(String columnName, String sqlType, String... prefix) {
    Map<List<String>, Integer> counters = new HashMap<>();
    List<@Nullable String> values = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      int number = counters.merge(getValues(List.of(prefix), rowIndex), 1, Integer::sum);
      values.add(sqlType.contains("int") ? String.valueOf(number) : "k" + number);
    }
    columns.add(new Column(columnName, sqlType, values));
    primaryKey = new ArrayList<>(List.of(prefix));
    primaryKey.add(columnName);
    return this;
  }

  /** Adds a skewed foreign key: some parents have many children and some have none. */
  SyntheticTable addReference(SyntheticTable parent, int nullPercent, String... columnNames) {
    List<Column> keyColumns = new ArrayList<>();
    for (int index = 0; index < columnNames.length; index++) {
      String sqlType = parent.getColumn(parent.primaryKey.get(index)).sqlType();
      keyColumns.add(new Column(columnNames[index], sqlType, new ArrayList<>()));
    }
    List<Integer> parentRows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      double fraction = random.nextDouble();
      parentRows.add((int) (0.9 * parent.rowCount * fraction * fraction));
      List<String> key = parent.getValues(parent.primaryKey, parentRows.getLast());
      if (random.nextInt(100) < nullPercent) {
        key.set(random.nextInt(key.size()), null);
      }
      for (int index = 0; index < key.size(); index++) {
        keyColumns.get(index).values().add(key.get(index));
      }
    }
    columns.addAll(keyColumns);
    references.add(new Reference(parent, List.of(columnNames), parentRows));
    return this;
  }

  /** Adds the foreign key by which this table is co-located with {@code parent}. */
  SyntheticTable addParentKey(SyntheticTable parent, int nullPercent, String... columnNames) {
    distribution =
        "COLOCATE WITH %s (%s) ON DELETE CASCADE"
            .formatted(parent.name, String.join(", ", columnNames));
    return addReference(parent, nullPercent, columnNames);
  }

  SyntheticTable declareJoinKey(SyntheticTable keyTable, String... columnNames) {
    joinKeys.add(new Reference(keyTable, List.of(columnNames), List.of()));
    return this;
  }

  SyntheticTable distributeBy(String... columnNames) {
    distribution = "DISTRIBUTED BY (%s)".formatted(String.join(", ", columnNames));
    return this;
  }

  SyntheticTable addInteger(String columnName, String sqlType, int nullPercent, int min, int max) {
    return addColumn(columnName, sqlType, nullPercent, () -> min + random.nextInt(max - min + 1));
  }

  SyntheticTable addDecimal(String columnName, int nullPercent, int minCents, int maxCents) {
    return addColumn(
        columnName,
        "numeric(10,2)",
        nullPercent,
        () -> BigDecimal.valueOf(minCents + random.nextInt(maxCents - minCents + 1), 2));
  }

  /** Adds multiples of 1/4, whose sums do not depend on the order of addition. */
  SyntheticTable addDouble(String columnName, int nullPercent) {
    return addColumn(columnName, "double precision", nullPercent, () -> random.nextInt(400) / 4.0);
  }

  SyntheticTable addChoice(String columnName, String sqlType, int nullPercent, String... choices) {
    return addColumn(
        columnName, sqlType, nullPercent, () -> choices[random.nextInt(choices.length)]);
  }

  SyntheticTable addDate(String columnName, int nullPercent) {
    return addColumn(
        columnName, "date", nullPercent, () -> FIRST_DATE.plusDays(random.nextInt(730)));
  }

  SyntheticTable addTimestamp(String columnName, int nullPercent) {
    return addColumn(
        columnName,
        "timestamp",
        nullPercent,
        () ->
            "%s %02d:%02d:00"
                .formatted(
                    FIRST_DATE.plusDays(random.nextInt(730)),
                    random.nextInt(24),
                    random.nextInt(60)));
  }

  boolean hasSplitThreshold() {
    return distribution.contains("split_threshold");
  }

  /** Makes a root table split each key that has {@code rowCount} rows in one child table. */
  void setSplitThreshold(int rowCount) {
    if (distribution.startsWith("DISTRIBUTED BY")) {
      distribution += " WITH (split_threshold = %d)".formatted(rowCount);
    }
  }

  /** Returns the DDL for Cohash, or without constraints and distribution for another database. */
  String formatDefinition(boolean distributed) {
    List<String> elements = new ArrayList<>();
    columns.forEach(column -> elements.add(column.name() + " " + column.sqlType()));
    if (!primaryKey.isEmpty()) {
      elements.add("PRIMARY KEY (%s)".formatted(String.join(", ", primaryKey)));
    }
    for (Reference reference : distributed ? references : List.<Reference>of()) {
      elements.add(
          "FOREIGN KEY (%s) REFERENCES %s (%s)"
              .formatted(
                  String.join(", ", reference.columnNames()),
                  reference.parent().name,
                  String.join(", ", reference.parent().primaryKey)));
    }
    return "CREATE TABLE %s (%s) %s"
        .formatted(name, String.join(", ", elements), distributed ? distribution : "");
  }

  /** Returns one row of a VALUES list. */
  String formatRow(int rowIndex) {
    return columns.stream()
        .map(column -> column.values().get(rowIndex))
        .map(value -> value == null ? "NULL" : "'" + value + "'")
        .collect(joining(", ", "(", ")"));
  }

  private List<String> getValues(List<String> columnNames, int rowIndex) {
    List<String> values = new ArrayList<>(Collections.nCopies(columnNames.size(), ""));
    for (int index = 0; index < values.size(); index++) {
      values.set(index, getColumn(columnNames.get(index)).values().get(rowIndex));
    }
    return values;
  }

  private SyntheticTable addColumn(
      String columnName, String sqlType, int nullPercent, Supplier<Object> generator) {
    List<@Nullable String> values = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values.add(random.nextInt(100) < nullPercent ? null : generator.get().toString());
    }
    columns.add(new Column(columnName, sqlType, values));
    return this;
  }
}
