package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.load.CopyOptions.Format;
import dev.cohash.common.load.CopyOptions.Header;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.sql.statement.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Validates the options of one COPY statement. */
final class CopyBinder {
  private static final Set<String> CSV_OPTIONS =
      Set.of("quote", "escape", "force_null", "force_not_null");

  /** The options that have not been read yet. */
  private final Map<String, List<String>> options;

  CopyBinder(Map<String, List<String>> options) {
    this.options = new TreeMap<>(options);
  }

  Statement bindCopyFrom(Table table, List<String> columnNames, StatementContext context) {
    ConflictAction onConflict =
        switch (takeKeyword("on_conflict", "error")) {
          case "error" -> ConflictAction.ERROR;
          case "nothing" -> ConflictAction.IGNORE;
          case "update" -> ConflictAction.REPLACE;
          default -> throw createValueError("on_conflict", "error, nothing or update");
        };
    List<Integer> columnIndexes = SchemaNames.resolveColumns(table, columnNames);
    if (onConflict == ConflictAction.REPLACE
        && columnIndexes.size() < table.listColumnIndexes().size()) {
      throw createUnsupportedError(
          "ON_CONFLICT update with only some columns",
          "It replaces whole rows. Supply every column, or use INSERT ... ON CONFLICT.");
    }
    context.getAccess().checkColumns(table, Privilege.INSERT, columnIndexes);
    if (onConflict == ConflictAction.REPLACE) {
      context.getAccess().checkColumns(table, Privilege.UPDATE, columnIndexes);
    }
    CopyOptions copyOptions = takeOptions();
    SchemaNames.resolveColumns(
        table,
        List.copyOf(Sets.union(copyOptions.forceNullColumns(), copyOptions.forceNotNullColumns())));
    return new Statement.CopyFrom(
        table,
        columnIndexes,
        new DefaultBinder(context).evaluateOmittedColumns(table, columnIndexes),
        new CheckBinder(context, table).bindChecks(),
        copyOptions,
        onConflict);
  }

  Statement bindCopyTo(QueryPlan plan, boolean copiesTable) {
    CopyOptions copyOptions = takeOptions();
    if (copyOptions.header() == Header.MATCH
        || !copyOptions.forceNullColumns().isEmpty()
        || !copyOptions.forceNotNullColumns().isEmpty()) {
      throw createUnsupportedError(
          "HEADER match, FORCE_NULL or FORCE_NOT_NULL in COPY TO", "They apply to COPY FROM.");
    }
    return new Statement.CopyTo(plan, copiesTable, copyOptions);
  }

  private CopyOptions takeOptions() {
    Format format =
        switch (takeKeyword("format", "text")) {
          case "text" -> Format.TEXT;
          case "csv" -> Format.CSV;
          case "binary" -> Format.BINARY;
          default -> throw createValueError("format", "text, csv or binary");
        };
    if (format == Format.BINARY
        && !Collections.disjoint(Set.of("delimiter", "null", "header"), options.keySet())) {
      throw createError(
          SqlState.SYNTAX_ERROR, "cannot specify DELIMITER, NULL or HEADER in BINARY mode");
    }
    boolean csv = format == Format.CSV;
    if (!csv && !Collections.disjoint(CSV_OPTIONS, options.keySet())) {
      throw createUnsupportedError(
          "QUOTE, ESCAPE, FORCE_NULL or FORCE_NOT_NULL outside CSV mode", "Add FORMAT csv.");
    }
    if (!Set.of("utf8", "utf-8", "unicode").contains(takeKeyword("encoding", "utf8"))) {
      throw createUnsupportedError("an encoding other than UTF8", "Convert the file to UTF-8.");
    }
    char quote = takeCharacter("quote", '"');
    CopyOptions result =
        new CopyOptions(
            format,
            takeHeader(),
            takeCharacter("delimiter", csv ? ',' : '\t'),
            takeValue("null", csv ? "" : "\\N"),
            quote,
            takeCharacter("escape", quote),
            takeColumnNames("force_null"),
            takeColumnNames("force_not_null"));
    if (!options.isEmpty()) {
      throw createUnsupportedError("COPY option \"" + options.keySet().iterator().next() + "\"");
    }
    String reserved =
        result.nullString() + (csv ? quote : "\\.abcdefghijklmnopqrstuvwxyz0123456789");
    if (reserved.indexOf(result.delimiter()) >= 0) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY delimiter \"%s\" conflicts with the quote, an escape sequence or the NULL string",
          result.delimiter());
    }
    return result;
  }

  private Header takeHeader() {
    return switch (takeKeyword("header", "false")) {
      case "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.ABSENT;
      case "match" -> Header.MATCH;
      default -> throw createValueError("header", "true, false or match");
    };
  }

  private char takeCharacter(String name, char defaultValue) {
    String value = takeValue(name, String.valueOf(defaultValue));
    if (value.length() != 1 || value.charAt(0) > Ascii.MAX || "\r\n".contains(value)) {
      throw createValueError(name, "a single one-byte character, other than a line break");
    }
    return value.charAt(0);
  }

  private String takeKeyword(String name, String defaultValue) {
    return takeValue(name, defaultValue).toLowerCase(Locale.ROOT);
  }

  /** An option without a value is true. */
  private String takeValue(String name, String defaultValue) {
    List<String> values = options.remove(name);
    if (values == null) {
      return defaultValue;
    }
    if (values.size() > 1 || (values.isEmpty() && !name.equals("header"))) {
      throw createError(SqlState.SYNTAX_ERROR, "COPY option %s requires one value", name);
    }
    return values.isEmpty() ? "true" : values.getFirst();
  }

  private Set<String> takeColumnNames(String name) {
    List<String> values = options.remove(name);
    return values == null ? Set.of() : Set.copyOf(values);
  }

  private static SqlException createValueError(String name, String expected) {
    return createError(SqlState.INVALID_PARAMETER_VALUE, "COPY %s must be %s", name, expected);
  }
}
