package dev.cohash.bench.check;

/** The guarantees of docs/guarantees.md, by which violations are reported. */
public enum Promise {
  P1,
  P2,
  P3,
  P4,
  P5,
  CONVERGENCE
}
