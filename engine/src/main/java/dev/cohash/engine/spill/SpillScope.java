package dev.cohash.engine.spill;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.storage.spill.SpillFile;
import dev.cohash.storage.spill.SpillSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The memory and the spill files of a part of an execution. Confined to one thread. */
public final class SpillScope implements AutoCloseable {
  private final BooleanSupplier cancellation;
  private final MemoryAccount memory;
  private final ExecutionLimits limits;
  private final SpillSpace space;
  private final List<SpillFile> files = new ArrayList<>();
  private final List<SpillScope> children = new ArrayList<>();

  /** Charges a new child of {@code parent}, and creates its files in {@code space}. */
  public SpillScope(BooleanSupplier cancellation, MemoryAccount parent, SpillSpace space) {
    this.cancellation = cancellation;
    this.space = space;
    memory = parent.openChild();
    limits = new ExecutionLimits(cancellation, memory);
  }

  public ExecutionLimits getLimits() {
    return limits;
  }

  /** Releases the memory and deletes the files of this scope and its descendants. */
  @Override
  public void close() {
    children.forEach(SpillScope::close);
    children.clear();
    files.forEach(SpillFile::close);
    files.clear();
    memory.close();
  }

  MemoryAccount getMemory() {
    return memory;
  }

  SpillScope openChild() {
    children.add(new SpillScope(cancellation, memory, space));
    return children.getLast();
  }

  SpillFile createFile() {
    files.add(space.createFile());
    return files.getLast();
  }
}
