package dev.cohash.metadata;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** The outcome of {@link MetadataService#commitBatch}. All but a conflict end the staging id. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CommitResult {
  record Committed(long loadVersion) implements CommitResult {}

  /** The same batch id and rows committed at {@code loadVersion}. Nothing changed. */
  record Duplicate(long loadVersion) implements CommitResult {}

  /** The same batch id committed at {@code loadVersion} with different rows. Nothing changed. */
  record DigestMismatch(long loadVersion) implements CommitResult {}

  /**
   * A batch that committed after {@code checkedVersion} may have touched the same keys. The loader
   * checks the keys again, at {@code loadVersion} or later, and repeats the commit.
   */
  record Conflict(long loadVersion) implements CommitResult {}
}
