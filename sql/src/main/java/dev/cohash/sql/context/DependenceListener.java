package dev.cohash.sql.context;

/** Learns which parts of its session, besides its text, decide the values of a statement. */
public interface DependenceListener {
  DependenceListener NONE = new DependenceListener() {};

  /** Stands for a setting whose name is not a constant. */
  String ANY_SETTING = "*";

  /** The statement may have other values for another role. */
  default void recordRole() {}

  /** The statement depends on the search path, other than by the names of its relations. */
  default void recordSearchPath() {}

  /** The statement converts a value by a time zone. */
  default void recordTimeZone() {}

  /** The statement reads a date by an order of day and month. */
  default void recordDateOrder() {}

  /** The statement reads the setting {@code lowerCaseName}. */
  default void recordSetting(String lowerCaseName) {}
}
