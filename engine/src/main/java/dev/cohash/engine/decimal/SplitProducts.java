package dev.cohash.engine.decimal;

import dev.cohash.common.vector.ObjectVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The products of the rows of two batches, which {@link SplitSums} adds without computing them. */
public record SplitProducts(SplitDecimals left, SplitDecimals right)
    implements ObjectVector.Unboxed {
  @Override
  public @Nullable Object[] boxValues() {
    @Nullable Object[] values = new Object[left.rowCount];
    Arrays.setAll(values, row -> left.boxRow(row).multiply(right.boxRow(row)));
    return values;
  }
}
