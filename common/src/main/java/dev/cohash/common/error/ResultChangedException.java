package dev.cohash.common.error;

/** A prepared statement no longer has the columns that its client was told. */
public final class ResultChangedException extends SqlException {
  public ResultChangedException() {
    super(
        SqlState.FEATURE_NOT_SUPPORTED,
        "cached plan must not change result type",
        "The schema or cohash.answer_mode changed. Prepare the statement again.");
  }
}
