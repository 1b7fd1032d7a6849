package dev.cohash.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.PlanPrinter;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.sql.Binder;
import dev.cohash.sql.SqlParser;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.ParsedStatement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plans SQL text against a catalog without rows. */
final class PlannerFixture {
  static final Manifest EMPTY_MANIFEST =
      new Manifest(0, List.of(PartitionEntry.EMPTY), PartitionEntry.EMPTY);

  private final List<Table> tables = new ArrayList<>();

  PlannerFixture(String ddl) {
    for (ParsedStatement statement : SqlParser.parseStatements(ddl)) {
      CatalogChange change = ((Statement.ChangeCatalog) bindStatement(statement)).change();
      Table table = ((CatalogChange.CreateTable) change).table();
      tables.add(table.withId(tables.size()));
    }
  }

  Catalog getCatalog() {
    return new Catalog(1, List.copyOf(tables), List.of());
  }

  QueryPlan bindQuery(String sql) {
    return ((Statement.Query) bindStatement(SqlParser.parseStatements(sql).getFirst())).plan();
  }

  String formatPlan(String sql, Manifest manifest) {
    QueryPlan plan = Planner.planQuery(bindQuery(sql), getCatalog(), manifest, () -> {});
    assertWellFormed(plan.root(), new HashSet<>());
    return String.join("\n", PlanPrinter.formatPlan(plan.root(), getCatalog())) + "\n";
  }

  /** Asserts that each variable has one definition, and is read only where an input outputs it. */
  private static void assertWellFormed(PlanNode node, Set<Variable> defined) {
    Set<Variable> available = new HashSet<>();
    for (PlanNode input : node.getInputs()) {
      assertWellFormed(input, defined);
      available.addAll(input.getOutputs());
    }
    assertThat(Plans.getReferencedVariables(node)).isSubsetOf(available);
    for (Variable output : node.getOutputs()) {
      assertThat(available.contains(output) || defined.add(output))
          .as("%s has one definition", output)
          .isTrue();
    }
  }

  private Statement bindStatement(ParsedStatement statement) {
    return Binder.bindStatement(
        statement,
        new BindContext(getCatalog(), ZoneOffset.UTC, Instant.EPOCH, "admin", Map.of(), List.of()));
  }
}
