package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createCast;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.value.BoundedValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Bounds UnionAll and Expand, whose branches must agree on the columns of uncertainty. */
public final class BranchBounder {
  /** One branch: the expressions that define the outputs over {@code input}. */
  private record Branch(
      BoundedPlan input, List<? extends Expression> row, ProjectionBuilder columns) {}

  private final List<Variable> outputs;
  private final List<Branch> branches;
  private final BoundingContext context;
  private final List<Variable> physicalOutputs = new ArrayList<>();
  private final List<List<Expression>> physicalRows = new ArrayList<>();
  private final Map<Expression, BoundedValue> values = new LinkedHashMap<>();
  private final RowState state;

  private BranchBounder(List<Variable> outputs, List<Branch> branches, BoundingContext context) {
    this.outputs = outputs;
    this.branches = branches;
    this.context = context;
    branches.forEach(_ -> physicalRows.add(new ArrayList<>()));
    for (int index = 0; index < outputs.size(); index++) {
      addOutput(index);
    }
    List<RowState> states = branches.stream().map(branch -> branch.input().state()).toList();
    int keyCount = states.stream().mapToInt(item -> item.sampleKeys().size()).max().orElse(0);
    SampleKey absentKey =
        new SampleKey(
            Expressions.createNull(DataType.BIGINT),
            states.stream()
                .flatMap(item -> item.sampleKeys().stream())
                .mapToDouble(SampleKey::minKeyCount)
                .max()
                .orElse(0));
    List<List<Expression>> parts =
        states.stream()
            .map(
                item ->
                    item.addSampleKeys(
                            Collections.nCopies(keyCount - item.sampleKeys().size(), absentKey))
                        .getParts())
            .toList();
    state =
        RowState.CERTAIN
            .addSampleKeys(Collections.nCopies(keyCount, absentKey))
            .replaceParts(addParts(parts));
  }

  public static BoundedPlan boundUnion(
      PlanNode.UnionAll union, List<BoundedPlan> inputs, BoundingContext context) {
    List<Branch> branches = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      branches.add(
          new Branch(
              inputs.get(index),
              union.inputs().get(index).getOutputs(),
              new ProjectionBuilder(context)));
    }
    BranchBounder bounder = new BranchBounder(union.outputs(), branches, context);
    Variable branchColumn = context.createVariable("branch", DataType.BIGINT);
    bounder.addColumn(
        branchColumn,
        IntStream.range(0, inputs.size()).<Expression>mapToObj(Expressions::createBigint).toList());
    List<PlanNode> nodes = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      List<Assignment> assignments =
          bounder.physicalRows.get(index).stream()
              .map(item -> new Assignment(context.createVariable("branch", item.type()), item))
              .toList();
      nodes.add(
          new PlanNode.Project(
              branches.get(index).columns().buildPlan(inputs.get(index).node()), assignments));
    }
    return bounder.createPlan(new PlanNode.UnionAll(nodes, bounder.physicalOutputs), branchColumn);
  }

  public static BoundedPlan boundExpand(
      PlanNode.Expand expand, BoundedPlan input, BoundingContext context) {
    ProjectionBuilder columns = new ProjectionBuilder(context);
    BranchBounder bounder =
        new BranchBounder(
            expand.outputs(),
            expand.projections().stream().map(row -> new Branch(input, row, columns)).toList(),
            context);
    return bounder.createPlan(
        new PlanNode.Expand(
            columns.buildPlan(input.node()), bounder.physicalOutputs, bounder.physicalRows),
        null);
  }

  private void addOutput(int index) {
    Variable output = outputs.get(index);
    if (branches.stream()
        .noneMatch(branch -> branch.input().isUncertain(branch.row().get(index)))) {
      addColumn(
          output, branches.stream().map(branch -> (Expression) branch.row().get(index)).toList());
      return;
    }
    List<List<Expression>> parts = new ArrayList<>();
    for (Branch branch : branches) {
      BoundedValue value =
          new ExpressionBounder(branch.input(), branch.columns()::bindExpression)
              .boundExpression(branch.row().get(index));
      parts.add(value.replaceEstimate(createCast(value.estimate(), output.type())).getParts());
    }
    values.put(output, BoundedValue.fromParts(addParts(parts)));
  }

  /** Adds a column for each part, unless it is the same literal in every branch. */
  private List<Expression> addParts(List<List<Expression>> partsByBranch) {
    List<Expression> merged = new ArrayList<>();
    for (Expression first : partsByBranch.getFirst()) {
      List<Expression> column =
          partsByBranch.stream().map(parts -> parts.get(merged.size())).toList();
      if (first instanceof Literal && column.stream().allMatch(first::equals)) {
        merged.add(first);
      } else {
        Variable variable = context.createVariable("bound", first.type());
        addColumn(variable, column);
        merged.add(variable);
      }
    }
    return merged;
  }

  private void addColumn(Variable output, List<Expression> expressionsByBranch) {
    physicalOutputs.add(output);
    for (int index = 0; index < branches.size(); index++) {
      physicalRows.get(index).add(expressionsByBranch.get(index));
    }
  }

  private BoundedPlan createPlan(PlanNode node, @Nullable Variable branchColumn) {
    List<UnseenRows> unseenRows = new ArrayList<>();
    for (int branchIndex = 0; branchIndex < branches.size(); branchIndex++) {
      Branch branch = branches.get(branchIndex);
      List<Assignment> assignments = new ArrayList<>();
      for (int index = 0; index < outputs.size(); index++) {
        assignments.add(new Assignment(outputs.get(index), branch.row().get(index)));
      }
      for (UnseenRows rows : branch.input().unseenRows()) {
        UnseenRows renamed = rows.applyAssignments(assignments);
        unseenRows.add(
            new UnseenRows(
                renamed.ranges(),
                renamed.frequency(),
                renamed.names(),
                branchColumn == null ? null : new UnseenRows.Branch(branchColumn, branchIndex)));
      }
    }
    return new BoundedPlan(node, values, state, unseenRows, List.of());
  }
}
