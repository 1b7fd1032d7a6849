package dev.cohash.metadata.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.rpc.RemoteError;
import java.util.List;

/** The outcome of applying a {@link Command}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CommandResult {
  CommandResult APPLIED = new Applied(List.of());

  record Applied(List<String> notices) implements CommandResult {}

  record BatchOpened(long stagingId) implements CommandResult {}

  record TableIdReserved(int tableId) implements CommandResult {}

  record CommitDecided(CommitResult result) implements CommandResult {}

  /** The command was invalid and changed nothing. */
  record Rejected(RemoteError error) implements CommandResult {}
}
