package dev.cohash.engine.operator;

import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The units of one execution. Each is taken when a loop needs it; every loop gets the same. */
public final class UnitSequence {
  private final UnitSource source;
  private final List<Unit> units = new ArrayList<>();
  private boolean isComplete;

  public UnitSequence(UnitSource source) {
    this.source = source;
  }

  /** Returns the unit at {@code position}, or null past the last one. */
  public @Nullable Unit getUnit(int position) {
    while (position >= units.size() && !isComplete) {
      if (!units.isEmpty()) {
        units.getLast().completeBuckets();
      }
      PartitionSnapshot partition = source.nextUnit();
      if (partition == null) {
        isComplete = true;
      } else {
        units.add(new Unit(partition, source));
      }
    }
    return position < units.size() ? units.get(position) : null;
  }

  /**
   * Takes all that the source has left. A plan that stops early, as LIMIT does, covers that too.
   */
  public void completeUnits() {
    getUnit(Integer.MAX_VALUE);
  }
}
