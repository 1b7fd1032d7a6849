package dev.cohash.console;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The named queries of all roles. Each method takes the authenticated user. Thread-safe. */
public interface SavedQueryStore {
  /** {@code owner} is the name of a role. */
  record Entry(String id, String owner, String name, String sql) {}

  /** Returns the queries that {@code user} owns. */
  List<Entry> listQueries(String user);

  /** Returns the query of any role that has {@code id}. */
  Optional<Entry> findQuery(String user, String id);

  /**
   * Replaces the text of any query that {@code user} has under {@code name}. Fails with 40001 if
   * that text is neither {@code expectedSql} nor {@code sql}.
   *
   * @param expectedSql empty if there must be no such query; null to replace any text
   */
  void saveQuery(String user, String name, String sql, @Nullable String expectedSql);

  void deleteQuery(String user, String name);
}
