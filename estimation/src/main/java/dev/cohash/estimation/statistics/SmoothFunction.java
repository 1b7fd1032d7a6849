package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.SignChanges;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A differentiable expression over several totals, such as an average or a variance. */
public final class SmoothFunction {
  /** One operation. {@code function} is null for a leaf, which is an input or a constant. */
  private record Step(
      @Nullable ScalarFunction function, int left, int right, int inputIndex, double constant) {}

  /**
   * A step that multiplies two factors which read totals, or a power of the factor {@code left}.
   */
  record Product(int step, int left, int right) {}

  private final List<Variable> inputs;
  private final List<Product> products = new ArrayList<>();
  private final List<Integer> varianceSteps = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<Integer> divisorSteps = new ArrayList<>();
  private final List<Integer> baseSteps = new ArrayList<>();
  private final List<Integer> exponentialSteps = new ArrayList<>();
  private final Set<Integer> differenceSteps = new HashSet<>();
  private final Set<Integer> signedSteps = new HashSet<>();
  private final double[] values;
  private final double[] adjoints;

  SmoothFunction(Expression expression) {

    this.inputs = List.copyOf(Expressions.getVariables(expression));
    addSteps(expression);
    values = new double[steps.size()];
    adjoints = new double[steps.size()];
  }

  /** Returns the largest smooth expressions of {@code plan} over two or more of {@code totals}. */
  public static Set<Expression> findSmoothExpressions(PlanNode plan, Set<Variable> totals) {
    return findSmoothExpressions(plan, totals, SmoothFunction::combinesTotals);
  }

  /** Returns the largest smooth expressions over {@code totals} that {@code isSelected}. */
  static Set<Expression> findSmoothExpressions(
      PlanNode plan, Set<Variable> totals, Predicate<Call> isSelected) {
    Set<Expression> found = new LinkedHashSet<>();
    Plans.getExpressions(plan)
        .forEach(expression -> collectExpressions(expression, totals, isSelected, found));
    plan.getInputs()
        .forEach(input -> found.addAll(findSmoothExpressions(input, totals, isSelected)));
    return found;
  }

