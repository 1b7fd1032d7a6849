package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * The prepared statements or the portals of a connection, and the memory that each holds. The empty
 * name may be redefined.
 */
final class PreparedObjects<T> {
  static final String UNNAMED = "";

  private record Entry<T>(T object, long byteCount) {}

  private final String kind;
  private final SqlState undefinedState;
  private final SqlState duplicateState;
  private final int maxCount;
  private final ClientMemory.Account memory;

  /** Releases an object when it is removed. */
  private final Consumer<T> closer;

  private final Map<String, Entry<T>> entries = new HashMap<>();

  PreparedObjects(
      String kind,
      SqlState undefinedState,
      SqlState duplicateState,
      int maxCount,
      ClientMemory.Account memory,
      Consumer<T> closer) {
    this.closer = closer;
    this.kind = kind;
    this.undefinedState = undefinedState;
    this.duplicateState = duplicateState;
    this.maxCount = maxCount;
    this.memory = memory;
  }

  void addObject(String name, T object, long byteCount) {
    if (!name.isEmpty() && entries.containsKey(name)) {
      throw new SqlException(duplicateState, "%s \"%s\" already exists".formatted(kind, name));
    }
    if (!name.isEmpty() && entries.size() >= maxCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection may hold at most %d %ss".formatted(maxCount, kind));
    }
    removeObject(name);
    memory.reserveBytes(byteCount);
    entries.put(name, new Entry<>(object, byteCount));
  }

  T getObject(String name) {
    return getEntry(name).object();
  }

  long getByteCount(String name) {
    return getEntry(name).byteCount();
  }

  Optional<T> findObject(String name) {
    return Optional.ofNullable(entries.get(name)).map(Entry::object);
  }

  /** Adds {@code byteCount}, which may be negative, to the memory that an object holds. */
  void resizeObject(String name, long byteCount) {
    Entry<T> entry = getEntry(name);
    if (byteCount > 0) {
      memory.reserveBytes(byteCount);
    } else {
      memory.releaseBytes(-byteCount);
    }
    entries.put(name, new Entry<>(entry.object(), entry.byteCount() + byteCount));
  }

  /** Raises the memory that an object holds to at least {@code byteCount}. */
  void growObject(String name, long byteCount) {
    resizeObject(name, Math.max(0, byteCount - getByteCount(name)));
  }

  List<String> listNames() {
    return List.copyOf(entries.keySet());
  }

  List<T> listObjects() {
    return entries.values().stream().map(Entry::object).toList();
  }

  void removeObject(String name) {
    Entry<T> entry = entries.remove(name);
    if (entry != null) {
      memory.releaseBytes(entry.byteCount());
      closer.accept(entry.object());
    }
  }

  void removeObjects(BiPredicate<String, T> filter) {
    for (String name : List.copyOf(entries.keySet())) {
      if (filter.test(name, getObject(name))) {
        removeObject(name);
      }
    }
  }

  private Entry<T> getEntry(String name) {
    Entry<T> entry = entries.get(name);
    if (entry == null) {
      throw new SqlException(undefinedState, "%s \"%s\" does not exist".formatted(kind, name));
    }
    return entry;
  }
}
