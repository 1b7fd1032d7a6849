package dev.cohash.sql.system;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.TypeName;
import dev.cohash.sql.type.Types;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a built-in system table, from the resource {@code tables.txt}.
 *
 * @param defaults the value of each column in a row that does not set it
 */
record TableDefinition(
    String schemaName, String name, List<Column> columns, List<@Nullable Object> defaults) {
  static final List<TableDefinition> ALL = readDefinitions();

  /** Returns a row that has {@code values}, and defaults elsewhere. */
  List<@Nullable Object> createRow(Row values) {
    List<@Nullable Object> row = new ArrayList<>(defaults);
    for (int index = 0; index < columns.size(); index++) {
      Object value = values.getValue(columns.get(index).name());
      if (value != null) {
        row.set(index, value);
      }
    }
    return row;
  }

  private static List<TableDefinition> readDefinitions() {
    try {
      String text =
          Resources.toString(
              Resources.getResource(TableDefinition.class, "tables.txt"), StandardCharsets.UTF_8);
      // The first paragraph describes the format.
      return Splitter.on("\n\n")
          .splitToStream(text)
          .skip(1)
          .map(TableDefinition::parseDefinition)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static TableDefinition parseDefinition(String paragraph) {
    List<String> words = Splitter.onPattern("\\s+").omitEmptyStrings().splitToList(paragraph);
    List<Column> columns = new ArrayList<>();
    List<@Nullable Object> defaults = new ArrayList<>();
    for (String word : words.subList(2, words.size())) {
      List<String> parts = Splitter.onPattern("[:=]").splitToList(word);
      String typeName = parts.size() > 1 ? parts.get(1) : "text";
      DataType type =
          Types.resolveType(
              new TypeName(typeName.replace("[]", ""), List.of(), typeName.endsWith("[]")));
      columns.add(new Column(parts.getFirst(), type, true));
      defaults.add(
          parts.size() > 2
              ? TextFormat.parseValue(type, parts.get(2).replace('~', ' '), ZoneOffset.UTC)
              : null);
    }
    return new TableDefinition(words.getFirst(), words.get(1), List.copyOf(columns), defaults);
  }
}
