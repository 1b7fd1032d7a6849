package dev.cohash.common.catalog;

/**
 * A named text of the console's editor. No statement reads or runs it.
 *
 * @param id is random, and lets any role that knows it read the query
 * @param name is unique among the queries of the role {@code ownerId}
 */
public record SavedQuery(String id, long ownerId, String name, String sql) {
  public boolean hasKey(long otherOwnerId, String otherName) {
    return ownerId == otherOwnerId && name.equals(otherName);
  }
}
