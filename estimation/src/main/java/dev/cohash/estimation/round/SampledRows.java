package dev.cohash.estimation.round;

import com.google.common.collect.Lists;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.HashRange;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A hash sample of the merged rows of a fragment.
 *
 * @param groupDivisor the rows have one in this many groups
 * @param valueDivisor each of those has its totals, and one in this many of its distinct values
 */
public record SampledRows(Batch rows, int groupDivisor, int valueDivisor) {
  public static SampledRows fromSample(GroupSample sample) {
    return new SampledRows(Batch.fromBytes(sample.rows()), sample.divisor(), 1);
  }

  /**
   * Samples {@code results} that have value sets. Their first {@code keyCount} columns are the
   * group keys, and the next is 0 in the row with a group's totals.
   *
   * @param sampler limits the rows with totals
   * @param samplesValues false if the selected groups must keep all their values
   */
  static SampledRows sampleValueSets(
      GroupSampler sampler, List<Batch> results, int keyCount, boolean samplesValues) {
    Fragment fragment = sampler.fragment();
    ExecutionContext context = sampler.context();
    List<Integer> keyIndexes =
        fragment.rangeKeyIndexes().stream().filter(index -> index < keyCount).toList();
    List<Batch> totals = Lists.transform(results, rows -> selectRows(rows, keyCount, true));
    SampledRows groups =
        keyIndexes.isEmpty()
            ? mergeRows(fragment, totals, context)
            : fromSample(
                new GroupSampler(replaceKeys(fragment, keyIndexes), sampler.maxByteCount(), context)
                    .sampleResults(totals));
    HashRange range = new HashRange(0, groups.groupDivisor);
    List<Batch> allValues =
        results.stream()
            .map(rows -> groups.groupDivisor == 1 ? rows : range.selectRows(rows, keyIndexes))
            .map(rows -> selectRows(rows, keyCount, false))
            .toList();
    SampledRows values =
        samplesValues && fragment.rangeKeyIndexes().stream().anyMatch(index -> index > keyCount)
            ? fromSample(
                new GroupSampler(fragment, GroupSampler.DEFAULT_BYTE_COUNT, context)
                    .sampleResults(allValues))
            : mergeRows(fragment, allValues, context);
    return new SampledRows(
        Batch.concatenateBatches(groups.rows.types(), List.of(groups.rows, values.rows)),
        groups.groupDivisor,
        values.groupDivisor);
  }

  private static SampledRows mergeRows(
      Fragment fragment, List<Batch> results, ExecutionContext context) {
    return new SampledRows(Engine.mergeResults(fragment, results, context), 1, 1);
  }

  /** Returns the rows with the totals of their groups, or all others. */
  static Batch selectRows(Batch rows, int setColumnIndex, boolean selectsTotals) {
    long[] setIndexes = ((LongVector) rows.columns().get(setColumnIndex)).values();
    return rows.selectRows(
        IntStream.range(0, rows.rowCount())
            .filter(rowIndex -> (setIndexes[rowIndex] == 0) == selectsTotals)
            .toArray());
  }

  private static Fragment replaceKeys(Fragment fragment, List<Integer> rangeKeyIndexes) {
    return new Fragment(
        fragment.plan(), fragment.mergePlan(), List.of(), List.of(), 1, rangeKeyIndexes);
  }
}
