package dev.cohash.common.memory;

/**
 * Tells the owner of a {@linkplain MemoryAccount#openSpillableChild spillable account} to spill.
 */
public final class SpillRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SpillRequiredException() {
    super("a spillable account has exceeded its share of the memory pool", null, false, false);
  }
}
