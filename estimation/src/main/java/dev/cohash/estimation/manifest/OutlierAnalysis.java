package dev.cohash.estimation.manifest;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the partitions with an outlying root key or value in anything that a plan adds up. */
record OutlierAnalysis(PlanFacts facts, RowCountBounds rowCounts, ManifestProfile profile) {

  BitSet findOutliers(PlanNode plan, Collection<? extends Expression> arguments) {
    BitSet outliers = new BitSet();
    findCovariates(plan, arguments)
        .forEach(covariate -> outliers.or(profile.getDistribution(covariate).outliers()));
    return outliers;
  }

  Set<Covariate> findCovariates(PlanNode plan, Collection<? extends Expression> arguments) {
    Set<Covariate> covariates = new HashSet<>();
    covariates.add(new Covariate.RowCount(List.copyOf(rowCounts.findSizeTables(plan))));
    arguments.forEach(argument -> collectCovariates(argument, covariates));
    return covariates;
  }

  private void collectCovariates(Expression expression, Set<Covariate> covariates) {
    for (Variable variable : Expressions.getVariables(facts.inlineProjections(expression))) {
      PlanNode node = facts.getDefiningNode(variable);
      int index = node.getOutputs().indexOf(variable);
      List<Expression> operands =
          switch (node) {
            case PlanNode.Scan scan -> {
              if (variable.type().kind().isNumber()
                  && !rowCounts.catalog().getTable(scan.tableId()).isReplicated()) {
                covariates.add(
                    new Covariate.ColumnSum(
                        scan.tableId(), PlanFacts.getColumnIndex(scan, variable)));
              }
              yield List.of();
            }
            case PlanNode.Aggregate aggregate
                when rowCounts.properties().getProperties(node).isPartitioned() -> {
              covariates.add(new Covariate.RowCount(rowCounts.findGrainTables(aggregate.input())));
              yield aggregate.calls().get(index - aggregate.keys().size()).arguments();
            }
            case PlanNode.Project project -> List.of(project.assignments().get(index).expression());
            case PlanNode.Window window ->
                window.calls().get(index - window.input().getOutputs().size()).arguments();
            default -> Plans.getBranchValues(node, index);
          };
      operands.forEach(operand -> collectCovariates(operand, covariates));
    }
  }
}
