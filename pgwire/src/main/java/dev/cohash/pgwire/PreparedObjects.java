package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/** The prepared statements or the portals of a connection. The empty name may be redefined. */
final class PreparedObjects<T> {
  static final String UNNAMED = "";

  private final String kind;
  private final SqlState undefinedState;
  private final SqlState duplicateState;
  private final int maxCount;
  private final Map<String, T> objects = new HashMap<>();

  PreparedObjects(String kind, SqlState undefinedState, SqlState duplicateState, int maxCount) {
    this.kind = kind;
    this.undefinedState = undefinedState;
    this.duplicateState = duplicateState;
    this.maxCount = maxCount;
  }

  void addObject(String name, T object) {
    if (!name.isEmpty() && objects.containsKey(name)) {
      throw new SqlException(duplicateState, "%s \"%s\" already exists".formatted(kind, name));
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

  Collection<T> listObjects() {
    return objects.values();
  }

  void removeObject(String name) {
    objects.remove(name);
  }

  void removeObjects(BiPredicate<String, T> filter) {
    objects.entrySet().removeIf(entry -> filter.test(entry.getKey(), entry.getValue()));
  }
}
