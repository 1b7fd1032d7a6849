package dev.cohash.engine.expression;

import com.google.common.math.LongMath;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.Node;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lookup by the codes of texts, with a table for the most recent dictionaries. The index of a row
 * has one digit per key: its code, or the entry count for NULL.
 */
final class DictionaryLookupNode extends LookupNode {
  private static final int MAX_ENTRY_COUNT = 1 << 18;

  private final @Nullable TextDictionary[] dictionaries;
  private @Nullable LookupTable table;
  private long seenRowCount;

  DictionaryLookupNode(List<Node> keys, Expression function, List<Variable> parameters) {
    super(keys, function, parameters);
    dictionaries = new TextDictionary[keys.size()];
  }

  @Override
  @Nullable Probe probeTable(int rowCount) {
    Vector[] keyValues = new Vector[keys.size()];
    Arrays.setAll(keyValues, index -> keys.get(index).evaluateRows());
    return probeKeys(keyValues, rowCount);
  }

  @SuppressWarnings("ReferenceEquality") // A dictionary's identity is its cache key.
  private @Nullable Probe probeKeys(Vector[] keys, int rowCount) {
    long combinationCount = 1;
    for (int index = 0; index < keys.length; index++) {
      TextDictionary dictionary = ((TextVector) keys[index]).dictionary();
      combinationCount = LongMath.saturatedMultiply(combinationCount, getRadix(keys[index]));
      if (dictionary != dictionaries[index]) {
        dictionaries[index] = dictionary;
        table = null;
        seenRowCount = 0;
      }
    }
    if (table == null) {
      seenRowCount += rowCount;
      if (seenRowCount < combinationCount || combinationCount - 1 > MAX_ENTRY_COUNT) {
        return null;
      }
      table =
          buildTable(listCombinations(keys, (int) combinationCount), (int) combinationCount - 1);
    }
    if (keys.length == 1) {
      return new Probe(table, ((TextVector) keys[0]).codes(), keys[0].nulls());
    }
    int[] indexes = indexBuffers.getInts(rowCount);
    Arrays.fill(indexes, 0, rowCount, 0);
    for (Vector key : keys) {
      appendDigits((TextVector) key, indexes, rowCount);
    }
    return new Probe(table, indexes, null);
  }

  private static int getRadix(Vector key) {
    return ((TextVector) key).dictionary().getEntryCount() + 1;
  }

  private static void appendDigits(TextVector key, int[] indexes, int rowCount) {
    int radix = getRadix(key);
    int[] codes = key.codes();
    boolean[] nulls = key.nulls();
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = indexes[row] * radix + (nulls != null && nulls[row] ? radix - 1 : codes[row]);
    }
  }

  private static Vector[] listCombinations(Vector[] keys, int combinationCount) {
    Vector[] domain = new Vector[keys.length];
    int stride = combinationCount;
    for (int index = 0; index < keys.length; index++) {
      int radix = getRadix(keys[index]);
      stride /= radix;
      int[] codes = new int[combinationCount];
      boolean[] nulls = new boolean[combinationCount];
      for (int row = 0; row < combinationCount; row++) {
        codes[row] = row / stride % radix;
        nulls[row] = codes[row] == radix - 1;
      }
      domain[index] = new TextVector(codes, nulls, ((TextVector) keys[index]).dictionary());
    }
    return domain;
  }
}
