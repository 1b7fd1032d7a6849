package dev.cohash.planner.join;

import static dev.cohash.common.plan.Expressions.getVariables;

import com.google.common.collect.Sets;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.join.JoinGraph.DependentJoin;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Orders joins by the schema's keys. The deepest child table is the probe input. Each
 * <i>lookup</i>, a relation that matches at most one row, such as a parent or a dimension, is
 * joined as a right input that has its own lookups nested inside, so that they are evaluated once
 * per parent row.
 */
public final class JoinOrderer {
  private static final double MAX_PRODUCT_ROW_COUNT = 1_000_000;

  private final PlannerContext context;
  private final RelationEstimator estimator;
  private final JoinGraph graph;
  private final boolean hasLocalRelation;

  private JoinOrderer(JoinGraph graph, PlannerContext context) {
    this.context = context;
    this.estimator = new RelationEstimator(context);
    this.graph = graph;
    this.hasLocalRelation = graph.relations.stream().anyMatch(estimator::isLocal);
  }

  public static PlanNode orderJoins(PlanNode plan, PlannerContext context) {
    if (!JoinGraph.isJoinTree(plan)) {
      return Rewrites.mapInputs(plan, input -> orderJoins(input, context));
    }
    JoinGraph graph = new JoinGraph(plan, relation -> orderJoins(relation, context));
    PlanNode joined = new JoinOrderer(graph, context).joinAllRelations();
    return new PlanNode.Project(joined, graph.getAssignments(plan.getOutputs()));
  }

  private PlanNode joinAllRelations() {
    PlanNode probe =
        Collections.max(
            graph.relations,
            Comparator.comparing(estimator::isLocal)
                .thenComparingInt(estimator::getHierarchyDepth)
                .thenComparingDouble(estimator::estimateUnfilteredRowCount));
    PlanNode tree = joinLookups(takeRelation(probe), List.of());
    while (!graph.relations.isEmpty()) {
      PlanNode next = takeRelation(selectNextRelation(tree));
      PlanNode build = connectRelation(tree, joinLookups(next, List.of(tree)));
      tree = joinLookups(joinInner(tree, build), List.of());
    }
    while (!graph.dependentJoins.isEmpty()) {
      tree = joinDependent(tree, graph.dependentJoins.getFirst());
    }
    return tree;
  }

  /**
   * Extends {@code start} by all that does not repeat its rows; it is nested in {@code enclosing}.
   */
  private PlanNode joinLookups(PlanNode start, List<PlanNode> enclosing) {
    PlanNode tree = start;
    while (true) {
      PlanNode current = tree;
      List<PlanNode> nested = new ArrayList<>(enclosing);
      nested.add(current);
      List<PlanNode> lookups = new ArrayList<>();
      for (Optional<PlanNode> lookup = findLookup(current, enclosing);
          lookup.isPresent();
          lookup = findLookup(current, enclosing)) {
        lookups.add(joinLookups(takeRelation(lookup.get()), nested));
      }
      // The parent is first, as its filter prunes ranges of child rows; then the most selective.
      lookups.sort(
          Comparator.comparing((PlanNode lookup) -> !estimator.isLocal(lookup))
              .thenComparingDouble(estimator::estimateSelectivity));
      for (PlanNode lookup : lookups) {
        tree = joinInner(tree, lookup);
      }
      if (lookups.isEmpty()) {
        Optional<DependentJoin> dependent = findDependentJoin(tree);
        if (dependent.isEmpty()) {
          return tree;
        }
        tree = joinDependent(tree, dependent.get());
      }
    }
  }

  /**
   * A condition such as {@code fact.day = a.x + b.y} connects {@code tree} with neither small
   * relation alone. Returns their product in place of {@code relation}, if that is small too.
   */
  private PlanNode connectRelation(PlanNode tree, PlanNode relation) {
    if (estimator.isLocal(relation)
        || !getKeys(tree, relation).isEmpty()
        || isConnected(tree, relation)) {
      return relation;
    }
    double maxRowCount =
        Math.min(MAX_PRODUCT_ROW_COUNT, estimator.estimateRowCount(tree))
            / estimator.estimateUnfilteredRowCount(relation);
    return graph.relations.stream()
        .filter(
            other ->
                !estimator.isLocal(other)
                    && estimator.estimateUnfilteredRowCount(other) <= maxRowCount)
        .filter(
            other ->
                isConnected(
                    tree,
                    new PlanNode.Join(JoinType.INNER, relation, other, List.of(), Literal.TRUE)))
        .findFirst()
        .map(other -> joinInner(relation, takeRelation(other)))
        .orElse(relation);
  }

  private Optional<PlanNode> findLookup(PlanNode tree, List<PlanNode> enclosing) {
    // A relation that an enclosing tree can look up itself is nested only if it is a parent.
    return graph.relations.stream()
        .filter(relation -> isLookup(tree, relation))
        .filter(
            relation ->
                estimator.isLocal(relation)
                    || enclosing.stream().noneMatch(outer -> isLookup(outer, relation)))
        .max(Comparator.comparingInt(estimator::getHierarchyDepth));
  }

  private boolean isLookup(PlanNode tree, PlanNode relation) {
    List<JoinKey> keys = getKeys(tree, relation);
    return context.getProperties(relation).isUnique(Joins.getRightKeys(keys))
        && (!keys.isEmpty() || isConnected(tree, relation))
        && canJoinInPlace(tree, relation, keys);
  }

