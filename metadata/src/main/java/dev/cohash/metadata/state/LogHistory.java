package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the commands of a log. Terms and indexes cannot, because coordinators that were
 * restored from backups use them again. An epoch is one term of one leader process, and has a
 * random id; two logs that share a command of an epoch share all earlier commands.
 *
 * @param epochs the latest ones with a command, oldest first. Commands of format versions 1 and 2
 *     belong to none.
 */
public record LogHistory(List<Epoch> epochs) {
  public static final LogHistory EMPTY = new LogHistory(List.of());

  /** Every Raft message carries the history, so it is kept short. */
  static final int MAX_EPOCH_COUNT = 256;

  /** The log indexes of the first and the last command of an epoch. */
  public record Epoch(long id, long firstIndex, long lastIndex) {}

  public record CommandId(long epochId, long index) {}

  public LogHistory {
    epochs = ImmutableList.copyOf(epochs);
  }

  public @Nullable CommandId findLastCommand() {
    return epochs.isEmpty()
        ? null
        : new CommandId(epochs.getLast().id(), epochs.getLast().lastIndex());
  }

  public LogHistory appendCommand(CommandId command) {
    boolean isContinued = !epochs.isEmpty() && epochs.getLast().id() == command.epochId();
    int endIndex = epochs.size() - (isContinued ? 1 : 0);
    long firstIndex = isContinued ? epochs.getLast().firstIndex() : command.index();
    return new LogHistory(
        ImmutableList.<Epoch>builder()
            .addAll(epochs.subList(Math.max(0, endIndex + 1 - MAX_EPOCH_COUNT), endIndex))
            .add(new Epoch(command.epochId(), firstIndex, command.index()))
            .build());
  }

  /** Returns true also if {@code command} is null, or precedes the retained epochs. */
  public boolean includesCommand(@Nullable CommandId command) {
    return command == null
        || isPruned(command.index())
        || epochs.stream()
            .anyMatch(
                epoch -> epoch.id() == command.epochId() && epoch.lastIndex() >= command.index());
  }

  /** Returns whether both logs have their last command up to {@code index} from the same epoch. */
  public boolean hasSameEpoch(LogHistory other, long index) {
    return isPruned(index)
        || other.isPruned(index)
        || findEpochId(index) == other.findEpochId(index);
  }

  private long findEpochId(long index) {
    return epochs.reversed().stream()
        .filter(epoch -> epoch.firstIndex() <= index)
        .mapToLong(Epoch::id)
        .findFirst()
        .orElse(0);
  }

  private boolean isPruned(long index) {
    return epochs.size() == MAX_EPOCH_COUNT && index < epochs.getFirst().firstIndex();
  }
}
