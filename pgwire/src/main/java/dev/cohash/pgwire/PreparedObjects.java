package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.HashMap;
import java.util.Map;

/** The prepared statements or the portals of a connection. The empty name may be redefined. */
final class PreparedObjects<T> {
  private final String kind;
  private final SqlState undefinedState;
  private final int maxCount;
  private final Map<String, T> objects = new HashMap<>();

  PreparedObjects(String kind, SqlState undefinedState, int maxCount) {
    this.kind = kind;
    this.undefinedState = undefinedState;
    this.maxCount = maxCount;
  }

  void addObject(String name, T object) {
    if (!name.isEmpty() && objects.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT, "%s \"%s\" already exists".formatted(kind, name));
    }
    if (!name.isEmpty() && objects.size() >= maxCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection may hold at most %d %ss".formatted(maxCount, kind));
    }
    objects.put(name, object);
  }

  T getObject(String name) {
    T object = objects.get(name);
    if (object == null) {
      throw new SqlException(undefinedState, "%s \"%s\" does not exist".formatted(kind, name));
    }
    return object;
  }

  void removeObject(String name) {
    objects.remove(name);
  }

  void removeAll() {
    objects.clear();
  }
}
