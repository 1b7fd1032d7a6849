package dev.cohash.load.digest;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.spool.RowPage;
import dev.cohash.metadata.commit.CommittedBatch;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed batch that has the id of an open one. It supplies what that batch's digest covered
 * and a resend cannot compute.
 *
 * @param resendTime the {@code now()} of the open batch, in the session's {@code timeZone}
 */
public record FirstAttempt(CommittedBatch batch, Instant resendTime, ZoneId timeZone) {
  /** Each key costs one more hash of the table's rows. */
  private static final int MAX_TABLE_KEY_COUNT = 16;

  /** Returns the key by which a digest identifies a table. A new one has another id each time. */
  public static String getTableKey(Table table, Catalog committed) {
    return isCommitted(table, committed) ? String.valueOf(table.getLineageId()) : getNameKey(table);
  }

  /** Returns the keys that {@code table} may have had in this attempt, the likeliest first. */
  public List<String> listTableKeys(Table table, Catalog committed) {
    Stream<String> earlierKeys =
        hasOnlyRowDigest()
            ? streamEarlierIds(table, committed).map(String::valueOf)
            : Stream.concat(
                Stream.of(getNameKey(table)),
                committed
                    .findTable(table.name())
                    .map(other -> String.valueOf(other.getLineageId()))
                    .stream());
    return Stream.concat(Stream.of(getTableKey(table, committed)), earlierKeys)
        .distinct()
        .limit(MAX_TABLE_KEY_COUNT)
        .toList();
  }

  /**
   * Returns {@code rows} with the {@code now()} of this attempt, if they have that of the resend
   * and no time was stored with the batch id. The time is then read from a stored row.
   *
   * @param storedValueFinder takes a row index and a column index
   */
  public Optional<Batch> restoreStartTime(
      Batch rows, BiFunction<Integer, Integer, Optional<Object>> storedValueFinder) {
    for (int rowIndex = 0; hasOnlyRowDigest() && rowIndex < rows.rowCount(); rowIndex++) {
      for (int columnIndex = 0; columnIndex < rows.columns().size(); columnIndex++) {
        if (isResendTime(rows.getValue(rowIndex, columnIndex))) {
          return storedValueFinder
              .apply(rowIndex, columnIndex)
              .map(
                  value ->
                      value instanceof LocalDateTime local
                          ? local.atZone(timeZone).toInstant()
                          : (Instant) value)
              .map(startTime -> replaceResendTime(rows, startTime));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the rows of {@code page} in each earlier list of column types of its table. */
  public List<Batch> restoreColumnTypes(RowPage page) {
    return page.table().listEarlierColumnTypes().stream()
        .map(types -> TypeRestorer.restoreTypes(page.rows(), types, timeZone))
        .toList();
  }

  private boolean hasOnlyRowDigest() {
    return BatchDigest.parseDigest(batch).isEmpty();
  }

  private boolean isResendTime(@Nullable Object value) {
    return resendTime.equals(value)
        || (value instanceof LocalDateTime local
            && local.equals(LocalDateTime.ofInstant(resendTime, timeZone)));
  }

  private Batch replaceResendTime(Batch rows, Instant startTime) {
    List<List<@Nullable Object>> replacedRows = new ArrayList<>();
    for (List<@Nullable Object> original : rows.toRows()) {
      List<@Nullable Object> row = new ArrayList<>(original);
      for (int index = 0; index < row.size(); index++) {
        if (isResendTime(row.get(index))) {
          row.set(
              index,
              row.get(index) instanceof Instant
                  ? startTime
                  : LocalDateTime.ofInstant(startTime, timeZone));
        }
      }
      replacedRows.add(row);
    }
    return Batch.fromRows(rows.types(), replacedRows);
  }

  /**
   * Formats 1 and 2 identify every table by id. One that the batch created has since kept its name,
   * been renamed or been dropped; any other may have been dropped and created again.
   */
  private static Stream<Integer> streamEarlierIds(Table table, Catalog committed) {
    Set<Integer> tableIds =
        committed.tables().stream().map(Table::getLineageId).collect(Collectors.toSet());
    Stream<Integer> compatibleIds =
        committed.tables().reversed().stream()
            .filter(other -> !isCommitted(table, committed) && hasColumnTypesOf(other, table))
            .sorted(Comparator.comparing(other -> !other.name().equals(table.name())))
            .limit(MAX_TABLE_KEY_COUNT / 2)
            .map(Table::getLineageId);
    Stream<Integer> droppedIds =
        IntStream.iterate(table.id() - 1, id -> id > 0, id -> id - 1)
            .filter(id -> !tableIds.contains(id))
            .boxed();
    return Stream.concat(compatibleIds, droppedIds);
  }

  private static boolean hasColumnTypesOf(Table table, Table narrowerTable) {
    return table.getColumnTypes().stream()
        .limit(narrowerTable.columns().size())
        .toList()
        .equals(narrowerTable.getColumnTypes());
  }

  private static boolean isCommitted(Table table, Catalog committed) {
    return committed.tables().stream()
        .anyMatch(other -> other.getLineageId() == table.getLineageId());
  }

  private static String getNameKey(Table table) {
    return "name " + table.name();
  }
}
