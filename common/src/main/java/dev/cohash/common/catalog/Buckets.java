package dev.cohash.common.catalog;

/**
 * Each partition is cut into buckets by further bits of the root key's hash, and children follow
 * their parents. So any set of whole buckets joins locally and is a cluster sample, as a partition
 * is.
 */
public final class Buckets {
  /** The buckets of a partition. Part of the stored format. */
  public static final int COUNT = 128;

  private Buckets() {}
}
