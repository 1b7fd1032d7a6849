package dev.cohash.common.vector;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Boxed values: wide or variable-scale numerics, intervals and arrays. A kernel may supply them as
 * {@link Unboxed}, which are boxed only if a consumer without a kernel reads them.
 */
public final class ObjectVector implements Vector {
  /** The values of a batch in primitive arrays. Confined to the thread that computed them. */
  public interface Unboxed {
    /** Returns the boxed value of each row; that of a NULL row is arbitrary. */
    @Nullable Object[] boxValues();
  }

  private final boolean @Nullable [] nulls;
  private final @Nullable Unboxed unboxed;
  private @Nullable Object @Nullable [] values;

  public ObjectVector(@Nullable Object[] values, boolean @Nullable [] nulls) {
    this.values = values;
    this.nulls = nulls;
    unboxed = null;
  }

  public ObjectVector(Unboxed unboxed, boolean @Nullable [] nulls) {
    this.unboxed = unboxed;
    this.nulls = nulls;
  }

  public @Nullable Object[] values() {
    if (values == null) {
      values = requireNonNull(unboxed).boxValues();
    }
    return values;
  }

  @Override
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  public @Nullable Unboxed findUnboxed() {
    return unboxed;
  }
}
