package dev.cohash.planner.join;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A tree of joins, flattened into the parts that may be combined in any order. {@link JoinOrderer}
 * removes each part as it uses it.
 */
final class JoinGraph {
  /**
   * The right input of a left, semi or anti join. It commutes with inner joins, so it applies to
   * any subtree that has {@code leftVariables}.
   */
  record DependentJoin(
      JoinType type, PlanNode right, List<Expression> conjuncts, Set<Variable> leftVariables) {}

  private static final int MAX_INLINED_LEVEL_COUNT = 4;

  final List<PlanNode> relations = new ArrayList<>();
  final List<DependentJoin> dependentJoins = new ArrayList<>();

  /** Sets of variables that equalities connect, transitively. */
  final List<Set<Variable>> equivalenceClasses = new ArrayList<>();

  /** The predicates other than those equalities. */
  final List<Expression> conjuncts = new ArrayList<>();

  /** The outputs of the Projects between the joins, over the outputs of the relations. */
  private final Map<Variable, Expression> definitions = new HashMap<>();

  private final UnaryOperator<PlanNode> rewriteRelation;

  /**
   * Flattens {@code root}, and applies {@code rewriteRelation} to each subplan that it keeps whole.
   */
  JoinGraph(PlanNode root, UnaryOperator<PlanNode> rewriteRelation) {
    this.rewriteRelation = rewriteRelation;
    addNode(root);
  }

  static boolean isJoinTree(PlanNode node) {
    return switch (node) {
      case PlanNode.Join join -> join.type() != JoinType.FULL;
      case PlanNode.Filter filter -> isJoinTree(filter.input());
      case PlanNode.Project project ->
          isJoinTree(project.input()) && countComputedLevels(project) <= MAX_INLINED_LEVEL_COUNT;
      default -> false;
    };
  }

  /** Returns the assignments that compute {@code outputs} of the original tree. */
  List<Assignment> getAssignments(List<Variable> outputs) {
    return Rewrites.createAssignments(
        outputs, outputs.stream().map(this::inlineDefinitions).toList());
  }

  /** Each level of computed columns that is inlined into the next can multiply its size. */
  private static int countComputedLevels(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project ->
          countComputedLevels(project.input())
              + (project.assignments().stream().anyMatch(item -> item.expression() instanceof Call)
                  ? 1
                  : 0);
      case PlanNode.Filter _, PlanNode.Join _ ->
          node.getInputs().stream().mapToInt(JoinGraph::countComputedLevels).max().orElseThrow();
      default -> 0;
    };
  }

  private void addNode(PlanNode node) {
    if (!isJoinTree(node)) {
      relations.add(rewriteRelation.apply(node));
      return;
    }
    addNode(node.getInputs().getFirst());
    switch (node) {
      case PlanNode.Filter filter ->
          Expressions.splitConjuncts(filter.predicate()).forEach(this::addConjunct);
      case PlanNode.Project project ->
          project
              .assignments()
              .forEach(
                  item -> definitions.put(item.output(), inlineDefinitions(item.expression())));
      case PlanNode.Join join when join.type() == JoinType.INNER -> {
        addNode(join.right());
        Joins.getConjuncts(join).forEach(this::addConjunct);
      }
      case PlanNode.Join join -> addDependentJoin(join);
      default -> throw new IllegalArgumentException("node is not part of a join tree: " + node);
    }
  }

  private void addDependentJoin(PlanNode.Join join) {
    List<Expression> condition =
        Joins.getConjuncts(join).stream().map(this::inlineDefinitions).toList();
    Set<Variable> leftVariables = new HashSet<>();
    condition.forEach(conjunct -> Expressions.collectVariables(conjunct, leftVariables));
    join.right().getOutputs().forEach(leftVariables::remove);
    dependentJoins.add(
        new DependentJoin(
            join.type(), rewriteRelation.apply(join.right()), condition, leftVariables));
  }

  private void addConjunct(Expression original) {
    Expression conjunct = inlineDefinitions(original);
    if (conjunct instanceof Call call
        && call.function() == ScalarFunction.EQUAL
        && call.arguments().getFirst() instanceof Variable first
        && call.arguments().getLast() instanceof Variable second
        && !first.equals(second)
        && isRelationOutput(first)
        && isRelationOutput(second)) {
      Set<Variable> merged = new LinkedHashSet<>(List.of(first, second));
      for (Set<Variable> members : List.copyOf(equivalenceClasses)) {
        if (members.contains(first) || members.contains(second)) {
          equivalenceClasses.remove(members);
          merged.addAll(members);
        }
      }
      equivalenceClasses.add(merged);
    } else {
      conjuncts.add(conjunct);
    }
  }

  private boolean isRelationOutput(Variable variable) {
    return relations.stream().anyMatch(relation -> relation.getOutputs().contains(variable));
  }

  private Expression inlineDefinitions(Expression expression) {
    return Expressions.substituteVariables(expression, definitions);
  }
}
