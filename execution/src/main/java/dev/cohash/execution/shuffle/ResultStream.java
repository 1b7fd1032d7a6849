package dev.cohash.execution.shuffle;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.math.LongMath;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the pages of a result from the nodes, and runs the final plan on one at a time. */
final class ResultStream {
  /** The most pages that are requested and not yet consumed. */
  private static final int PREFETCH_COUNT = 4;

  /** The usual size of a page, which is charged from before its request. */
  private static final long PAGE_BYTES = 2 << 20;

  private final Iterator<Supplier<CompletableFuture<byte[]>>> unreadPages;
  private final Queue<CompletableFuture<byte[]>> reads = new ArrayDeque<>();
  private final ExecutionContext context;
  private final ExecutionLimits limits;

  ResultStream(List<Supplier<CompletableFuture<byte[]>>> pages, ExecutionContext context) {
    this.context = context;
    limits = new ExecutionLimits(context.cancellation(), context.memory());
    unreadPages = pages.iterator();
  }

  /** Returns the rows of {@code node}: projections, filters and limits over the pages. */
  Iterator<Batch> openPlan(PlanNode node) {
    if (node instanceof PlanNode.Input) {
      return new PageIterator();
    }
    PlanNode input = node.getInputs().getFirst();
    Iterator<Batch> pages = openPlan(input);
    if (node instanceof PlanNode.Limit limit) {
      return new LimitIterator(pages, limit);
    }
    checkArgument(
        node instanceof PlanNode.Project || node instanceof PlanNode.Filter,
        "node cannot run per page: %s",
        node);
    PlanNode plan = node.replaceInputs(List.of(new PlanNode.Input(0, input.getOutputs())));
    return Iterators.transform(pages, page -> Engine.executePlan(plan, List.of(page), context));
  }

  private final class PageIterator extends AbstractIterator<Batch> {
    /** For the page that was returned last, which the caller has consumed by its next call. */
    private long consumedBytes;

    @Override
    protected @Nullable Batch computeNext() {
      limits.releaseBytes(consumedBytes);
      while (reads.size() < PREFETCH_COUNT && unreadPages.hasNext()) {
        limits.reserveBytes(PAGE_BYTES);
        reads.add(unreadPages.next().get());
      }
      if (reads.isEmpty()) {
        return endOfData();
      }
      byte[] page = QueryFutures.awaitResult(reads.remove());
      long decodedBytes = Batch.getDecodedByteCount(page);
      limits.reserveBytes(decodedBytes);
      consumedBytes = PAGE_BYTES + decodedBytes;
      return Batch.fromBytes(page);
    }
  }

  private static final class LimitIterator extends AbstractIterator<Batch> {
    private final Iterator<Batch> pages;

    // Both are relative to the first row of the next page.
    private long start;
    private long end;

    LimitIterator(Iterator<Batch> pages, PlanNode.Limit limit) {
      this.pages = pages;
      start = limit.offset();
      end = LongMath.saturatedAdd(start, Objects.requireNonNullElse(limit.count(), Long.MAX_VALUE));
    }

    @Override
    protected @Nullable Batch computeNext() {
      if (end <= 0 || !pages.hasNext()) {
        return endOfData();
      }
      Batch page = pages.next();
      int rowCount = page.rowCount();
      ResultRows rows =
          ResultRows.fromBatch(page)
              .selectRows(Math.clamp(start, 0, rowCount), Math.clamp(end, 0, rowCount), false);
      start -= rowCount;
      end -= rowCount;
      return rows.toBatch();
    }
  }
}
