package dev.cohash.common.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Exchanges values between the types of an earlier build and those of a later one. */
@SuppressWarnings("SameNameButDifferent") // Subtypes are identified by their simple names.
class WireEvolutionTest {
  @Interned
  private record Name(String text) {}

  interface Earlier {
    enum Order {
      ASCENDING,
      DESCENDING
    }

    sealed interface Node {}

    record Scan(Name table) implements Node {}

    record Sort(Order order) implements Node {}

    record Plan(List<Node> nodes, int rowCount) {}
  }

  interface Later {
    enum Order {
      RANDOM,
      DESCENDING,
      ASCENDING
    }

    sealed interface Node {}

    record Distinct() implements Node {}

    record Sort(Order order, boolean isStable, long limit, double fraction) implements Node {}

    record Scan(Name table, @Ignorable @Nullable Name indexHint, @Nullable List<Name> filters)
        implements Node {}

    record Plan(List<Node> nodes, int rowCount) {}
  }

  private static final Name SALES = new Name("sales");
  private static final Name STORES = new Name("stores");
  private static final Earlier.Plan EARLIER_PLAN =
      new Earlier.Plan(
          List.of(
              new Earlier.Scan(SALES),
              new Earlier.Scan(STORES),
              new Earlier.Scan(STORES),
              new Earlier.Sort(Earlier.Order.ASCENDING)),
          7);

  @Test
  void laterBuildReadsAddedComponentsAsDefaults() {
    assertThat(convertValue(EARLIER_PLAN, Later.Plan.class)).isEqualTo(createLaterPlan(null));
  }

  @Test
  void earlierBuildReadsAValueThatUsesNoAddition() {
    assertThat(convertValue(createLaterPlan(null), Earlier.Plan.class)).isEqualTo(EARLIER_PLAN);
  }

  @Test
  void onlyEarlierBuildSkipsAnIgnorableComponent() {
    for (Name indexHint : List.of(SALES, STORES, new Name("index"))) {
      Later.Plan plan = createLaterPlan(indexHint);

      assertThat(convertValue(plan, Earlier.Plan.class)).isEqualTo(EARLIER_PLAN);
      assertThat(convertValue(plan, Later.Plan.class)).isEqualTo(plan);
    }
  }

  @ParameterizedTest
  @MethodSource("listNodesWithAdditions")
  void onlyEarlierBuildRefusesAnyOtherAddition(Later.Node node) {
    Later.Plan plan = new Later.Plan(List.of(node), 7);

    assertThat(convertValue(plan, Later.Plan.class)).isEqualTo(plan);
    assertThatExceptionOfType(UnsupportedValueException.class)
        .isThrownBy(() -> convertValue(plan, Earlier.Plan.class))
        .withMessageContaining("Earlier$");
  }

  private static List<Later.Node> listNodesWithAdditions() {
    return List.of(
        new Later.Distinct(),
        new Later.Sort(Later.Order.RANDOM, false, 0, 0),
        new Later.Sort(Later.Order.ASCENDING, true, 0, 0),
        new Later.Sort(Later.Order.ASCENDING, false, -1, 0),
        new Later.Sort(Later.Order.ASCENDING, false, 0, -0.0),
        new Later.Scan(SALES, null, List.of()),
        new Later.Scan(SALES, STORES, List.of(SALES)));
  }

  private static Later.Plan createLaterPlan(@Nullable Name indexHint) {
    return new Later.Plan(
        List.of(
            new Later.Scan(SALES, indexHint, null),
            new Later.Scan(STORES, null, null),
            new Later.Scan(STORES, null, null),
            new Later.Sort(Later.Order.ASCENDING, false, 0, 0)),
        7);
  }

  private static <T> T convertValue(Object value, Class<T> receiverType) {
    return WireCodec.decodeValue(WireCodec.encodeValue(value, value.getClass()), receiverType);
  }
}
