package dev.cohash.engine.expression.scalar;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cohash.common.type.Interval;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives uniform numbers from a keyed hash, which reveals nothing of its input without the seed.
 */
final class RandomNumbers {
  private static final int SIGNIFICAND_BITS = 53;

  private RandomNumbers() {}

  /** Returns a number in [0, 1), which is the same for {@code values} that are not distinct. */
  static double computeUniform(long seed, List<?> values) {
    Hasher hasher = Hashing.sipHash24(seed, ~seed).newHasher();
    addValue(hasher, values);
    return Math.scalb(
        (double) (hasher.hash().asLong() >>> (Long.SIZE - SIGNIFICAND_BITS)), -SIGNIFICAND_BITS);
  }

  private static void addValue(Hasher hasher, @Nullable Object value) {
    hasher.putBoolean(value == null);
    switch (value) {
      case null -> {}
      case Long number -> hasher.putLong(number);
      case Double number -> hasher.putLong(Double.doubleToLongBits(number == 0 ? 0 : number));
      case BigDecimal number -> addValue(hasher, number.stripTrailingZeros().toString());
      case Interval interval -> addValue(hasher, interval.getComparisonMicros().toString());
      case String text -> hasher.putInt(text.length()).putUnencodedChars(text);
      case List<?> elements -> {
        hasher.putInt(elements.size());
        elements.forEach(element -> addValue(hasher, element));
      }
      default -> addValue(hasher, value.toString());
    }
  }
}
