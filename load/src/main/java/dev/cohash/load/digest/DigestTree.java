package dev.cohash.load.digest;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A sum of hashes in which some terms have alternatives. Its totals add the node's own sum to one
 * total of one option of each choice. Thread-safe.
 */
final class DigestTree {
  /** Bounds the combinations of options that are compared. */
  private static final int MAX_TOTAL_COUNT = 1 << 16;

  private final Map<Object, Map<Object, DigestTree>> optionsByChoice = new LinkedHashMap<>();
  private HashSum sum = HashSum.ZERO;

  synchronized DigestTree getOption(Object choice, Object option) {
    return optionsByChoice
        .computeIfAbsent(choice, _ -> new LinkedHashMap<>())
        .computeIfAbsent(option, _ -> new DigestTree());
  }

  synchronized void addSum(HashSum term) {
    sum = sum.addSum(term);
  }

  /** The first total takes the first option of every choice. */
  synchronized List<HashSum> listTotals() {
    List<HashSum> totals = List.of(sum);
    for (Map<Object, DigestTree> options : optionsByChoice.values()) {
      List<HashSum> terms =
          options.values().stream().flatMap(option -> option.listTotals().stream()).toList();
      totals =
          totals.stream()
              .flatMap(total -> terms.stream().map(total::addSum))
              .distinct()
              .limit(MAX_TOTAL_COUNT)
              .toList();
    }
    return totals;
  }
}
