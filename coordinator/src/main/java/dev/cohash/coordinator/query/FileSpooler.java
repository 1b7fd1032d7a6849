package dev.cohash.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.query.ResultSpooler;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.spill.SpillFile;
import dev.cohash.storage.spill.SpillSpace;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Spools results to the files of {@code space}, which is closed with a result.
 *
 * @param cancellationCheck runs on the thread of the session before it reads a page from the disk
 */
record FileSpooler(SpillSpace space, Runnable cancellationCheck) implements ResultSpooler {
  /** A cursor's position is an int, which may follow the last row. */
  private static final int MAX_ROW_COUNT = 2_000_000_000;

  /** A page is in memory encoded, decoded and with its label columns. */
  private static final int PAGE_COPY_COUNT = 3;

  @Override
  public ResultRows spoolRows(
      Iterator<Batch> batches, List<DataType> types, UnaryOperator<Batch> finisher) {
    SpillFile file = space.createFile();
    PageCache cache = new PageCache(file, finisher, cancellationCheck);
    List<ResultRows.Page> pages = new ArrayList<>();
    long rowCount = 0;
    long maxPageBytes = 0;
    try {
      while (batches.hasNext()) {
        Batch batch = batches.next();
        rowCount += batch.rowCount();
        if (rowCount > MAX_ROW_COUNT) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the result has more than %d rows".formatted(MAX_ROW_COUNT));
        }
        long offset = file.appendBlock(batch.toPackedBytes());
        pages.add(new ResultRows.Page(batch.rowCount(), () -> cache.readPage(offset)));
        maxPageBytes = Math.max(maxPageBytes, batch.estimateSendBytes());
      }
    } catch (RuntimeException error) {
      file.close();
      throw error;
    }
    return ResultRows.fromSpool(types, pages, PAGE_COPY_COUNT * maxPageBytes, space::close);
  }

  /** Keeps the last page, from which a cursor fetches many times. */
  private static final class PageCache {
    private final SpillFile file;
    private final UnaryOperator<Batch> finisher;
    private final Runnable cancellationCheck;
    private long pageOffset;
    private @Nullable Batch page;

    PageCache(SpillFile file, UnaryOperator<Batch> finisher, Runnable cancellationCheck) {
      this.file = file;
      this.finisher = finisher;
      this.cancellationCheck = cancellationCheck;
    }

    Batch readPage(long offset) {
      if (page == null || offset != pageOffset) {
        cancellationCheck.run();
        page = finisher.apply(Batch.fromBytes(requireNonNull(file.readBlock(offset))));
        pageOffset = offset;
      }
      return page;
    }
  }
}
