package dev.cohash.planner.rewrite;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.getVariables;
import static dev.cohash.common.plan.Expressions.splitConjuncts;

import com.google.common.collect.ImmutableList;
import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Moves each conjunct to the lowest node that can evaluate it, and extracts join keys. */
public final class PredicatePushdown {
  private final PlannerContext context;

  private PredicatePushdown(PlannerContext context) {
    this.context = context;
  }

  public static PlanNode pushPredicates(PlanNode plan, PlannerContext context) {
    return new PredicatePushdown(context).pushConjuncts(plan, List.of());
  }

  /** Filters an optimized plan, whose join order and keys must stay as they are. */
  public static PlanNode addPredicate(PlanNode plan, Expression predicate) {
    Set<Variable> variables = getVariables(predicate);
    List<PlanNode> inputs = new ArrayList<>(plan.getInputs());
    int inputCount =
        switch (plan) {
          case PlanNode.Filter _ -> 1;
          case PlanNode.Project project ->
              project.assignments().containsAll(Plans.createIdentityAssignments(variables)) ? 1 : 0;
          case PlanNode.Join join when join.type() != JoinType.FULL ->
              join.type() == JoinType.INNER ? 2 : 1;
          default -> 0;
        };
    for (int index = 0; index < inputCount; index++) {
      if (inputs.get(index).getOutputs().containsAll(variables)) {
        inputs.set(index, addPredicate(inputs.get(index), predicate));
        return plan.replaceInputs(inputs);
      }
    }
    return Plans.createFilter(plan, predicate);
  }

  private PlanNode pushConjuncts(PlanNode node, List<Expression> conjuncts) {
    return switch (node) {
      // The lower predicate stays first, since it may guard the upper one against errors.
      case PlanNode.Filter filter ->
          pushConjuncts(filter.input(), concatenate(splitConjuncts(filter.predicate()), conjuncts));
      case PlanNode.Project project -> pushThroughProject(project, conjuncts);
      case PlanNode.Join join -> pushThroughJoin(join, conjuncts);
      case PlanNode.Aggregate aggregate ->
          pushSelected(node, conjuncts, item -> Joins.readsOnly(item, aggregate.keys()));
      case PlanNode.Window window ->
          pushSelected(node, conjuncts, item -> Joins.readsOnly(item, window.partitionBy()));
      case PlanNode.Sort _ -> pushSelected(node, conjuncts, _ -> true);
      case PlanNode.UnionAll union ->
          Rewrites.mapInputs(union, input -> pushIntoBranch(union, input, conjuncts));
      default -> pushSelected(node, conjuncts, _ -> false);
    };
  }

