package dev.cohash.system;

/**
 * While it is open, the nodes that a test starts keep even the smallest partitions in bucket order.
 */
public final class BucketOrder implements AutoCloseable {
  private static final String PROPERTY = "cohash.minBucketedRowCount";

  private final String previousValue = System.getProperty(PROPERTY);

  private BucketOrder() {}

  /** Changes nothing unless {@code isForced}. */
  public static BucketOrder forceIf(boolean isForced) {
    BucketOrder order = new BucketOrder();
    if (isForced) {
      System.setProperty(PROPERTY, "1");
    }
    return order;
  }

  @Override
  public void close() {
    if (previousValue == null) {
      System.clearProperty(PROPERTY);
    } else {
      System.setProperty(PROPERTY, previousValue);
    }
  }
}
