package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.SavedQuery;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes the saved queries of a catalog after a change. */
final class SavedQueryEditor {
  private static final int MAX_ROLE_CHARS = 200_000;

  /** Any role can save queries, so they must leave most of the catalog's heap to the relations. */
  private static final int MAX_CLUSTER_CHARS = 8_000_000;

  /** What a query costs besides its name and text, so that the limits also bound their count. */
  private static final int QUERY_OVERHEAD_CHARS = 100;

  private SavedQueryEditor() {}

  static List<SavedQuery> saveQuery(
      Catalog catalog, SavedQuery query, @Nullable String expectedSql) {
    String ownerName = catalog.createRoleGraph().getRole(query.ownerId()).name();
    List<SavedQuery> previous = catalog.savedQueries();
    SavedQuery replaced =
        previous.stream()
            .filter(other -> other.hasKey(query.ownerId(), query.name()))
            .findFirst()
            .orElse(query);
    if (expectedSql != null
        && !replaced.sql().equals(expectedSql)
        && !replaced.sql().equals(query.sql())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the saved query \"%s\" has a text other than expected_sql, and was not replaced"
              .formatted(query.name()));
    }
    List<SavedQuery> queries =
        new ArrayList<>(deleteQuery(previous, query.ownerId(), query.name()));
    queries.add(new SavedQuery(replaced.id(), query.ownerId(), query.name(), query.sql()));
    if (countChars(queries) > countChars(previous)) {
      checkLimit(
          "role \"%s\"".formatted(ownerName),
          queries.stream().filter(other -> other.ownerId() == query.ownerId()).toList(),
          MAX_ROLE_CHARS);
      checkLimit("all roles", queries, MAX_CLUSTER_CHARS);
    }
    return List.copyOf(queries);
  }

  static List<SavedQuery> deleteQuery(List<SavedQuery> queries, long ownerId, String name) {
    return queries.stream().filter(query -> !query.hasKey(ownerId, name)).toList();
  }

  static List<SavedQuery> dropOwners(List<SavedQuery> queries, Collection<Long> ownerIds) {
    return queries.stream().filter(query -> !ownerIds.contains(query.ownerId())).toList();
  }

  /** A current query prevails over a restored one that has the same owner and name. */
  static List<SavedQuery> mergeQueries(
      List<SavedQuery> current, List<SavedQuery> restored, LongUnaryOperator ownerIdMapping) {
    List<SavedQuery> queries = new ArrayList<>(current);
    for (SavedQuery query : restored) {
      long ownerId = ownerIdMapping.applyAsLong(query.ownerId());
      if (current.stream().noneMatch(other -> other.hasKey(ownerId, query.name()))) {
        queries.add(new SavedQuery(query.id(), ownerId, query.name(), query.sql()));
      }
    }
    return List.copyOf(queries);
  }

  static long countChars(List<SavedQuery> queries) {
    return queries.stream()
        .mapToLong(query -> QUERY_OVERHEAD_CHARS + query.name().length() + query.sql().length())
        .sum();
  }

  private static void checkLimit(String owner, List<SavedQuery> queries, int maxCharCount) {
    long charCount = countChars(queries);
    if (charCount > maxCharCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the saved queries of %s would have %d characters; the limit is %d"
              .formatted(owner, charCount, maxCharCount),
          "Delete saved queries that are no longer used.");
    }
  }
}
