package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.cohash.estimation.bounds.source.GroupErrors;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The errors of single groups, from which replicates are drawn. */
final class GroupErrorEstimatorTest extends GroupEstimatorFixture {
  /** The standard errors of replicates must be right on average, also for small groups. */
  @Test
  void describesTheErrorsOfMeansOfFewUnits() {
    addCustomers(20_000, index -> createSale(index / 4, 1, 10 + 10 * (index % 2)));

    double[] errors = queryUnitPrice(storeSales(), true).drawStandardizedErrors(98);

    assertThat(
            Arrays.stream(errors)
                .filter(error -> Math.abs(error) < 100)
                .map(error -> error * error)
                .average()
                .orElseThrow())
        .isBetween(0.3, 1.0);
  }

  @Test
  void describesTheErrorsOfTotalsOfFourUnits() {
    for (int customer = 0; customer < 1000; customer++) {
      addLargeCustomer(200, product -> createSale(product, 1, random.nextGaussian(100, 10)));
    }

    double[] errors = sumByProduct(storeSales()).drawStandardizedErrors(2);

    assertThat(Arrays.stream(errors).filter(error -> Math.abs(error) < 1.96).count())
        .isGreaterThan((long) (MIN_COVERAGE * errors.length));
  }

  /** Each product has nine sales of one unit at 20, and one of 91 units at 10. */
  @Test
  void describesTheChangeOfAQuotientWithoutMostOfItsDivisor() {
    GroupErrors.Column column = describeUnitPrices();

    // In 2% of the samples, the unit price of 10.9 becomes 20.
    assertThat(Quantiles.median().compute(column.standardErrors()) / (9.1 * Math.sqrt(0.02)))
        .isBetween(0.9, 1.3);
    assertThat(Quantiles.median().compute(column.biases()) / (9.1 * 0.02)).isBetween(0.7, 1.3);
  }

  private GroupErrors.Column describeUnitPrices() {
    addCustomers(
        2000, index -> index < 200 ? createSale(index, 91, 10) : createSale(index % 200, 1, 20));
    SimulatedSales table = storeSales();
    return requireNonNull(
        queryUnitPrice(table, true)
            .describeErrors(table.drawPartitions(98, random))
            .columns()
            .get(createQuotient(FIRST, SECOND)));
  }
}
