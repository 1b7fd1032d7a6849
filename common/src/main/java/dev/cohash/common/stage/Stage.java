package dev.cohash.common.stage;

import dev.cohash.common.plan.PlanNode;
import java.util.List;

/**
 * A part of a plan that runs without moving rows between processes. The stages of a statement form
 * a tree whose edges are {@link Exchange}s, and whose root produces the result.
 */
public sealed interface Stage permits CoordinatorStage, NodeStage {
  /**
   * Returns the logical plan of the stage's output. The stage itself runs the operators above the
   * {@linkplain Exchange#getReplacedNode replaced nodes} of its inputs. The plan continues below
   * those, so that properties and bounds can be derived from the tables.
   */
  PlanNode plan();

  /** Returns the distinct exchanges that the stage reads. They do not depend on each other. */
  List<Exchange> inputs();

  /** Returns the node stages on the longest path that ends with this stage. */
  default int countRounds() {
    return (this instanceof CoordinatorStage ? 0 : 1)
        + inputs().stream().mapToInt(input -> input.producer().countRounds()).max().orElse(0);
  }
}
