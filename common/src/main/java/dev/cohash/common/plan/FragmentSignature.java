package dev.cohash.common.plan;

import com.google.common.base.Suppliers;
import dev.cohash.common.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the fragments of one query, regardless of their variable ids. Thread-safe. */
public final class FragmentSignature {
  private final Fragment fragment;
  private final Supplier<List<PlanNode>> renumberedPlans;

  public FragmentSignature(Fragment fragment) {
    this.fragment = fragment;
    renumberedPlans =
        Suppliers.memoize(
            () ->
                Stream.concat(Stream.of(fragment.plan()), Stream.ofNullable(fragment.mergePlan()))
                    .map(Plans::renumberVariables)
                    .toList());
  }

  /** Returns whether both fragments compute the same result from the same partitions. */
  public boolean isEquivalentTo(FragmentSignature other) {
    return fragment.rangeKeyIndexes().equals(other.fragment.rangeKeyIndexes())
        && fragment.isPilot() == other.fragment.isPilot()
        && Objects.equals(fragment.sink(), other.fragment.sink())
        && renumberedPlans.get().equals(other.renumberedPlans.get())
        && haveEqualRows(fragment.inputs(), other.fragment.inputs());
  }

  private static boolean haveEqualRows(List<Batch> first, List<Batch> second) {
    return first.size() == second.size()
        && IntStream.range(0, first.size())
            .allMatch(
                index -> Arrays.equals(first.get(index).toBytes(), second.get(index).toBytes()));
  }
}
