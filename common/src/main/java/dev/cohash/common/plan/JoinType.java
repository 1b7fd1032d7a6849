package dev.cohash.common.plan;

/** RIGHT is LEFT with its inputs exchanged. SEMI and ANTI output only the left input's columns. */
public enum JoinType {
  INNER,
  LEFT,
  FULL,
  SEMI,
  ANTI,
}
