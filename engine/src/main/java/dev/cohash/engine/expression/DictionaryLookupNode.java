package dev.cohash.engine.expression;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A lookup by the code of a text, with a table for the most recent dictionary. */
final class DictionaryLookupNode extends LookupNode {
  private static final int MAX_ENTRY_COUNT = 1 << 18;

  private @Nullable TextDictionary dictionary;
  private @Nullable Table table;
  private long seenRowCount;

  DictionaryLookupNode(Node key, Expression function, Variable parameter) {
    super(key, function, parameter);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A dictionary's identity is its cache key.
  @Nullable Vector lookUpKeys(Vector keys, int rowCount) {
    TextVector texts = (TextVector) keys;
    if (texts.dictionary() != dictionary) {
      dictionary = texts.dictionary();
      table = null;
      seenRowCount = 0;
    }
    if (table == null) {
      int entryCount = texts.dictionary().getEntryCount();
      seenRowCount += rowCount;
      if (seenRowCount <= entryCount || entryCount > MAX_ENTRY_COUNT) {
        return null;
      }
      int[] codes = new int[entryCount + 1];
      Arrays.setAll(codes, code -> code);
      table =
          buildTable(
              new TextVector(codes, createDomainNulls(entryCount), texts.dictionary()), entryCount);
    }
    return readTable(table, texts.codes(), texts.nulls(), rowCount);
  }
}