  static boolean combinesTotals(Call call) {
    return switch (call.function()) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE -> Expressions.getVariables(call).size() > 1;
      default -> false;
    };
  }

  private static void collectExpressions(
      Expression expression,
      Set<Variable> totals,
      Predicate<Call> isSelected,
      Set<Expression> found) {
    if (expression instanceof Call call
        && isSelected.test(call)
        && totals.containsAll(Expressions.getVariables(expression))
        && !hasGuardOutsideDivisor(expression)
        && isSmooth(expression, totals)) {
      found.add(expression);
    } else {
      Expressions.getOperands(expression)
          .forEach(operand -> collectExpressions(operand, totals, isSelected, found));
    }
  }

  /** A zero divisor leaves the function undefined, but no other guard survives linearization. */
  private static boolean hasGuardOutsideDivisor(Expression expression) {
    return expression instanceof Call call
        && switch (call.function()) {
          case CASE -> true;
          case DIVIDE -> hasGuardOutsideDivisor(call.arguments().getFirst());
          default -> call.arguments().stream().anyMatch(SmoothFunction::hasGuardOutsideDivisor);
        };
  }

  private static boolean isSmooth(Expression expression, Set<Variable> totals) {
    Expression core = stripWrappers(expression);
    if (!(core instanceof Call call)) {
      return totals.contains(core)
          || (core instanceof Literal literal && literal.value() instanceof Number);
    }
    boolean isDifferentiable =
        switch (call.function()) {
          case ADD, SUBTRACT, MULTIPLY, NEGATE, SQRT, LN, EXP, POWER -> true;
          case DIVIDE -> !call.type().kind().isInteger();
          default -> false;
        };
    return isDifferentiable
        && call.arguments().stream().allMatch(argument -> isSmooth(argument, totals));
  }

  /** Removes casts, and the guards that only replace a NULL or a zero. */
  static Expression stripWrappers(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case CAST -> ValueEncoding.isSmoothCast(call) ? stripWrappers(arguments.getFirst()) : call;
      // The NULL of a guard would become the literal, which is a step in the function.
      case COALESCE ->
          arguments.size() == 2
                  && arguments.getLast() instanceof Literal
                  && !Expressions.containsMatch(
                      arguments.getFirst(),
                      operand ->
                          operand instanceof Call guard && guard.function() == ScalarFunction.CASE)
              ? stripWrappers(arguments.getFirst())
              : call;
      case CASE ->
          arguments.size() == 3
                  && arguments.getFirst() instanceof Call condition
                  && condition.function() == ScalarFunction.EQUAL
                  && isAbsent(arguments.get(1)).equals(Literal.TRUE)
              ? stripWrappers(arguments.getLast())
              : call;
      default -> call;
    };
  }

  List<Variable> getInputs() {
    return inputs;
  }

  int getResultStep() {
    return steps.size() - 1;
  }

  /** Returns the steps that compute divisors. */
  List<Integer> getDivisorSteps() {
    return divisorSteps;
  }

  /** Returns the steps that are squared or raised to another power. */
  List<Integer> getBaseSteps() {
    return baseSteps;
  }

  /**
   * Returns the steps that compute an exponential, or a power with a high or estimated exponent.
   */
  List<Integer> getExponentialSteps() {
    return exponentialSteps;
  }

  /**
   * Returns the products and powers of totals, other than the Σx·Σy that a covariance subtracts.
   */
  List<Product> getProducts() {
    return products;
  }

  /**
   * Returns how far {@code product} may deviate from its linearization at the last point, if its
   * factors err by up to {@code leftError} and {@code rightError}.
   */
  double computeRemainder(Product product, double leftError, double rightError) {
    Step step = steps.get(product.step());
    if (step.function() == ScalarFunction.MULTIPLY) {
      return leftError * rightError;
    }
    double base = Math.abs(values[step.left()]);
    double exponent = values[step.right()];
    return Math.max(
        0,
        Math.pow(base + leftError, exponent)
            - Math.pow(base, exponent)
            - exponent * Math.pow(base, exponent - 1) * leftError);
  }

  /** Returns the derivative of the last step of {@link #computeGradient} by {@code step}. */
  double getAdjoint(int step) {
    return adjoints[step];
  }

  /** Returns whether each variance exceeds {@code minShare} of its subtrahend at the last point. */
  boolean hasSignificantVariances(double minShare) {
    for (int step : varianceSteps) {
      if (Math.abs(values[step]) < minShare * Math.abs(values[steps.get(step).right()])) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether {@code call} subtracts a square of totals, as every form of a variance does.
   */
  static boolean subtractsSquare(Call call) {
    return call.function() == ScalarFunction.SUBTRACT && containsSquare(call.arguments().getLast());
  }

  private static boolean containsSquare(Expression expression) {
    return stripWrappers(expression) instanceof Call call
        && !Expressions.getVariables(call).isEmpty()
        && (call.function() == ScalarFunction.POWER
            || (call.function() == ScalarFunction.MULTIPLY
                && call.arguments().getFirst().equals(call.arguments().getLast()))
            || (call.function() == ScalarFunction.DIVIDE
                && containsSquare(call.arguments().getFirst())));
  }

  /** Returns whether {@code call} has the form n·Σxy − Σx·Σy, whose second-order errors cancel. */
  static boolean isComoment(Call call) {
    return call.function() == ScalarFunction.SUBTRACT
        && call.arguments().stream()
            .allMatch(
                operand ->
                    stripWrappers(operand) instanceof Call product
                        && product.function() == ScalarFunction.MULTIPLY
                        && product.arguments().stream()
                            .allMatch(factor -> stripWrappers(factor) instanceof Variable));
  }

  /** Returns whether a step contains a sum of terms with opposite signs at the last point. */
  boolean addsOppositeSigns(int stepIndex) {
    Step step = steps.get(stepIndex);
    return step.function() != null
        && ((step.function() == ScalarFunction.ADD
                && values[step.left()] * values[step.right()] < 0)
            || addsOppositeSigns(step.left())
            || (step.right() != step.left() && addsOppositeSigns(step.right())));
  }

  /** Returns whether a step contains a difference of totals, which may be near zero. */
  boolean containsDifference(int step) {
    return differenceSteps.contains(step);
  }

  /** Returns whether a step may have either sign although its totals are positive. */
  boolean isSigned(int step) {
    return signedSteps.contains(step);
  }

  double getValue(int step) {
    return values[step];
  }

  /** Evaluates every step at {@code point}, which has one value per input; returns the last. */
  double evaluateAt(double[] point) {
    for (int index = 0; index < values.length; index++) {
      Step step = steps.get(index);
      if (step.function() == null) {
        values[index] = step.inputIndex() < 0 ? step.constant() : point[step.inputIndex()];
        continue;
      }
      double left = values[step.left()];
      double right = values[step.right()];
      values[index] =
          switch (step.function()) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> left / right;
            case POWER -> Math.pow(left, right);
            case SQRT -> Math.sqrt(left);
            case LN -> Math.log(left);
            case EXP -> Math.exp(left);
            default -> -left;
          };
    }
    return values[getResultStep()];
  }

  /** Writes the derivatives of {@code resultStep} at the last point, by reverse accumulation. */
  void computeGradient(int resultStep, double[] gradient) {
    Arrays.fill(gradient, 0);
    Arrays.fill(adjoints, 0);
    adjoints[resultStep] = 1;
    for (int index = resultStep; index >= 0; index--) {
      Step step = steps.get(index);
      if (adjoints[index] == 0) {
        continue;
      }
      if (step.function() != null) {
        adjoints[step.left()] +=
            adjoints[index] * differentiateByLeft(step.function(), step, values[index]);
        adjoints[step.right()] +=
            adjoints[index] * differentiateByRight(step.function(), step, values[index]);
      } else if (step.inputIndex() >= 0) {
        gradient[step.inputIndex()] += adjoints[index];
      }
    }
  }

  private double differentiateByLeft(ScalarFunction function, Step step, double result) {
    double left = values[step.left()];
    double right = values[step.right()];
    return switch (function) {
      case ADD, SUBTRACT -> 1;
      case MULTIPLY -> right;
      case DIVIDE -> 1 / right;
      case POWER -> right * Math.pow(left, right - 1);
      case SQRT -> 0.5 / result;
      case LN -> 1 / left;
      case EXP -> result;
      default -> -1;
    };
  }

  private double differentiateByRight(ScalarFunction function, Step step, double result) {
    return switch (function) {
      case ADD -> 1;
      case SUBTRACT -> -1;
      case MULTIPLY -> values[step.left()];
      case DIVIDE -> -result / values[step.right()];
      case POWER -> result * Math.log(values[step.left()]);
      default -> 0;
    };
  }

  /** {@code call} is the next step, and {@code left} and {@code right} are its operands. */
  private void addProduct(Call call, int left, int right) {
    if (isComoment(call)) {
      products.removeIf(product -> product.step() == right);
    } else if (call.function() == ScalarFunction.MULTIPLY
        && call.arguments().stream()
            .noneMatch(factor -> Expressions.getVariables(factor).isEmpty())) {
      products.add(new Product(steps.size(), left, right));
    } else if (call.function() == ScalarFunction.POWER
        && !Expressions.getVariables(call.arguments().getFirst()).isEmpty()
        && !(steps.get(right).constant() > 0 && steps.get(right).constant() <= 1)) {
      products.add(new Product(steps.size(), left, left));
    }
  }

  private static boolean isLowExponent(Step exponent) {
    return exponent.function() == null
        && exponent.inputIndex() < 0
        && exponent.constant() >= SupportThresholds.LOW_EXPONENTS.low()
        && exponent.constant() <= SupportThresholds.LOW_EXPONENTS.high();
  }

  private int addSteps(Expression operand) {
    Expression core = stripWrappers(operand);
    if (core instanceof Call call) {
      int left = addSteps(call.arguments().getFirst());
      int right = call.arguments().size() > 1 ? addSteps(call.arguments().getLast()) : left;
      if (call.function() == ScalarFunction.DIVIDE) {
        divisorSteps.add(right);
      } else if (call.function() == ScalarFunction.POWER
          || (call.function() == ScalarFunction.MULTIPLY
              && call.arguments().getFirst().equals(call.arguments().getLast()))) {
        baseSteps.add(left);
      }
      if (call.function() == ScalarFunction.EXP
          || (call.function() == ScalarFunction.POWER && !isLowExponent(steps.get(right)))) {
        exponentialSteps.add(steps.size());
      }
      addProduct(call, left, right);
      if (subtractsSquare(call)) {
        varianceSteps.add(steps.size());
      }
      boolean subtractsTotal =
          call.function() == ScalarFunction.SUBTRACT
              && !Expressions.getVariables(call.arguments().getLast()).isEmpty();
      if (subtractsTotal || containsDifference(left) || containsDifference(right)) {
        differenceSteps.add(steps.size());
      }
      if (SignChanges.mayChangeSign(call) || isSigned(left) || isSigned(right)) {
        signedSteps.add(steps.size());
      }
      steps.add(new Step(call.function(), left, right, -1, 0));
    } else if (core instanceof Literal literal) {
      steps.add(
          new Step(null, -1, -1, -1, ((Number) requireNonNull(literal.value())).doubleValue()));
    } else {
      steps.add(new Step(null, -1, -1, inputs.indexOf(core), 0));
    }
    return steps.size() - 1;
  }
}
