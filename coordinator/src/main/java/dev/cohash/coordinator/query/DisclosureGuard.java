package dev.cohash.coordinator.query;

import com.google.common.base.Ascii;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PublicStatistics;
import dev.cohash.common.plan.Disclosure;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.function.Supplier;

/** Withholds what the {@link Disclosure} of a query does not allow its role to learn. */
record DisclosureGuard(QueryPlan plan) {
  private static final String DATA_EXCEPTION_CLASS = "22";

  /** A view may select a role's rows by a table of entitlements, which may have changed. */
  void checkVersion(long loadVersion, long latestVersion) {
    if (plan.disclosure().hidesRows() && loadVersion < latestVersion) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: a view that hides rows from the role can be read only at the latest load version, %d"
              .formatted(latestVersion),
          "Use RESET cohash.load_version.");
    }
  }

  /** A plan contains the split keys of its tables, and EXPLAIN ANALYZE counts hidden rows. */
  void checkExplain(ClusterState state) {
    boolean isRevealing =
        switch (plan.disclosure()) {
          case FULL -> false;
          case NO_KEYS -> readsSplitKeys(state);
          case VISIBLE_ROWS, RESULT_ONLY -> true;
        };
    if (isRevealing) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: EXPLAIN of this query would describe rows or keys that the role cannot read");
    }
  }

  /**
   * Returns whether the role may see the rounds and operators of the query. They show how rows are
   * spread over nodes and over families, which follows from the keys, and they count hidden rows.
   */
  boolean allowsProfile() {
    return plan.disclosure() == Disclosure.FULL;
  }

  /**
   * Returns the disclosure of {@code overlaid}, which is the plan with the transaction's writes.
   * Rows that a plan contains, as it does those writes and split keys, can become unseen groups and
   * bounds before the view filters them.
   */
  Disclosure resolveDisclosure(ClusterState state, QueryPlan overlaid) {
    return plan.disclosure() == Disclosure.VISIBLE_ROWS
            && (readsSplitKeys(state) || !overlaid.root().equals(plan.root()))
        ? Disclosure.RESULT_ONLY
        : plan.disclosure();
  }

  /** Returns {@code state} without the statistics that an estimate must not use. */
  ClusterState hideStatistics(ClusterState state) {
    return resolveDisclosure(state, plan) == Disclosure.VISIBLE_ROWS
        ? state.replaceManifest(PublicStatistics.retainRowCounts(state.manifest(), state.catalog()))
        : state;
  }

  private boolean readsSplitKeys(ClusterState state) {
    Catalog catalog = state.catalog();
    return ScannedTables.listTableIds(plan.root()).stream()
        .map(id -> catalog.getRootTable(catalog.getTable(id)))
        .anyMatch(root -> state.manifest().findSplitKeys(root).isPresent());
  }

  /** Runs {@code execution}. The caller logs the outcome, which the role can read, afterward. */
  <T> T runQuery(Supplier<T> execution) {
    try {
      return execution.get();
    } catch (SqlException e) {
      throw plan.disclosure().hidesRows() ? redactError(e) : e;
    }
  }

  private SqlException redactError(SqlException error) {
    SqlState state = error.getSqlState();
    if (state.getCode().startsWith(DATA_EXCEPTION_CLASS)) {
      return new SqlException(
          state,
          Ascii.toLowerCase(state.name()).replace('_', ' '),
          "The value is not shown, because the query reads a view that hides rows from the role.");
    }
    return state == SqlState.INSUFFICIENT_RESOURCES && plan.disclosure() == Disclosure.RESULT_ONLY
        ? new SqlException(
            state,
            error.getMessage(),
            "A view that hides rows from the role gives no estimates, whose bounds would describe them. Increase cohash.deadline, turn off sampling, or retry later.",
            error)
        : error;
  }
}
