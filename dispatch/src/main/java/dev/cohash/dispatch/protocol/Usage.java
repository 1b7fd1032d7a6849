package dev.cohash.dispatch.protocol;

/**
 * The resources that attempts have used.
 *
 * @param executionCount partition executions requested, except those served from a kept result
 * @param hedgeCount the executions that duplicated a late one
 */
public record Usage(int executionCount, int hedgeCount) {
  public static final Usage NONE = new Usage(0, 0);

  public Usage plus(Usage other) {
    return new Usage(executionCount + other.executionCount, hedgeCount + other.hedgeCount);
  }
}
