package dev.cohash.sql.binder;

/** The part of a statement that an expression is in, which decides what it may call. */
enum Clause {
  SELECT("SELECT"),
  HAVING("HAVING"),
  WINDOW("window definitions or window function arguments"),
  AGGREGATE_ARGUMENT("aggregate function arguments"),
  WHERE("WHERE"),
  JOIN("JOIN/ON"),
  FROM("FROM"),
  GROUP_BY("GROUP BY"),
  LIMIT("LIMIT"),
  VALUES("VALUES"),
  UPDATE("UPDATE"),
  EXECUTE("EXECUTE parameters"),
  FUNCTION("function bodies"),
  CHECK("CHECK constraints"),
  USING("USING expressions"),
  DEFAULT("DEFAULT expressions");

  private final String description;

  Clause(String description) {
    this.description = description;
  }

  boolean allowsAggregates() {
    return this == SELECT || this == HAVING || this == WINDOW;
  }

  String getDescription() {
    return description;
  }
}
