package dev.cohash.common.analysis;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is proven about the rows of a plan: keys, functional dependencies, nullability, lineage and
 * partitions. Facts about variables that a Project has dropped are kept, since they link others.
 * Only {@link PropertyDeriver} modifies an instance, before it is returned.
 */
public final class PlanProperties {
  /** Rows that agree on {@code determinant}, NULL matching NULL, agree on {@code dependents}. */
  record Dependency(Collection<Variable> determinant, Collection<Variable> dependents) {}

  final Set<Variable> nonNullVariables = new HashSet<>();
  final Set<Variable> nullVariables = new HashSet<>();
  final Map<Variable, ColumnReference> sourceColumns = new HashMap<>();
  final List<Dependency> dependencies = new ArrayList<>();
  final List<PartitionKey> partitionKeys = new ArrayList<>();
  final List<Periods> periods = new ArrayList<>();

  /** No two rows agree on these variables; null if no such set is known. */
  @Nullable Set<Variable> rowKey;

  boolean partitioned;

  PlanProperties() {}

  /** Derives the properties of one plan. For many nodes, share a {@link PropertyDeriver}. */
  public static PlanProperties deriveProperties(PlanNode plan, Catalog catalog, Manifest manifest) {
    return new PropertyDeriver(catalog, manifest).getProperties(plan);
  }

  /**
   * Returns whether the plan scans a partitioned table other than through a Gather or Broadcast.
   */
  public boolean isPartitioned() {
    return partitioned;
  }

  /** Returns false if {@code expression}, over the plan's outputs, is proven never to be NULL. */
  public boolean isNullable(Expression expression) {
    return NullAnalysis.isNullable(expression, nonNullVariables);
  }

  /** Returns whether {@code expression} is proven to be NULL in every row. */
  public boolean isAlwaysNull(Expression expression) {
    return NullAnalysis.propagatesNull(expression, nullVariables);
  }

  /** Returns the column of which {@code variable} holds a value, or else NULL. */
  public Optional<ColumnReference> findSourceColumn(Variable variable) {
    return Optional.ofNullable(sourceColumns.get(variable));
  }

  /**
   * Returns whether no two rows agree on {@code variables}; if empty, whether there is at most one.
   */
  public boolean isUnique(Collection<Variable> variables) {
    return rowKey != null && getDependentVariables(variables).containsAll(rowKey);
  }

  /**
   * Returns whether a left row matches at most one row of {@code join}'s right input, which is
   * this.
   */
  public boolean hasOneMatch(PlanNode.Join join) {
    List<Variable> keys = join.keys().stream().map(JoinKey::right).toList();
    return isUnique(keys)
        || periods.stream()
            .anyMatch(
                item ->
                    getDependentVariables(keys).containsAll(item.keys())
                        && item.containsLeftValue(join));
  }

  /** Returns {@code variables} and every variable that they functionally determine. */
  public Set<Variable> getDependentVariables(Collection<Variable> variables) {
    Set<Variable> closure = new HashSet<>(variables);
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Dependency dependency : dependencies) {
        changed |=
            closure.containsAll(dependency.determinant())
                && closure.addAll(dependency.dependents());
      }
    }
    return closure;
  }

  public List<PartitionKey> getPartitionKeys() {
    return partitionKeys;
  }

  /**
   * Returns whether each group of rows that agree on {@code variables} comes from one partition.
   */
  public Locality getLocality(Collection<Variable> variables) {
    Set<Variable> determined = getDependentVariables(variables);
    determined.retainAll(nonNullVariables);
    Locality locality = new Locality.Spanning();
    for (PartitionKey key : partitionKeys) {
      if (key.kind() == PartitionKey.Kind.SPLIT_KEY) {
        continue;
      }
      Optional<List<Variable>> nullable = findNullableColumns(key, determined, variables);
      if (nullable.isPresent() && nullable.get().isEmpty()) {
        return new Locality.Confined(key.tableId());
      }
      if (nullable.isPresent() && locality instanceof Locality.Spanning) {
        locality = new Locality.ConfinedUnlessNull(key.tableId(), nullable.get());
      }
    }
    return locality;
  }

  /**
   * Returns whether the rows with one non-NULL value of {@code argument} in a group of {@code keys}
   * are in one partition, so that the distinct counts of the partitions add up.
   */
  public boolean confinesValues(Expression argument, List<Variable> keys) {
    List<Variable> variables = new ArrayList<>(keys);
    if (Expressions.stripLosslessCasts(argument) instanceof Variable variable) {
      variables.add(variable);
    }
    return switch (getLocality(variables)) {
      case Locality.Confined _ -> true;
      case Locality.ConfinedUnlessNull confined ->
          Collections.disjoint(confined.nullableVariables(), keys);
      case Locality.Spanning _ -> false;
    };
  }

  /**
   * Returns the variables that must not be NULL for {@code key} to apply; empty if it never does.
   */
  private static Optional<List<Variable>> findNullableColumns(
      PartitionKey key, Set<Variable> determinedNonNull, Collection<Variable> variables) {
    List<Variable> nullable = new ArrayList<>();
    for (Set<Variable> column : key.columns()) {
      if (column.stream().noneMatch(determinedNonNull::contains)) {
        Optional<Variable> member = variables.stream().filter(column::contains).findFirst();
        if (member.isEmpty()) {
          return Optional.empty();
        }
        nullable.add(member.get());
      }
    }
    return Optional.of(nullable);
  }

  PlanProperties createCopy() {
    PlanProperties copy = new PlanProperties();
    copy.nonNullVariables.addAll(nonNullVariables);
    copy.nullVariables.addAll(nullVariables);
    copy.sourceColumns.putAll(sourceColumns);
    copy.dependencies.addAll(dependencies);
    copy.partitionKeys.addAll(partitionKeys);
    copy.periods.addAll(periods);
    copy.rowKey = rowKey;
    copy.partitioned = partitioned;
    return copy;
  }

  void addDependency(Collection<Variable> determinant, Collection<Variable> dependents) {
    dependencies.add(new Dependency(determinant, dependents));
  }

  /** Records that {@code first} and {@code second} are not distinct in any row. */
  void addEquivalence(Variable first, Variable second) {
    addDependency(List.of(first), List.of(second));
    addDependency(List.of(second), List.of(first));
    addPartitionKeyAlias(first, second);
    addPartitionKeyAlias(second, first);
    if (nonNullVariables.contains(first) || nonNullVariables.contains(second)) {
      nonNullVariables.addAll(List.of(first, second));
    }
  }

  /** Records that {@code alias} equals {@code variable} in every row in which it is not NULL. */
  void addPartitionKeyAlias(Variable variable, Variable alias) {
    partitionKeys.replaceAll(
        key ->
            key.replaceColumns(
                key.columns().stream()
                    .map(column -> column.contains(variable) ? addMember(column, alias) : column)
                    .toList()));
  }

  private static Set<Variable> addMember(Set<Variable> variables, Variable member) {
    Set<Variable> extended = new LinkedHashSet<>(variables);
    extended.add(member);
    return extended;
  }
}
