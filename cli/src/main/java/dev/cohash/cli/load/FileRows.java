package dev.cohash.cli.load;

import com.google.common.base.Ascii;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.load.RowLocation;
import dev.cohash.common.type.DataType;
import dev.cohash.load.copy.FileHeader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file's records as valid rows of a table: fields matched to columns by name, and checked. */
final class FileRows {
  private static final Pattern SEPARATOR_FIELD = Pattern.compile("\\s*+:?-++:?\\s*+");

  private static final int MAX_QUOTED_NAME_CHARS = 100;

  private final RowSource source;
  private final Table table;

  /** For each field its table column or, if it is not loaded, a text column of its name. */
  private final Table layout;

  private final List<Integer> loadedFieldIndexes = new ArrayList<>();
  private final List<Integer> unnamedFieldIndexes = new ArrayList<>();
  private final List<String> sortedHeaderNames;
  private final ValueReader valueReader;

  /** Reads the string columns of a typed file as those of a CSV file. */
  private final ValueReader textReader;

  private final FileOptions options;

  /** The columns that the file lacks and its path has. They follow the file's columns. */
  private final Map<Column, PathColumns.Value> pathValues = new LinkedHashMap<>();

  /**
   * By their index in a row, the values that the path has for columns of the file, until a row has
   * another one. Each is spelled as in the last row.
   */
  private final Map<Integer, @Nullable String> overriddenValues = new HashMap<>();

  private final List<String> warnings = new ArrayList<>();
  private boolean isFirstRecord = true;
  private long rowCount;

  FileRows(RowSource source, Path path, Table table, FileOptions options) throws IOException {
    this.source = source;
    this.table = table;
    this.options = options;
    valueReader = new ValueReader(options, source.getNumberStyle());
    textReader =
        source.getNumberStyle() == RowSource.NumberStyle.TYPED
            ? new ValueReader(options, RowSource.NumberStyle.DECIMAL_POINT)
            : valueReader;
    List<String> names = source.getFieldNames();
    sortedHeaderNames = names.stream().map(FileHeader::normalizeName).sorted().toList();
    List<Column> columns = new ArrayList<>();
    for (String name : names) {
      if (name.isBlank() || options.isIgnored(name)) {
        if (!options.isIgnored(name)) {
          unnamedFieldIndexes.add(columns.size());
        }
        columns.add(new Column(name, DataType.TEXT, true));
      } else {
        loadedFieldIndexes.add(columns.size());
        columns.add(findColumn(name, columns));
      }
    }
    layout = TargetCatalog.createTable(table.id(), table.name(), columns);
    pathValues.putAll(PathColumns.readValues(path, table, listAbsentColumns(), options));
    List<Column> fileColumns = listFileColumns();
    PathColumns.readOverriddenValues(path, fileColumns, options)
        .forEach(
            (column, value) -> overriddenValues.put(fileColumns.indexOf(column), value.text()));
    List<String> requiredNames =
        listAbsentColumns().stream()
            .filter(column -> !column.nullable())
            .map(Column::name)
            .toList();
    if (!requiredNames.isEmpty() || loadedFieldIndexes.isEmpty()) {
      throw BadRows.createFormatError(
          "the header %s lacks the required columns %s of table \"%s\""
              .formatted(names, requiredNames, table.name()),
          null);
    }
  }

  RelationName getTableName() {
    return table.name();
  }

  /** Returns the columns of the rows that {@link #readRows} passes on. */
  List<Column> listColumns() {
    return Stream.concat(listFileColumns().stream(), pathValues.keySet().stream()).toList();
  }

  /** Returns the values that the path supplies, in the order of the table's columns. */
  PathValues listPathValues() {
    List<Column> columns = table.columns().stream().filter(pathValues::containsKey).toList();
    return new PathValues(
        columns.stream().<@Nullable String>map(column -> getPathValue(column).rawText()).toList(),
        columns.stream().<@Nullable String>map(column -> getPathValue(column).text()).toList(),
        columns.stream()
            .<@Nullable String>map(
                column -> formatCanonicalValue(column, getPathValue(column).text()))
            .toList());
  }

  private PathColumns.Value getPathValue(Column column) {
    return Objects.requireNonNull(pathValues.get(column));
  }

  private @Nullable String formatCanonicalValue(Column column, @Nullable String text) {
    if (text == null) {
      return null;
    }
    Object value =
        TextFormat.parseValue(column.type(), text, options.getTimeZone(), options.getDateOrder());
    if (value instanceof Instant instant) {
      value = LocalDateTime.ofInstant(instant, options.getTimeZone());
    }
    // The text must not change with the column's type, as from date to timestamp.
    return switch (value) {
      case LocalDateTime time when time.toLocalTime().equals(LocalTime.MIDNIGHT) ->
          time.toLocalDate().toString();
      case LocalDateTime time ->
          TextFormat.formatValue(DataType.TIMESTAMP, time, options.getTimeZone());
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      default -> TextFormat.formatValue(column.type(), value, options.getTimeZone());
    };
  }

