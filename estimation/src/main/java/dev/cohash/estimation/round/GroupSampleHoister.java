package dev.cohash.estimation.round;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.PlanBounder;
import dev.cohash.estimation.bounds.source.GroupSampleSource;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.types.RowType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Moves a {@link GroupSampleSource} above the windows and aggregates whose keys include the sampled
 * ones. Such an operator has all rows of each of its groups, so it must not scale them, and its
 * output is a sample by the same keys.
 */
record GroupSampleHoister(QueryScope scope) {
  /**
   * One sampling step of the source of {@code site}.
   *
   * @param remainder that source without the step
   * @param aliases for each sampled key, the variables that hold it
   */
  private record Step(PlanNode site, Source remainder, List<Set<Variable>> aliases, int divisor) {
    /** Returns empty unless {@code variables} have an alias of every key. */
    Optional<List<Variable>> findKeys(List<Variable> variables) {
      List<Variable> keys =
          aliases.stream()
              .flatMap(names -> names.stream().filter(variables::contains).limit(1))
              .toList();
      return keys.size() == aliases.size() ? Optional.of(keys) : Optional.empty();
    }

    void addAlias(Variable variable, Variable alias) {
      aliases.stream().filter(names -> names.contains(variable)).forEach(names -> names.add(alias));
    }
  }

  /** Returns {@code sources}, with a further one for each such operator of {@code plan}. */
  Map<PlanNode, Source> hoistSamples(PlanNode plan, Map<PlanNode, Source> sources) {
    if (sources.values().stream().noneMatch(GroupSampleSource.class::isInstance)
        || sources.containsKey(plan)) {
      return sources;
    }
    List<Step> steps =
        plan instanceof PlanNode.Window || plan instanceof PlanNode.Aggregate
            ? listSteps(plan, sources)
            : List.of();
    if (steps.isEmpty()) {
      Map<PlanNode, Source> hoisted = sources;
      for (PlanNode input : plan.getInputs()) {
        hoisted = hoistSamples(input, hoisted);
      }
      return hoisted;
    }
    Step step = steps.getFirst();
    Map<PlanNode, Source> inputs =
        hoistSamples(plan, putSource(sources, step.site, step.remainder));
    Source sampled =
        Source.createTyped(
            context -> new PlanBounder(context, inputs::get).boundPlan(plan),
            context -> new SourceTypes(inputs, RowType.BOUNDED, scope, context).deriveType(plan));
    return putSource(
        sources,
        plan,
        sampled.addUnsampledRows(step.findKeys(plan.getOutputs()).orElseThrow(), step.divisor));
  }

  private static Map<PlanNode, Source> putSource(
      Map<PlanNode, Source> sources, PlanNode node, Source source) {
    Map<PlanNode, Source> changed = new HashMap<>(sources);
    changed.put(node, source);
    return changed;
  }

  /** Returns the steps that select the same rows if they follow {@code node}. */
  private static List<Step> listSteps(PlanNode node, Map<PlanNode, Source> sources) {
    Source source = sources.get(node);
    if (source != null) {
      return listSourceSteps(node, source);
    }
    return switch (node) {
      case PlanNode.Filter filter -> listSteps(filter.input(), sources);
      case PlanNode.Sort sort -> listSteps(sort.input(), sources);
      case PlanNode.Project project -> {
        List<Step> steps = listSteps(project.input(), sources);
        for (Assignment item : project.assignments()) {
          if (item.expression() instanceof Variable variable) {
            steps.forEach(step -> step.addAlias(variable, item.output()));
          }
        }
        yield steps;
      }
      case PlanNode.Join join when join.type() == JoinType.INNER -> {
        List<Step> steps = new ArrayList<>(listSteps(join.left(), sources));
        steps.addAll(listSteps(join.right(), sources));
        for (JoinKey key : join.keys()) {
          steps.forEach(step -> step.addAlias(key.left(), key.right()));
          steps.forEach(step -> step.addAlias(key.right(), key.left()));
        }
        yield steps;
      }
      case PlanNode.Join join when join.type() != JoinType.FULL -> listSteps(join.left(), sources);
      case PlanNode.Window window ->
          retainSteps(listSteps(window.input(), sources), window.partitionBy());
      case PlanNode.Aggregate aggregate ->
          retainSteps(listSteps(aggregate.input(), sources), aggregate.keys());
      default -> List.of();
    };
  }

  private static List<Step> retainSteps(List<Step> steps, List<Variable> keys) {
    return steps.stream().filter(step -> step.findKeys(keys).isPresent()).toList();
  }

  private static List<Step> listSourceSteps(PlanNode site, Source source) {
    if (!(source instanceof GroupSampleSource(Source sampled, List<Variable> keys, int divisor))) {
      return List.of();
    }
    List<Set<Variable>> aliases =
        keys.stream().<Set<Variable>>map(key -> new LinkedHashSet<>(List.of(key))).toList();
    List<Step> steps = new ArrayList<>(List.of(new Step(site, sampled, aliases, divisor)));
    for (Step inner : listSourceSteps(site, sampled)) {
      steps.add(
          new Step(
              site, inner.remainder.addUnsampledRows(keys, divisor), inner.aliases, inner.divisor));
    }
    return List.copyOf(steps);
  }
}
