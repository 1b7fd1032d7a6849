package dev.cohash.estimation.manifest;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells which families can dominate the result of a per-partition plan, and how. */
public final class FamilyAnalysis {
  private final RowSource source;
  private final PlanNode plan;
  private final PlanFacts facts;
  private final RowCountBounds rowCounts;
  private final ManifestProfile profile;

  FamilyAnalysis(RowSource source, PlanNode plan, RowCountBounds rowCounts) {
    this.source = source;
    this.plan = plan;
    this.rowCounts = rowCounts;
    facts = source.getFacts();
    profile = source.getProfile();
  }

  /**
   * Returns the outliers of an Aggregate over the plan.
   *
   * @param summands the arguments of its sums
   * @param variables all that it reads
   */
  public OutlierPartitions findGroupOutliers(
      Collection<? extends Expression> summands, Collection<Variable> variables) {
    return findOutliers(summands, readsRootColumns(variables));
  }

  /** Returns the outliers of a listing of {@code outputs}. */
  public OutlierPartitions findRowOutliers(Collection<Variable> outputs) {
    return findOutliers(outputs, true);
  }

  private OutlierPartitions findOutliers(
      Collection<? extends Expression> arguments, boolean groupsFamilies) {
    Set<Covariate> covariates = new HashSet<>();
    BitSet oversized = new BitSet();
    for (int tableId : rowCounts.findSizeTables(plan)) {
      covariates.add(Covariate.createRowCount(tableId));
      // Where a group may hold whole families, every margin allows for the largest missing one.
      if (!groupsFamilies) {
        oversized.or(profile.getOversizedPartitions(tableId));
      }
    }
    arguments.forEach(argument -> collectCovariates(argument, covariates));
    BitSet outliers = new BitSet();
    BitSet largeFamilies = new BitSet();
    for (Covariate covariate : covariates) {
      outliers.or(profile.getDistribution(covariate).outliers());
      largeFamilies.or(profile.getDistribution(covariate).largeFamilies());
    }
    arguments.forEach(argument -> markEnormousResults(argument, outliers));
    oversized.andNot(outliers);
    outliers.or(oversized);
    largeFamilies.andNot(outliers);
    return new OutlierPartitions(outliers, oversized, largeFamilies, groupsFamilies);
  }

  /** Adds the partitions in which {@code argument} may be enormous although no column is. */
  private void markEnormousResults(Expression argument, BitSet outliers) {
    Expression expression = facts.inlineProjections(argument);
    boolean divides = containsCall(expression, ScalarFunction.DIVIDE);
    if (!divides
        && !containsCall(expression, ScalarFunction.MULTIPLY)
        && !containsCall(expression, ScalarFunction.POWER)) {
      return;
    }
    Set<Covariate> columns = new HashSet<>();
    collectCovariates(expression, columns);
    columns.removeIf(column -> column.columnIndex() == Covariate.ROW_COUNT);
    BitSet candidates = new BitSet();
    for (Covariate column : columns) {
      candidates.or(profile.getExtremePartitions(column, false));
      if (divides) {
        candidates.or(profile.getExtremePartitions(column, true));
      }
    }
    candidates.andNot(outliers);
    if (candidates.isEmpty()) {
      return;
    }
    double typical = source.getRange(argument, profile.getTypicalSummary()).getMagnitude();
    for (int partition : candidates.stream().toArray()) {
      double factor =
          source.getRange(argument, profile.getSummary(partition)).getMagnitude() / typical;
      outliers.set(partition, factor > ManifestProfile.OUTLIER_FACTOR && Double.isFinite(factor));
    }
  }

  private static boolean containsCall(Expression expression, ScalarFunction function) {
    return Expressions.containsMatch(
        expression, operand -> operand instanceof Call call && call.function() == function);
  }

  /**
   * Returns whether the plan, or {@code expressions} over it, read anything that is the same for a
   * whole family. If not, the rows of a heavy key spread over the groups as other rows do.
   */
  private boolean readsRootColumns(Collection<? extends Expression> expressions) {
    Set<Variable> variables = new HashSet<>();
    expressions.forEach(expression -> Expressions.collectVariables(expression, variables));
    collectDecidingVariables(plan, variables);
    return variables.stream()
        .flatMap(variable -> Expressions.getVariables(facts.inlineProjections(variable)).stream())
        .anyMatch(this::isRootColumn);
  }

  /** Collects the variables that decide which rows {@code node} has, or what their values are. */
  private void collectDecidingVariables(PlanNode node, Set<Variable> variables) {
    if (node instanceof PlanNode.Broadcast) {
      return;
    }
    node.getInputs().forEach(input -> collectDecidingVariables(input, variables));
    boolean followsHierarchy =
        node instanceof PlanNode.Join join
            && (join.type() == JoinType.INNER || join.type() == JoinType.LEFT)
            && rowCounts.properties().getProperties(join.right()).isPartitioned()
            && !rowCounts.pairsRows(join);
    if (followsHierarchy) {
      Plans.getExpressions(node)
          .forEach(expression -> Expressions.collectVariables(expression, variables));
    } else if (!(node instanceof PlanNode.Project)) {
      variables.addAll(Plans.getReferencedVariables(node));
    }
  }

  private boolean isRootColumn(Variable variable) {
    PlanNode node = facts.getDefiningNode(variable);
    if (!(node instanceof PlanNode.Scan scan)) {
      return node instanceof PlanNode.UnionAll;
    }
    return switch (rowCounts.catalog().getTable(scan.tableId()).distribution()) {
      case Distribution.Replicated _ -> false;
      case Distribution.Hashed _ -> true;
      case Distribution.Colocated(ForeignKey parent) ->
          parent.columnIndexes().contains(PlanFacts.getColumnIndex(scan, variable))
              && rowCounts.catalog().getTable(parent.referencedTableId()).distribution()
                  instanceof Distribution.Hashed;
    };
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
                    new Covariate(scan.tableId(), PlanFacts.getColumnIndex(scan, variable)));
              }
              yield List.of();
            }
            case PlanNode.Aggregate aggregate
                when rowCounts.properties().getProperties(node).isPartitioned() -> {
              covariates.add(Covariate.createRowCount(rowCounts.getGrainTable(aggregate.input())));
              yield aggregate.calls().get(index - aggregate.keys().size()).arguments();
            }
            case PlanNode.Window window ->
                window.calls().get(index - window.input().getOutputs().size()).arguments();
            default -> PlanFacts.getBranchValues(node, index);
          };
      operands.forEach(operand -> collectCovariates(operand, covariates));
    }
  }
}