  /** Returns false if the join would have to move either input to the other's site. */
  private boolean canJoinInPlace(PlanNode tree, PlanNode relation, List<JoinKey> keys) {
    if (!estimator.isLocal(tree)) {
      return !hasLocalRelation || !context.getProperties(relation).isPartitioned();
    }
    return !estimator.isLocal(relation)
        || Joins.isColocated(context.getProperties(tree), context.getProperties(relation), keys);
  }

  private Optional<DependentJoin> findDependentJoin(PlanNode tree) {
    Set<Variable> outputs = new HashSet<>(tree.getOutputs());
    for (DependentJoin dependent : graph.dependentJoins) {
      if (!outputs.containsAll(dependent.leftVariables())) {
        continue;
      }
      PlanNode.Join join = createJoin(tree, dependent);
      boolean repeatsRows =
          join.type() == JoinType.LEFT
              && !context.getProperties(join.right()).isUnique(Joins.getRightKeys(join.keys()));
      if (!repeatsRows
          && !dependent.leftVariables().isEmpty()
          && canJoinInPlace(join.left(), join.right(), join.keys())) {
        return Optional.of(dependent);
      }
    }
    return Optional.empty();
  }

  private PlanNode selectNextRelation(PlanNode tree) {
    List<Predicate<PlanNode>> preferences =
        List.of(
            relation ->
                !getKeys(tree, relation).isEmpty()
                    && canJoinInPlace(tree, relation, getKeys(tree, relation)),
            relation ->
                !estimator.isLocal(relation)
                    && isConnected(tree, relation)
                    && !isLaterLookup(tree, relation),
            relation -> !getKeys(tree, relation).isEmpty(),
            relation -> isConnected(tree, relation),
            _ -> true);
    return preferences.stream()
        .flatMap(
            preference ->
                graph.relations.stream()
                    .filter(preference)
                    .min(Comparator.comparingDouble(estimator::estimateRowCount))
                    .stream())
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether another relation, which has keys with {@code tree}, can look it up. */
  private boolean isLaterLookup(PlanNode tree, PlanNode relation) {
    return graph.relations.stream()
        .filter(other -> !other.equals(relation) && !getKeys(tree, other).isEmpty())
        .map(other -> Joins.getRightKeys(getKeys(other, relation)))
        .anyMatch(keys -> !keys.isEmpty() && context.getProperties(relation).isUnique(keys));
  }

  /** Removes {@code relation} from the graph, and filters it by what needs no other relation. */
  private PlanNode takeRelation(PlanNode relation) {
    graph.relations.remove(relation);
    List<Variable> outputs = relation.getOutputs();
    List<Expression> conjuncts = takeConjuncts(new HashSet<>(outputs));
    for (Set<Variable> members : graph.equivalenceClasses) {
      List<Variable> own = outputs.stream().filter(members::contains).toList();
      for (int index = 1; index < own.size(); index++) {
        conjuncts.add(
            Expressions.createComparison(ScalarFunction.EQUAL, own.getFirst(), own.get(index)));
      }
    }
    return Plans.createFilter(relation, Expressions.createAnd(conjuncts));
  }

  private PlanNode joinInner(PlanNode left, PlanNode right) {
    List<Expression> conjuncts = new ArrayList<>();
    getKeys(left, right).forEach(key -> conjuncts.add(Joins.createKeyComparison(key)));
    conjuncts.addAll(takeConjuncts(getOutputs(left, right)));
    return Joins.createKeyedJoin(JoinType.INNER, left, right, conjuncts, context);
  }

  private PlanNode joinDependent(PlanNode tree, DependentJoin dependent) {
    graph.dependentJoins.remove(dependent);
    PlanNode join = createJoin(tree, dependent);
    return Plans.createFilter(
        join, Expressions.createAnd(takeConjuncts(new HashSet<>(join.getOutputs()))));
  }

  private PlanNode.Join createJoin(PlanNode tree, DependentJoin dependent) {
    return Joins.createKeyedJoin(
        dependent.type(), tree, dependent.right(), dependent.conjuncts(), context);
  }

  private List<Expression> takeConjuncts(Set<Variable> available) {
    List<Expression> taken = new ArrayList<>();
    graph.conjuncts.removeIf(item -> available.containsAll(getVariables(item)) && taken.add(item));
    return taken;
  }

  /** Returns one equality for each equivalence class that has members in both inputs. */
  private List<JoinKey> getKeys(PlanNode left, PlanNode right) {
    List<Variable> leftOutputs = left.getOutputs();
    List<Variable> rightOutputs = right.getOutputs();
    List<JoinKey> keys = new ArrayList<>();
    for (Set<Variable> members : graph.equivalenceClasses) {
      Optional<Variable> leftKey = leftOutputs.stream().filter(members::contains).findFirst();
      Optional<Variable> rightKey = rightOutputs.stream().filter(members::contains).findFirst();
      if (leftKey.isPresent() && rightKey.isPresent()) {
        keys.add(new JoinKey(leftKey.get(), rightKey.get(), false));
      }
    }
    return keys;
  }

  /** Returns whether joining the inputs lets a further conjunct be evaluated. */
  private boolean isConnected(PlanNode left, PlanNode right) {
    Set<Variable> outputs = getOutputs(left, right);
    return graph.conjuncts.stream()
        .map(Expressions::getVariables)
        .anyMatch(
            variables ->
                outputs.containsAll(variables)
                    && !Collections.disjoint(variables, left.getOutputs())
                    && !Collections.disjoint(variables, right.getOutputs()));
  }

  private static Set<Variable> getOutputs(PlanNode left, PlanNode right) {
    return Sets.union(new HashSet<>(left.getOutputs()), new HashSet<>(right.getOutputs()));
  }
}
