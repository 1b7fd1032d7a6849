package dev.cohash.demo.retail;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A distribution over a few names. */
record Categorical(List<String> names, double[] cumulativeWeights) {
  static final Categorical REGIONS =
      fromWeights(
          List.of(
              "northeast",
              "southeast",
              "midwest",
              "southwest",
              "west",
              "northwest",
              "mountain",
              "islands"),
          22,
          20,
          18,
          14,
          14,
          7,
          4,
          1);
  static final Categorical STORE_FORMATS =
      fromWeights(List.of("supermarket", "express", "hypermarket", "outlet"), 50, 25, 17, 8);
  static final Categorical CATEGORIES =
      fromWeights(
          List.of(
              "grocery",
              "beverages",
              "household",
              "beauty",
              "apparel",
              "toys",
              "sports",
              "garden",
              "pets",
              "office",
              "electronics",
              "furniture"),
          20,
          12,
          11,
          9,
          10,
          6,
          6,
          5,
          6,
          5,
          7,
          3);
  static final Categorical PROMOTION_KINDS =
      fromWeights(
          List.of("coupon", "seasonal", "loyalty", "bundle", "clearance"), 30, 25, 20, 15, 10);

  /** The last two are the rare groups. */
  static final Categorical SEGMENTS =
      fromWeights(
          List.of("family", "single", "senior", "student", "business", "wholesale", "government"),
          38,
          27,
          16,
          11,
          7.79,
          0.2,
          0.01);

  static final Categorical LOYALTY_TIERS =
      fromWeights(List.of("none", "silver", "gold", "platinum"), 50, 30, 15, 5);
  static final Categorical CHANNELS =
      fromWeights(List.of("store", "web", "app", "phone"), 52, 28, 17, 3);
  static final Categorical STATUSES =
      fromWeights(List.of("completed", "cancelled", "disputed"), 96.9, 3, 0.1);
  static final Categorical RETURN_REASONS =
      fromWeights(
          List.of("changed_mind", "damaged", "wrong_item", "found_cheaper", "recalled"),
          45,
          25,
          18,
          11.8,
          0.2);

  private static Categorical fromWeights(List<String> names, double... weights) {
    Arrays.parallelPrefix(weights, Double::sum);
    return new Categorical(names, weights);
  }

  /** Returns the index whose share of the total weight contains {@code fraction}. */
  static int findIndex(double[] cumulativeWeights, double fraction) {
    int position =
        Arrays.binarySearch(
            cumulativeWeights, fraction * cumulativeWeights[cumulativeWeights.length - 1]);
    return Math.min(position < 0 ? ~position : position + 1, cumulativeWeights.length - 1);
  }

  int drawIndex(RandomGenerator random) {
    return findIndex(cumulativeWeights, random.nextDouble());
  }

  String drawName(RandomGenerator random) {
    return names.get(drawIndex(random));
  }
}
