package dev.cohash.common.query;

/** A node with {@link HeldRows} has failed, so all that was derived from them must be discarded. */
public final class ResultLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ResultLostException(String message) {
    super(message);
  }
}
