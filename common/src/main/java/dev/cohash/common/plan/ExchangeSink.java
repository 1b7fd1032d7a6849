package dev.cohash.common.plan;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.List;

/**
 * Sends the rows of a fragment's plan to the ranges of an exchange. Each execution of the plan is
 * one writer, and returns the writer's receipt in place of its rows. The rows of a writer count
 * exactly if the query tree accepts its result.
 */
public record ExchangeSink(long exchangeId, Partitioning partitioning) {
  /** The columns of a result: a row per writer, with its encoded receipt. */
  public static final List<Variable> RECEIPT_OUTPUTS =
      List.of(new Variable(0, "receipt", DataType.TEXT));

  /** Assigns a range to each row. Its variables are outputs of the plan. */
  public sealed interface Partitioning {}

  /** Rows with equal {@code keys} have the same range, in all exchanges of {@code rangeCount}. */
  public record ByHash(List<Variable> keys, int rangeCount) implements Partitioning {}

  /**
   * The range of a row is the number of {@code boundaries} that precede it.
   *
   * @param boundaries sorted, with a column per key
   */
  public record ByOrder(List<SortKey> keys, Batch boundaries) implements Partitioning {}
}
