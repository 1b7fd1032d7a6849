package dev.cohash.system.sql;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** The random choices of one generated query, and its unique aliases. */
final class RandomSource {
  private final SplittableRandom random;
  private int aliasCount;

  RandomSource(long seed) {
    this.random = new SplittableRandom(seed);
  }

  int nextInt(int bound) {
    return random.nextInt(bound);
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  String pickText(String... choices) {
    return pickItem(List.of(choices));
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  final <T> T pickResult(Supplier<T>... choices) {
    return choices[random.nextInt(choices.length)].get();
  }

  String createAlias(String prefix) {
    return prefix + aliasCount++;
  }
}
