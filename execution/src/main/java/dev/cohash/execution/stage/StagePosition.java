package dev.cohash.execution.stage;

/**
 * The position of an exchange's producer in the tree of stages.
 *
 * @param laterRoundCount the node stages between it and the root, with which it shares the time
 * @param hasSiblings whether its consumer reads other exchanges too
 */
record StagePosition(int laterRoundCount, boolean hasSiblings) {}