  private List<Column> listFileColumns() {
    return loadedFieldIndexes.stream().map(layout.columns()::get).toList();
  }

  List<Column> listAbsentColumns() {
    List<Column> loadedColumns = listColumns();
    return table.columns().stream().filter(column -> !loadedColumns.contains(column)).toList();
  }

  /** Returns the {@link RowSample#hashRow} of each leading record, unchecked, that has a value. */
  List<Integer> hashLeadingRows() throws IOException {
    List<Integer> hashes = new ArrayList<>();
    int emptyRowHash = RowSample.hashRow(table.id(), List.of());
    try {
      source.readRows(
          layout,
          (_, fields) -> {
            int hash =
                RowSample.hashRow(
                    table.id(),
                    loadedFieldIndexes.stream()
                        .<@Nullable String>map(index -> fields[index])
                        .toList());
            if (hash != emptyRowHash) {
              hashes.add(hash);
            }
            if (hashes.size() == RowSample.LEADING_ROW_COUNT) {
              throw new CancellationException();
            }
          },
          _ -> {});
    } catch (CancellationException _) {
      // The listener has ended the read.
    } catch (SqlException | CharacterCodingException _) {
      // The upload reports the first error, which may be in an earlier row. The file is not empty.
      hashes.add(emptyRowHash);
    }
    return hashes;
  }

  /** Passes on each record as a row or as errors, and returns the number of rows. */
  long readRows(RowSource.RowListener listener, Consumer<SqlException> errorListener)
      throws IOException {
    @Nullable String[] values = new String[loadedFieldIndexes.size() + pathValues.size()];
    int valueIndex = loadedFieldIndexes.size();
    for (PathColumns.Value value : pathValues.values()) {
      values[valueIndex++] = value.text();
    }
    boolean isCsv = source.getNumberStyle() != RowSource.NumberStyle.TYPED;
    TotalRowDetector totals = new TotalRowDetector(listFileColumns());
    source.readRows(
        layout,
        (lineNumber, fields) -> {
          if ((isCsv && omitsEmptyRow(lineNumber, fields, errorListener))
              || !convertFields(lineNumber, fields, values, errorListener)) {
            return;
          }
          if (isCsv && !options.loadsTotals && totals.addRow(lineNumber, fields, values)) {
            errorListener.accept(createTotalError(lineNumber));
          } else {
            rowCount++;
            comparePathValues(lineNumber, values);
            listener.acceptRow(lineNumber, values);
          }
        },
        errorListener);
    totals
        .findTotalLine()
        .ifPresent(
            lineNumber -> {
              rowCount--;
              errorListener.accept(createTotalError(lineNumber));
            });
    return rowCount;
  }

  /** Returns what the user should know of the rows that were read. */
  List<String> listWarnings() {
    return List.copyOf(warnings);
  }

  private void comparePathValues(long lineNumber, @Nullable String[] values) {
    if (overriddenValues.isEmpty()) {
      return;
    }
    for (var entries = overriddenValues.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Integer, @Nullable String> entry = entries.next();
      String value = values[entry.getKey()];
      Column column = layout.columns().get(loadedFieldIndexes.get(entry.getKey()));
      if (isSameValue(column, entry.getValue(), value)) {
        entry.setValue(value);
      } else {
        warnings.add(
            "line %d has %s in column \"%s\", and its directory %s; the directory's value is ignored"
                .formatted(
                    lineNumber,
                    Objects.toString(value, "NULL"),
                    column.name(),
                    Objects.toString(entry.getValue(), "NULL")));
        entries.remove();
      }
    }
  }

  private boolean isSameValue(Column column, @Nullable String first, @Nullable String second) {
    try {
      return Objects.equals(first, second)
          || Objects.equals(
              formatCanonicalValue(column, first), formatCanonicalValue(column, second));
    } catch (SqlException _) {
      return false;
    }
  }

  private static SqlException createTotalError(long lineNumber) {
    return BadRows.createFormatError(
        "line %d looks like the total of other rows".formatted(lineNumber),
        "Remove it, or pass --load-totals if it is data.");
  }

