package dev.cohash.common.codec;

/** The version of all stored data: replicas, the Raft log, snapshots and backups. */
public final class StorageFormat {
  /**
   * The version that this release writes. It reads all earlier ones, and refuses later ones. It
   * rises by one in each release that stores anything differently, even one added field, because
   * the previous release would ignore that field.
   */
  public static final int VERSION = 6;

  private StorageFormat() {}
}
