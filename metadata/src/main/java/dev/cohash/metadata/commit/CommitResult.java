package dev.cohash.metadata.commit;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** The outcome of {@code MetadataService.commitBatch}. The last two leave the batch open. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CommitResult {
  record Committed(long loadVersion) implements CommitResult {}

  /** The same batch id and rows committed at {@code loadVersion}. Nothing changed. */
  record Duplicate(long loadVersion) implements CommitResult {}

  /** The same batch id committed at {@code loadVersion} with different rows. Nothing changed. */
  record DigestMismatch(long loadVersion) implements CommitResult {}

  /**
   * A batch that committed after {@code checkedVersion} may have touched the same keys, or is
   * excluded. The loader checks again, at {@code loadVersion} or later, and repeats the commit.
   */
  record Conflict(long loadVersion) implements CommitResult {}

  /**
   * A holder may have lost its disk since it staged a delta, which then has too few copies. The
   * loader stages that delta again, and repeats the commit.
   */
  record CopiesLost() implements CommitResult {}
}
