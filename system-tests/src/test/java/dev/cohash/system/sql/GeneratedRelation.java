package dev.cohash.system.sql;

import java.util.List;
import java.util.stream.Stream;

/**
 * A FROM item or a query under construction.
 *
 * @param partitioned whether its rows are those of partitioned tables, which restricts its joins
 */
record GeneratedRelation(String sql, List<Term> columns, List<Key> keys, boolean partitioned) {
  /** Groups the SQL types that the generator treats alike. */
  enum Kind {
    INTEGER,
    DECIMAL,
    DOUBLE,
    TEXT,
    DATE,
    TIMESTAMP,
    BOOLEAN;

    static Kind fromSqlType(String sqlType) {
      return switch (sqlType) {
        case "smallint", "integer", "bigint" -> INTEGER;
        case "double precision" -> DOUBLE;
        case "date" -> DATE;
        case "timestamp" -> TIMESTAMP;
        case "boolean" -> BOOLEAN;
        default -> sqlType.startsWith("numeric") ? DECIMAL : TEXT;
      };
    }

    boolean isNumber() {
      return this == INTEGER || this == DECIMAL || this == DOUBLE;
    }
  }

  /** An expression, with values that it may take, from which constants are drawn. */
  record Term(String sql, Kind kind, List<String> sampleValues) {
    Term replaceSql(String replacement) {
      return new Term(replacement, kind, sampleValues);
    }
  }

  /** Columns that hold a value of the primary key of {@code table}. */
  record Key(SyntheticTable table, List<Term> columns) {}

  GeneratedRelation joinRelation(String joinSql, GeneratedRelation other) {
    return new GeneratedRelation(
        joinSql,
        Stream.concat(columns.stream(), other.columns.stream()).toList(),
        Stream.concat(keys.stream(), other.keys.stream()).toList(),
        partitioned || other.partitioned);
  }
}
