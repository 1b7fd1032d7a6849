package dev.cohash.common.query;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a result, in pages. A small result is one page in memory, and a large one is spooled
 * to a file, which closing it deletes. Used by one thread at a time.
 */
public final class ResultRows implements AutoCloseable {
  /** {@code reader} returns the {@code rowCount} rows, and may block or fail. */
  public record Page(int rowCount, Supplier<Batch> reader) {}

  private final List<DataType> types;
  private final NavigableMap<Integer, Page> pagesByFirstRow = new TreeMap<>();
  private final int rowCount;
  private final LongSupplier sendBytes;

  /** Null unless the rows are spooled. */
  private final @Nullable Runnable closer;

  private ResultRows(
      List<DataType> types, List<Page> pages, LongSupplier sendBytes, @Nullable Runnable closer) {
    this.types = types;
    this.sendBytes = sendBytes;
    this.closer = closer;
    int firstRow = 0;
    for (Page page : pages) {
      pagesByFirstRow.put(firstRow, page);
      firstRow = Math.addExact(firstRow, page.rowCount());
    }
    rowCount = firstRow;
  }

  public static ResultRows fromBatch(Batch rows) {
    return new ResultRows(
        rows.types(),
        List.of(new Page(rows.rowCount(), () -> rows)),
        rows::estimateSendBytes,
        null);
  }

  /** {@code sendBytes} is the memory that reading and sending one of {@code pages} takes. */
  public static ResultRows fromSpool(
      List<DataType> types, List<Page> pages, long sendBytes, Runnable closer) {
    return new ResultRows(types, pages, () -> sendBytes, closer);
  }

  public List<DataType> getTypes() {
    return types;
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean isSpooled() {
    return closer != null;
  }

  /** Returns about the heap that holding and sending these rows takes. */
  public long estimateSendBytes() {
    return sendBytes.getAsLong();
  }

  /** Returns a lazy stream of the pages. */
  public Stream<Batch> readPages() {
    return pagesByFirstRow.values().stream().map(page -> page.reader().get());
  }

  /** Reads all rows into memory. */
  public Batch toBatch() {
    return Batch.concatenateBatches(types, readPages().toList());
  }

  public @Nullable Object getValue(int rowIndex, int columnIndex) {
    Map.Entry<Integer, Page> entry = requireNonNull(pagesByFirstRow.floorEntry(rowIndex));
    return entry.getValue().reader().get().getValue(rowIndex - entry.getKey(), columnIndex);
  }

  /** Returns rows {@code [start, end)}, which are readable until this object is closed. */
  public ResultRows selectRows(int start, int end, boolean isReversed) {
    List<Page> pages = new ArrayList<>();
    for (int row = start; row < end; row += pages.getLast().rowCount()) {
      Map.Entry<Integer, Page> entry = requireNonNull(pagesByFirstRow.floorEntry(row));
      Page page = entry.getValue();
      pages.add(
          selectPageRows(
              page,
              row - entry.getKey(),
              Math.min(end - entry.getKey(), page.rowCount()),
              isReversed));
    }
    ResultRows view =
        new ResultRows(types, isReversed ? pages.reversed() : pages, sendBytes, () -> {});
    return isSpooled() ? view : fromBatch(view.toBatch());
  }

  @Override
  public void close() {
    if (closer != null) {
      closer.run();
    }
  }

  private static Page selectPageRows(Page page, int start, int end, boolean isReversed) {
    if (end - start == page.rowCount() && !isReversed) {
      return page;
    }
    return new Page(
        end - start,
        () -> {
          int[] rowIndexes = IntStream.range(start, end).toArray();
          if (isReversed) {
            Ints.reverse(rowIndexes);
          }
          return page.reader().get().selectRows(rowIndexes);
        });
  }
}
