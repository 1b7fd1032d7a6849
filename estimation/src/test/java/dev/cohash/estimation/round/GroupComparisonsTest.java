package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.TestContexts;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Among how many groups the operators above them let the risk of an unseen root key be divided. */
final class GroupComparisonsTest {
  private final BoundingContext context = TestContexts.createContext();
  private final Variable key = context.createVariable("key", DataType.DOUBLE);
  private final Variable total = context.createVariable("total", DataType.DOUBLE);
  private final Variable term = context.createVariable("term", DataType.DOUBLE);
  private final PlanNode.Aggregate groups =
      new PlanNode.Aggregate(
          new PlanNode.Input(0, List.of(key)),
          List.of(key),
          List.of(AggregateCall.createCall(total, AggregateFunction.SUM, key)));

  @Test
  void sharesNothingInASumWithUnequalWeights() {
    assertThat(findSharingCount(sumTerms(createProduct(total, key)))).isEqualTo(1);
    assertThat(findSharingCount(sumTerms(createQuotient(key, total)))).isEqualTo(1);
    assertThat(findSharingCount(sumTerms(keepWhere(isLess(key, createDouble(2)), total))))
        .isEqualTo(1);
  }

  @Test
  void sharesAmongAllGroupsThatAreListedOrEquallyWeighted() {
    assertThat(findSharingCount(appendTerm(createProduct(total, key)))).isEqualTo(Long.MAX_VALUE);
    assertThat(findSharingCount(sumTerms(createProduct(total, createDouble(2)))))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void sharesAmongTheGroupsThatALimitByKnownValuesKeeps() {
    assertThat(findSharingCount(limitRows(key))).isEqualTo(10);
    assertThat(findSharingCount(limitRows(total))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void sharesNothingIfAFilterByKnownValuesSelectsGroups() {
    assertThat(findSharingCount(new PlanNode.Filter(groups, isLess(key, createDouble(2)))))
        .isEqualTo(1);
  }

  private PlanNode limitRows(Variable sortKey) {
    return new PlanNode.Limit(
        new PlanNode.Sort(groups, List.of(new SortKey(sortKey, false, false))), 0, 10L);
  }

  private PlanNode appendTerm(Expression value) {
    return Plans.appendAssignments(groups, List.of(new Assignment(term, value)));
  }

  private PlanNode sumTerms(Expression value) {
    Variable sum = context.createVariable("sum", DataType.DOUBLE);
    return new PlanNode.Aggregate(
        appendTerm(value),
        List.of(),
        List.of(AggregateCall.createCall(sum, AggregateFunction.SUM, term)));
  }

  private long findSharingCount(PlanNode query) {
    return GroupComparisons.adjustContext(query, groups, _ -> false, () -> 300, context)
        .getMaxSharingCount();
  }
}
