package dev.cohash.engine.spill;

import com.google.common.math.LongMath;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.slice.EncodedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan over {@link EncodedRows}. It represents stored rows, and the output of
 * each operator that may spill, as further inputs of the plan. Confined to one thread.
 */
public final class SpillingExecution {
  /** A sort under a limit of at most this many rows keeps only those, and needs no spilling. */
  private static final long MAX_TOP_ROW_COUNT = 1 << 16;

  /** Opens an input, with resources that last as long as {@code scope}. */
  interface Source {
    ChunkReader openReader(SpillScope scope);
  }

  private final PlanOpener opener;
  private final int firstInputIndex;
  private final List<Source> sources = new ArrayList<>();
  private final Map<Integer, EncodedRows> rowsByInputIndex = new HashMap<>();
  private long lastHashSeed;
  private int nextVariableId = Integer.MIN_VALUE;

  private SpillingExecution(PlanOpener opener, int firstInputIndex) {
    this.opener = opener;
    this.firstInputIndex = firstInputIndex;
  }

  /** Opens {@code plan}, whose inputs from {@code firstInputIndex} on are {@code inputs}. */
  public static ChunkReader openExecution(
      PlanNode plan,
      int firstInputIndex,
      List<EncodedRows> inputs,
      PlanOpener opener,
      SpillScope scope) {
    SpillingExecution execution = new SpillingExecution(opener, firstInputIndex);
    inputs.forEach(rows -> execution.addRows(List.of(), rows));
    return execution.openPlan(execution.replaceOperators(plan, false), scope);
  }

  /** Returns an input that reads {@code rows}. */
  PlanNode addRows(List<Variable> outputs, EncodedRows rows) {
    rowsByInputIndex.put(firstInputIndex + sources.size(), rows);
    return addSource(outputs, scope -> rows.openReader(scope.getLimits()));
  }

  PlanNode addSource(List<Variable> outputs, Source source) {
    sources.add(source);
    return new PlanNode.Input(firstInputIndex + sources.size() - 1, outputs);
  }

  /** Returns an input with the rows of {@code node}, which spills if it must. */
  PlanNode addOperator(PlanNode node) {
    return addOperator(node, false);
  }

  /** {@code hasOneKey} is true if dividing the input of {@code node} by its keys gains nothing. */
  PlanNode addOperator(PlanNode node, boolean hasOneKey) {
    return addSource(node.getOutputs(), scope -> new SpillingReader(this, node, hasOneKey, scope));
  }

  /** Returns the rows of {@code node} if it is a stored input. */
  @Nullable EncodedRows findRows(PlanNode node) {
    return node instanceof PlanNode.Input input ? rowsByInputIndex.get(input.inputIndex()) : null;
  }

  long createHashSeed() {
    return ++lastHashSeed;
  }

  Variable createVariable(DataType type) {
    return new Variable(nextVariableId++, "spilled", type);
  }

  ChunkReader openPlan(PlanNode plan, SpillScope scope) {
    return openPlan(plan, scope, scope.getMemory());
  }

  /** The operators of {@code plan} charge {@code memory}, and its inputs charge {@code scope}. */
  ChunkReader openPlan(PlanNode plan, SpillScope scope, MemoryAccount memory) {
    IntFunction<ChunkReader> streams =
        index -> sources.get(index - firstInputIndex).openReader(scope);
    return isSource(plan)
        ? streams.apply(((PlanNode.Input) plan).inputIndex())
        : opener.openPlan(plan, memory, streams);
  }

  private boolean isSource(PlanNode node) {
    return node instanceof PlanNode.Input input && input.inputIndex() >= firstInputIndex;
  }

  /** Replaces each operator whose state grows with a stored input by {@link #addOperator}. */
  private PlanNode replaceOperators(PlanNode node, boolean isUnderSmallLimit) {
    boolean limitsInput =
        node instanceof PlanNode.Limit(_, long offset, Long count)
            ? count != null && LongMath.saturatedAdd(offset, count) <= MAX_TOP_ROW_COUNT
            : isUnderSmallLimit && node instanceof PlanNode.Project;
    PlanNode replaced = Plans.mapInputs(node, input -> replaceOperators(input, limitsInput));
    boolean hasState =
        switch (node) {
          case PlanNode.Join _, PlanNode.Aggregate _, PlanNode.Window _ -> true;
          case PlanNode.Sort _ -> !isUnderSmallLimit;
          default -> false;
        };
    return hasState && Plans.containsMatch(replaced.getInputs().getLast(), this::isSource)
        ? addOperator(replaced)
        : replaced;
  }
}
