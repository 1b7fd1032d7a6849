package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextInterner;
import dev.cohash.common.vector.TextVector;
import dev.cohash.engine.column.NarrowCodes;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.TextTranslator;
import dev.cohash.storage.table.TableSnapshot;
import org.jspecify.annotations.Nullable;

/** Interns a text column. Its codes get their width once all entries are known. */
final class TextColumnBuilder implements StepwiseBuilder<CachedColumn> {
  private final TableColumn column;
  private final ArrayAllocator allocator;
  private final TextInterner interner;
  private final TextTranslator translator;
  private int[] codes = {};
  private boolean hasNulls;
  private int nextOrdinal;

  TextColumnBuilder(TableColumn column, ArrayAllocator allocator) {
    this.column = column;
    this.allocator = allocator;
    interner = new TextInterner(allocator);
    translator = new TextTranslator(interner, true);
  }

  @Override
  public @Nullable Result<CachedColumn> runStep(TableSnapshot table) {
    int rowCount = table.getOrdinalCount();
    codes = allocator.growArray(codes, rowCount);
    int count = Math.min(CHUNK_SIZE, rowCount - nextOrdinal);
    TextVector chunk = (TextVector) column.createReader().readRange(table, nextOrdinal, count);
    int[] buffer = new int[count];
    int[] ids = translator.translateCodes(chunk, count, buffer);
    NarrowColumn.encodeRows(
        new TextVector(ids, chunk.nulls(), interner.getDictionary()), 0, count, buffer);
    System.arraycopy(buffer, 0, codes, nextOrdinal, count);
    hasNulls |= chunk.nulls() != null;
    nextOrdinal += count;
    if (nextOrdinal < rowCount) {
      return null;
    }
    allocator.reserveBytes(interner.countCopiedBytes());
    TextDictionary dictionary = interner.copyDictionary();
    int maxCode = dictionary.getEntryCount();
    NarrowCodes narrowCodes = NarrowCodes.createCodes(rowCount, maxCode, allocator);
    narrowCodes.setCodes(codes, rowCount, null, 0);
    return new Result<>(
        new CachedColumn.Narrow(new NarrowColumn(narrowCodes, 0, maxCode, hasNulls, dictionary)),
        interner.countCopiedBytes() + NarrowCodes.countBytes(rowCount, maxCode));
  }
}
