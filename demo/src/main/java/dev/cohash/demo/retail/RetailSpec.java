package dev.cohash.demo.retail;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Determines a retail data set.
 *
 * @param lineCount the approximate number of line items in its three years of history
 * @param heavyKeyCount customers who each place 3% of all orders
 */
public record RetailSpec(long seed, long lineCount, int heavyKeyCount) {
  static final int MEAN_LINES_PER_ORDER = 4;

  public RetailSpec {
    checkArgument(lineCount >= 100, "the line count is %s; the minimum is 100", lineCount);
    checkArgument(
        heavyKeyCount >= 0 && heavyKeyCount <= 20,
        "the heavy key count is %s, not 0 to 20",
        heavyKeyCount);
  }

  /** A batch: the orders numbered {@code [start, end)}, and what arrives with them. */
  public record OrderRange(long start, long end) {}

  public long getOrderCount() {
    return lineCount / MEAN_LINES_PER_ORDER;
  }

  public int getProductCount() {
    return Math.clamp(lineCount / 200, 200, 100_000);
  }

  /** Returns one of {@code batchCount} consecutive parts of the history. */
  public OrderRange getHistoryBatch(int batchIndex, int batchCount) {
    checkArgument(
        batchCount >= 1 && batchCount <= getOrderCount(),
        "the batch count is %s, not 1 to %s",
        batchCount,
        getOrderCount());
    return new OrderRange(
        getOrderCount() * batchIndex / batchCount, getOrderCount() * (batchIndex + 1) / batchCount);
  }

  /** Returns one of an endless series of batches that follow the history. */
  public OrderRange getLiveBatch(int batchIndex, long batchLineCount) {
    long orderCount = Math.ceilDiv(batchLineCount, MEAN_LINES_PER_ORDER);
    return new OrderRange(
        getOrderCount() + batchIndex * orderCount, getOrderCount() + (batchIndex + 1) * orderCount);
  }
}
