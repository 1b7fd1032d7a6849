package dev.cohash.estimation.manifest;

import java.util.BitSet;

/**
 * The partitions that no sample of the others represents. Their rows are counted but not scaled.
 *
 * @param oversizedOnly those of {@code all} that stand out by their size, but by no family or value
 * @param largeFamilies the partitions outside {@code all} that have the largest families
 * @param groupsFamilies whether a whole family may fall into one group, or out of the result
 */
public record OutlierPartitions(
    BitSet all, BitSet oversizedOnly, BitSet largeFamilies, boolean groupsFamilies) {}