  private PlanNode pushSelected(
      PlanNode node, List<Expression> conjuncts, Predicate<Expression> canPush) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> pushed = removeMatching(remaining, canPush);
    return createFilter(Plans.mapInputs(node, input -> pushConjuncts(input, pushed)), remaining);
  }

  private PlanNode pushThroughProject(PlanNode.Project project, List<Expression> conjuncts) {
    Map<Variable, Expression> definitions = Rewrites.getDefinitions(project);
    List<Expression> pushed = new ArrayList<>();
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Expression inlined = inlineDefinitions(conjunct, definitions);
      if (Rewrites.canInline(inlined)) {
        pushed.addAll(splitConjuncts(inlined));
      } else {
        remaining.add(conjunct);
      }
    }
    return createFilter(Plans.mapInputs(project, input -> pushConjuncts(input, pushed)), remaining);
  }

  private PlanNode pushIntoBranch(
      PlanNode.UnionAll union, PlanNode branch, List<Expression> conjuncts) {
    Map<Variable, Expression> definitions =
        Rewrites.getDefinitions(
            new PlanNode.Project(
                branch, Rewrites.createAssignments(union.outputs(), branch.getOutputs())));
    return pushConjuncts(
        branch, splitConjuncts(inlineDefinitions(createAnd(conjuncts), definitions)));
  }

  private PlanNode pushThroughJoin(PlanNode.Join join, List<Expression> conjuncts) {
    Set<Variable> leftOutputs = new HashSet<>(join.left().getOutputs());
    Set<Variable> rightOutputs = new HashSet<>(join.right().getOutputs());
    if (join.type() == JoinType.FULL && rejectsNulls(conjuncts, leftOutputs)) {
      return pushConjuncts(replaceJoin(join, JoinType.LEFT, join.left(), join.right()), conjuncts);
    }
    if (join.type() == JoinType.FULL && rejectsNulls(conjuncts, rightOutputs)) {
      return pushConjuncts(replaceJoin(join, JoinType.LEFT, join.right(), join.left()), conjuncts);
    }
    if (join.type() == JoinType.LEFT && rejectsNulls(conjuncts, rightOutputs)) {
      return pushConjuncts(replaceJoin(join, JoinType.INNER, join.left(), join.right()), conjuncts);
    }
    if (join.type() == JoinType.LEFT && selectsUnmatchedRows(join, conjuncts)) {
      PlanNode unmatched = replaceJoin(join, JoinType.ANTI, join.left(), join.right());
      return pushConjuncts(
          Joins.appendNulls(unmatched, unmatched.getOutputs(), join.right().getOutputs(), context),
          conjuncts);
    }
    List<Expression> above = new ArrayList<>(conjuncts);
    List<Expression> condition = Joins.getConjuncts(join);
    if (join.type() == JoinType.INNER) {
      condition.addAll(removeMatching(above, _ -> true));
    }
    boolean filtersLeft = join.type() == JoinType.INNER || join.type() == JoinType.SEMI;
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    if (filtersLeft) {
      left.addAll(extractPredicates(condition, leftOutputs));
    }
    if (join.type() != JoinType.FULL) {
      left.addAll(extractPredicates(above, leftOutputs));
      right.addAll(extractPredicates(condition, rightOutputs));
      List<Expression> inferredRight =
          PredicateInference.inferPredicates(condition, join.left(), left, join.right());
      if (filtersLeft) {
        left.addAll(
            PredicateInference.inferPredicates(condition, join.right(), right, join.left()));
      }
      right.addAll(inferredRight);
    }
    return createFilter(
        Joins.createKeyedJoin(
            join.type(),
            pushConjuncts(join.left(), left),
            pushConjuncts(join.right(), right),
            condition,
            context),
        above);
  }

  /** Moves out the conjuncts over {@code outputs}, and adds what the others imply about them. */
  private static List<Expression> extractPredicates(
      List<Expression> conjuncts, Set<Variable> outputs) {
    List<Expression> extracted =
        removeMatching(conjuncts, item -> outputs.containsAll(getVariables(item)));
    for (Expression conjunct : conjuncts) {
      extracted.addAll(splitConjuncts(PredicateInference.weakenPredicate(conjunct, outputs)));
    }
    return extracted;
  }

  private static boolean rejectsNulls(List<Expression> conjuncts, Set<Variable> variables) {
    Map<Variable, Expression> nulls = new HashMap<>();
    variables.forEach(variable -> nulls.put(variable, Expressions.createNull(variable.type())));
    return conjuncts.stream()
        .filter(conjunct -> !Collections.disjoint(getVariables(conjunct), variables))
        .map(conjunct -> inlineDefinitions(conjunct, nulls))
        .anyMatch(item -> item.equals(Literal.FALSE) || NullAnalysis.rejectsNull(item, List.of()));
  }

  /** Returns whether a conjunct tests a right column for NULL that is not NULL in any match. */
  private boolean selectsUnmatchedRows(PlanNode.Join join, List<Expression> conjuncts) {
    return conjuncts.stream()
        .anyMatch(
            conjunct ->
                conjunct instanceof Call call
                    && call.function() == ScalarFunction.IS_NULL
                    && call.arguments().getFirst() instanceof Variable variable
                    && join.right().getOutputs().contains(variable)
                    && (!context.getProperties(join.right()).isNullable(variable)
                        || rejectsNulls(Joins.getConjuncts(join), Set.of(variable))));
  }

  private static PlanNode createFilter(PlanNode input, List<Expression> conjuncts) {
    return Plans.createFilter(input, createAnd(conjuncts));
  }

  private static PlanNode replaceJoin(
      PlanNode.Join join, JoinType type, PlanNode left, PlanNode right) {
    return Joins.createUnkeyedJoin(type, left, right, Joins.getConjuncts(join));
  }

  private static Expression inlineDefinitions(
      Expression expression, Map<Variable, Expression> definitions) {
    return ExpressionSimplifier.simplifyExpression(
        Expressions.substituteVariables(expression, definitions));
  }

  private static List<Expression> removeMatching(
      List<Expression> conjuncts, Predicate<Expression> matcher) {
    List<Expression> removed = new ArrayList<>();
    conjuncts.removeIf(conjunct -> matcher.test(conjunct) && removed.add(conjunct));
    return removed;
  }

  private static List<Expression> concatenate(
      Collection<Expression> first, Collection<Expression> second) {
    return ImmutableList.<Expression>builder().addAll(first).addAll(second).build();
  }
}
