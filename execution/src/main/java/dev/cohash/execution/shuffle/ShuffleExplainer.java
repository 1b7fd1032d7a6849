package dev.cohash.execution.shuffle;

import com.google.common.primitives.ImmutableDoubleArray;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.PlanPrinter;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.planner.shuffle.KeySample;
import dev.cohash.planner.shuffle.Part;
import dev.cohash.planner.shuffle.ShuffleBackend;
import dev.cohash.planner.shuffle.ShufflePlan;
import dev.cohash.planner.shuffle.ShufflePlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Describes the stages of a shuffle without running them, as if no key were heavy. */
public final class ShuffleExplainer implements ShuffleBackend {
  private final Catalog catalog;
  private final List<String> lines = new ArrayList<>();
  private int stageCount;
  private boolean hasExchange;

  private ShuffleExplainer(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the lines of EXPLAIN for {@code plan}; none if it has no exchange. */
  public static List<String> explainShuffle(ShufflePlan plan) {
    ShuffleExplainer explainer = new ShuffleExplainer(plan.context().getCatalog());
    explainer.lines.add("With exchanges, if every partition responds:");
    explainer.describePlan(
        "Final stage, on the coordinator", ShufflePlanner.shuffleOperators(plan, explainer));
    return explainer.hasExchange ? explainer.lines : List.of();
  }

  /** Returns the plan that would remain after the exchanges of {@code plan}. */
  static PlanNode planFinalStage(ShufflePlan plan) {
    return ShufflePlanner.shuffleOperators(plan, new ShuffleExplainer(plan.context().getCatalog()));
  }

  @Override
  public int exchangeRows(
      List<Part> parts, ExchangeSink.Partitioning partitioning, int rangeCount) {
    hasExchange = true;
    return describeStage(
        parts,
        switch (partitioning) {
          case ExchangeSink.ByHash hash -> "a hash exchange by " + formatKeys(hash.keys());
          case ExchangeSink.ByOrder order ->
              "a range exchange by " + formatKeys(Plans.getSortVariables(order.keys()));
        });
  }

  @Override
  public PlanNode collectRows(List<Part> parts) {
    return new PlanNode.Input(
        describeStage(parts, "the coordinator"), parts.getFirst().plan().getOutputs());
  }

  @Override
  public PlanNode streamRows(List<Part> parts) {
    return new PlanNode.Input(
        describeStage(parts, "a result file on the coordinator"),
        parts.getFirst().plan().getOutputs());
  }

  @Override
  public KeySample sampleKeys(List<Part> parts, List<SortKey> keys) {
    List<DataType> types = keys.stream().map(key -> key.variable().type()).toList();
    return new KeySample(Batch.fromRows(types, List.of()), ImmutableDoubleArray.of());
  }

  private int describeStage(List<Part> parts, String destination) {
    stageCount++;
    for (Part part : parts) {
      String site =
          switch (part.site()) {
            case Part.Coordinator _ -> "the coordinator";
            case Part.Partitions _ -> "every partition";
            case Part.Ranges _ -> "every range";
          };
      describePlan("Stage %d, on %s, to %s".formatted(stageCount, site, destination), part.plan());
    }
    return stageCount;
  }

  private void describePlan(String heading, PlanNode plan) {
    lines.add("  " + heading + ":");
    PlanPrinter.formatPlan(plan, catalog).forEach(line -> lines.add("    " + line));
  }

  private static String formatKeys(List<Variable> keys) {
    return keys.stream().map(Variable::name).collect(Collectors.joining(", ", "(", ")"));
  }
}
