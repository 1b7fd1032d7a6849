package dev.cohash.load.routing;

import com.google.common.collect.Streams;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.TaskWindow;
import dev.cohash.load.spool.RowPage;
import dev.cohash.load.spool.SpooledPage;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The rows that a batch writes to one table, numbered from 0 across their pages. Thread-safe. */
final class TableRows {
  /** Computes a result from the page whose first row has {@code firstRowNumber}. */
  interface PageTask<T> {
    T processPage(SpooledPage page, long firstRowNumber);
  }

  private final LoadContext context;
  private final Table table;
  private final List<SpooledPage> pages;
  private final long[] firstRowNumbers;

  /** Selects the pages of {@code table} among {@code allPages}. */
  TableRows(LoadContext context, Table table, Iterable<SpooledPage> allPages) {
    this.context = context;
    this.table = table;
    pages = Streams.stream(allPages).filter(page -> page.getTable().id() == table.id()).toList();
    firstRowNumbers = new long[pages.size() + 1];
    for (int index = 0; index < pages.size(); index++) {
      firstRowNumbers[index + 1] = firstRowNumbers[index] + pages.get(index).getRowCount();
    }
  }

  Table getTable() {
    return table;
  }

  long getRowCount() {
    return firstRowNumbers[pages.size()];
  }

  long estimateByteCount(List<Integer> columnIndexes) {
    return pages.stream().mapToLong(page -> page.estimateByteCount(columnIndexes)).sum();
  }

  /** Returns whether any row may replace a stored one. */
  boolean hasUpserts() {
    return !table.primaryKey().isEmpty()
        && pages.stream().anyMatch(page -> page.getOnConflict() == ConflictAction.REPLACE);
  }

  /** Runs {@code task} on all pages in parallel, and consumes the results here, in order. */
  <T> void processPages(PageTask<T> task, Consumer<T> resultConsumer) {
    try (TaskWindow<T> tasks =
        new TaskWindow<>(context.cpuExecutor(), context.getWindowSize(), resultConsumer)) {
      IntStream.range(0, pages.size())
          .forEach(
              index -> {
                context.checkCancellation();
                tasks.submitTask(() -> task.processPage(pages.get(index), firstRowNumbers[index]));
              });
      tasks.finishTasks();
    }
  }

  ConflictAction getOnConflict(long rowNumber) {
    return pages.get(findPageIndex(rowNumber)).getOnConflict();
  }

  String describeRow(long rowNumber, List<Integer> columnIndexes) {
    return readRow(rowNumber).describeRow(0, columnIndexes);
  }

  SqlException createKeyConflict(long rowNumber, String reason) {
    return readRow(rowNumber).createKeyConflict(0, reason);
  }

  private RowPage readRow(long rowNumber) {
    int pageIndex = findPageIndex(rowNumber);
    return pages
        .get(pageIndex)
        .readPage()
        .selectRows(new int[] {(int) (rowNumber - firstRowNumbers[pageIndex])});
  }

  private int findPageIndex(long rowNumber) {
    int position = Arrays.binarySearch(firstRowNumbers, rowNumber);
    return position >= 0 ? position : ~position - 1;
  }
}
