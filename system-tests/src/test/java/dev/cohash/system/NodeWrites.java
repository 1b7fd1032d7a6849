package dev.cohash.system;

/**
 * While it is open, it chooses which write statements of the test's coordinators run on the nodes.
 */
public final class NodeWrites implements AutoCloseable {
  private static final String PROPERTY = "cohash.minNodeWriteRowCount";

  /**
   * If {@code isForced}, even the smallest statement runs on the nodes; otherwise only a large one.
   */
  public void setForced(boolean isForced) {
    if (isForced) {
      System.setProperty(PROPERTY, "0");
    } else {
      System.clearProperty(PROPERTY);
    }
  }

  @Override
  public void close() {
    setForced(false);
  }
}
