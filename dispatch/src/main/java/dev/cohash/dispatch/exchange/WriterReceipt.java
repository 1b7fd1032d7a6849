package dev.cohash.dispatch.exchange;

import java.util.List;

/**
 * States that a writer has produced all rows of {@code units}. Each relay verifies that it has
 * received its share.
 *
 * @param incarnation identifies the {@link NodeExchange} that opened the writer
 * @param writerTag the value that its rows carry; unique unless a node opens the generation twice
 * @param rowCounts by the index of the relay in the node's cell
 */
public record WriterReceipt(
    GenerationId generationId,
    int nodeId,
    long incarnation,
    long writerTag,
    List<ExchangeUnit> units,
    List<Long> rowCounts) {}
