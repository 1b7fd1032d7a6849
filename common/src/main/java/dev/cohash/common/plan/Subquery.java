package dev.cohash.common.plan;

import dev.cohash.common.type.DataType;
import java.util.List;

/**
 * A subquery, whose plan may refer to variables of enclosing queries. The planner replaces every
 * subquery by joins, so the engine never sees one.
 */
public sealed interface Subquery extends Expression {
  PlanNode plan();

  default Subquery replacePlan(PlanNode plan) {
    return switch (this) {
      case Scalar _ -> new Scalar(plan);
      case Exists _ -> new Exists(plan);
      case Any any -> new Any(any.operands(), any.comparison(), plan);
    };
  }

  /** The only output of {@code plan}: NULL for no row, and SQLSTATE 21000 for several. */
  record Scalar(PlanNode plan) implements Subquery {
    @Override
    public DataType type() {
      return plan.getOutputs().getFirst().type();
    }
  }

  record Exists(PlanNode plan) implements Subquery {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /**
   * {@code operands comparison ANY (plan)}, three-valued. IN uses EQUAL, the only comparison that
   * allows several operands; ALL is the negation of ANY with the opposite comparison.
   */
  record Any(List<Expression> operands, ScalarFunction comparison, PlanNode plan)
      implements Subquery {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }
}
