package dev.cohash.estimation.statistics;

import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The merged result of an Aggregate, with one row per seen group, read by variable. */
public record GroupColumns(List<Variable> variables, Batch rows) {

  int getGroupCount() {
    return rows.rowCount();
  }

  Vector getVector(Variable variable) {
    return rows.columns().get(variables.indexOf(variable));
  }

  /** Returns the encoded values of {@code variable}, with NaN for NULL. */
  double[] readValues(Variable variable) {
    return ValueEncoding.encodeColumn(rows, variables.indexOf(variable));
  }

  /** Returns the encoded values of a sum, with 0 for NULL or for no variable. */
  double[] readSums(@Nullable Variable variable) {
    if (variable == null) {
      return new double[getGroupCount()];
    }
    double[] sums = readValues(variable);
    boolean[] nulls = getVector(variable).nulls();
    for (int group = 0; nulls != null && group < sums.length; group++) {
      sums[group] = nulls[group] ? 0 : sums[group];
    }
    return sums;
  }

  /** Returns at [j][i], for i &lt; j, the sums of the products of those two of {@code totals}. */
  double[][][] readProducts(List<Variable> totals, AggregateDecomposition decomposition) {
    double[][][] products = new double[totals.size()][totals.size()][];
    for (int index = 0; index < totals.size(); index++) {
      for (int other = 0; other < index; other++) {
        products[index][other] =
            readSums(decomposition.getProducts(totals.get(index), totals.get(other)));
      }
    }
    return products;
  }
}
