package dev.cohash.demo.retail;

import picocli.CommandLine.Option;

/** The command-line options that determine a retail data set. */
public final class RetailOptions {
  @Option(
      names = "--lines",
      paramLabel = "COUNT",
      description = "Line items in three years of history, approximately.")
  private long lineCount;

  @Option(
      names = "--batches",
      paramLabel = "COUNT",
      description = "The history is cut into this many batches, in time order.")
  private int batchCount;

  @Option(names = "--seed", paramLabel = "SEED")
  private long seed = 1;

  @Option(
      names = "--heavy-keys",
      paramLabel = "COUNT",
      description = "Customers who each place 3%% of all orders.")
  private int heavyKeyCount;

  public RetailOptions(long defaultLineCount, int defaultBatchCount) {
    lineCount = defaultLineCount;
    batchCount = defaultBatchCount;
  }

  public RetailGenerator createGenerator() {
    return new RetailGenerator(new RetailSpec(seed, lineCount, heavyKeyCount));
  }

  public int getBatchCount() {
    return batchCount;
  }
}