  private boolean convertFields(
      long lineNumber,
      @Nullable String[] fields,
      @Nullable String[] values,
      Consumer<SqlException> errorListener) {
    if (isRepeatedHeader(fields)
        || (source.getNumberStyle() != RowSource.NumberStyle.TYPED && isRespelledHeader(fields))) {
      errorListener.accept(
          BadRows.createFormatError(
              "line %d repeats the header".formatted(lineNumber),
              "Load each part as a file of its own. If the line is data, use COPY."));
      return false;
    }
    boolean isSeparator = isFirstRecord && isHeaderSeparator(fields);
    isFirstRecord = false;
    if (isSeparator) {
      errorListener.accept(
          BadRows.createFormatError(
              "line %d has only dashes, like the separator below the header of a Markdown table"
                  .formatted(lineNumber),
              "Remove it. If the line is data, move it below another row."));
      return false;
    }
    boolean valid = true;
    for (int fieldIndex : unnamedFieldIndexes) {
      String field = fields[fieldIndex];
      if (field != null && !field.isBlank()) {
        valid = false;
        errorListener.accept(
            BadRows.createFormatError(
                "line %d has a value in field %d, which the header does not name"
                    .formatted(lineNumber, fieldIndex + 1),
                "Name the column, or pass --ignore-column ''."));
      }
    }
    for (int index = 0; index < loadedFieldIndexes.size(); index++) {
      int fieldIndex = loadedFieldIndexes.get(index);
      String field = fields[fieldIndex];
      try {
        values[index] =
            (source.isTextField(fieldIndex) ? textReader : valueReader)
                .readValue(layout.columns().get(fieldIndex), field);
      } catch (SqlException e) {
        valid = false;
        String location =
            RowLocation.describeValue(
                layout, lineNumber, List.of(fieldIndex), field == null ? "NULL" : field);
        errorListener.accept(
            new SqlException(e.getSqlState(), location + ": " + e.getMessage(), e.getHint()));
      }
    }
    return valid;
  }

  /**
   * The source has skipped the empty rows that the table would not accept. Any other may be a
   * separator or a row of NULLs.
   */
  private boolean omitsEmptyRow(
      long lineNumber, @Nullable String[] fields, Consumer<SqlException> errorListener) {
    String emptyField = options.nullString.isEmpty() ? null : "";
    for (int index = 0; index < fields.length; index++) {
      String field = fields[index];
      boolean isBlankNull =
          field != null && !layout.columns().get(index).type().kind().isString() && field.isBlank();
      if (!isBlankNull && !Objects.equals(field, emptyField)) {
        return false;
      }
    }
    if (options.emptyRowAction == null) {
      errorListener.accept(
          BadRows.createFormatError(
              "line %d has no value, and may be a separator or a row of NULLs"
                  .formatted(lineNumber),
              "Pass --empty-rows skip or --empty-rows load."));
    }
    return options.emptyRowAction != FileOptions.EmptyRowAction.LOAD;
  }

  /** One or two dashes often mean a missing value, unless the header has Markdown's outer bars. */
  private boolean isHeaderSeparator(@Nullable String[] fields) {
    List<String> values =
        loadedFieldIndexes.stream().map(index -> Objects.toString(fields[index], "")).toList();
    return source.getNumberStyle() != RowSource.NumberStyle.TYPED
        && values.stream().allMatch(SEPARATOR_FIELD.asMatchPredicate())
        && (unnamedFieldIndexes.contains(0)
            || values.stream().anyMatch(value -> value.contains("---") || value.contains(":")));
  }

  private boolean isRepeatedHeader(@Nullable String[] fields) {
    List<String> names = source.getFieldNames();
    String firstField = fields[0];
    if (firstField == null
        || !IntStream.range(1, fields.length)
            .allMatch(index -> names.get(index).equals(fields[index]))) {
      return false;
    }
    // After a byte order mark, the quotes of the first name are part of the field.
    String quotedName = '"' + names.getFirst().replace("\"", "\"\"") + '"';
    return (fields.length > 1 || firstField.startsWith("\uFEFF"))
        && (firstField.endsWith(names.getFirst()) || firstField.endsWith(quotedName));
  }

  /** Detects the header's names in another case or order. Single letters may well be values. */
  private boolean isRespelledHeader(@Nullable String[] fields) {
    List<String> names = new ArrayList<>();
    for (String field : fields) {
      names.add(field == null ? "" : FileHeader.normalizeName(field));
      if (!sortedHeaderNames.contains(names.getLast())) {
        return false;
      }
    }
    return names.stream().filter(name -> name.length() > 1).count() > 1
        && names.stream().sorted().toList().equals(sortedHeaderNames);
  }

  private Column findColumn(String name, List<Column> earlierColumns) {
    Column column = TargetCatalog.findColumn(table.columns(), name).orElse(null);
    if (column == null) {
      throw BadRows.createFormatError(
          "the header's column \"%s\" is not one of the columns %s of table \"%s\""
              .formatted(
                  Ascii.truncate(name, MAX_QUOTED_NAME_CHARS, "..."),
                  table.columns().stream().map(Column::name).toList(),
                  table.name()),
          name.contains("\n")
              ? "A quote in the header encloses several lines. Close it, rename the column, or pass --ignore-column."
              : "Rename it, or pass --ignore-column.");
    }
    if (earlierColumns.contains(column)) {
      throw BadRows.createFormatError(
          "the header names column \"%s\" twice".formatted(column.name()), null);
    }
    return column;
  }
}
