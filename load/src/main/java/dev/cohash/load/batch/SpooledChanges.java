package dev.cohash.load.batch;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.load.RowLocation;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.spool.PageSizes;
import dev.cohash.load.spool.RowPage;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The rows of one statement, in a spool but not yet in a batch. Not thread-safe. */
public record SpooledChanges(List<DeletedKeys.Page> deletions, List<SpooledPage> pages) {
  public SpooledChanges() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  /**
   * Checks and spools the {@code rows} of a change; {@code limitedColumns} are as in {@link
   * ValueLengthCheck}.
   */
  public void spoolRows(
      Table table, RowChange.Kind kind, Batch rows, List<Integer> limitedColumns, SpoolFile spool) {
    for (PageSizes.Range range : PageSizes.divideRows(rows, BatchRows.PAGE_ROW_COUNT)) {
      Batch selected = rows.selectRows(range.listRowIndexes());
      if (kind == RowChange.Kind.DELETE) {
        deletions.add(DeletedKeys.Page.spoolKeys(table, selected, spool));
      } else {
        long[] lineNumbers = new long[selected.rowCount()];
        Arrays.fill(lineNumbers, RowLocation.NO_LINE);
        RowPage page = new RowPage(table, kind.toConflictAction(), selected, lineNumbers);
        ValueLengthCheck.checkRows(table, limitedColumns, selected);
        page.checkNotNullConstraints();
        pages.add(new SpooledPage(page, spool));
      }
    }
  }

  public void addChanges(SpooledChanges other) {
    deletions.addAll(other.deletions);
    pages.addAll(other.pages);
  }

  public boolean isEmpty() {
    return deletions.isEmpty() && pages.isEmpty();
  }
}
