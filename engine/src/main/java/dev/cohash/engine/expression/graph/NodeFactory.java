package dev.cohash.engine.expression.graph;

import dev.cohash.common.plan.Expression;

/** Gives a node the nodes of its operands. */
public interface NodeFactory {
  BatchCursor getCursor();

  Node getNode(Expression expression);

  /** Like {@link #getNode}, for a consumer that cannot include the node in a loop of its own. */
  Node getFusedNode(Expression expression);
}
