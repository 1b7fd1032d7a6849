package dev.cohash.common.plan;

/** An equality between two variables of one type. {@code nullsEqual} means IS NOT DISTINCT FROM. */
public record JoinKey(Variable left, Variable right, boolean nullsEqual) {}
