package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/** Samples relations whose texts may be far longer than the planner assumes. */
final class TextSampler {
  /** A sample of this many characters for each key has about 16 MB. */
  private static final long MAX_KEY_LENGTH = 1_000;

  private final ShuffleBackend backend;
  private final PlannerContext context;
  private final IdentityHashMap<List<Part>, Double> textBytesByParts = new IdentityHashMap<>();

  TextSampler(ShuffleBackend backend, PlannerContext context) {
    this.backend = backend;
    this.context = context;
  }

  /** Returns the mean bytes of the texts in a row of {@code rows}; 0 if the sample is empty. */
  double measureTextBytes(Relation rows) {
    return rows.isOnCoordinator()
        ? 0
        : textBytesByParts.computeIfAbsent(rows.parts(), _ -> sampleTextBytes(rows));
  }

  /** As {@link ShuffleBackend#sampleKeys}, with only a prefix of each long text. */
  KeySample sampleKeyPrefixes(Relation rows, List<SortKey> keys) {
    List<Assignment> prefixes = new ArrayList<>();
    List<SortKey> prefixKeys = new ArrayList<>();
    for (SortKey key : keys) {
      Variable variable = key.variable();
      if (variable.type().kind() == TypeKind.TEXT || variable.type().kind() == TypeKind.VARCHAR) {
        Expression prefix =
            Call.createCall(
                DataType.TEXT,
                ScalarFunction.LEFT,
                Expressions.createCast(variable, DataType.TEXT),
                new Literal(DataType.INTEGER, MAX_KEY_LENGTH));
        variable = context.copyVariable(variable);
        prefixes.add(new Assignment(variable, Expressions.createCast(prefix, variable.type())));
      }
      prefixKeys.add(new SortKey(variable, key.descending(), key.nullsFirst()));
    }
    return backend.sampleKeys(
        rows.mapPlans(plan -> Plans.appendAssignments(plan, prefixes)).projectParts(), prefixKeys);
  }

  private double sampleTextBytes(Relation rows) {
    List<Assignment> lengths =
        rows.outputs().stream()
            .filter(output -> output.type().kind().isString())
            .map(
                text ->
                    new Assignment(
                        context.createVariable("length", DataType.INTEGER),
                        Call.createCall(
                            DataType.INTEGER,
                            ScalarFunction.OCTET_LENGTH,
                            Expressions.createCast(text, DataType.TEXT))))
            .toList();
    if (lengths.isEmpty()) {
      return 0;
    }
    KeySample sample =
        backend.sampleKeys(
            rows.mapPlans(plan -> new PlanNode.Project(plan, lengths)).projectParts(),
            Exchanges.createAscendingKeys(lengths.stream().map(Assignment::output).toList()));
    double byteCount = 0;
    for (int row = 0; row < sample.weights().length(); row++) {
      for (int column = 0; column < lengths.size(); column++) {
        long length = (Long) Objects.requireNonNullElse(sample.keys().getValue(row, column), 0L);
        byteCount += length * sample.weights().get(row);
      }
    }
    return byteCount / Math.max(1, sample.estimateRowCount());
  }
}
