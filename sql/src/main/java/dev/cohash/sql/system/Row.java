package dev.cohash.sql.system;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that one row of a system table sets, by column name. */
final class Row {
  private final Map<String, Object> values = new HashMap<>();

  /** Sets each of the space-separated {@code columnNames}; null leaves their defaults. */
  Row setValue(String columnNames, @Nullable Object value) {
    if (value != null) {
      Object boxed = value instanceof Integer number ? Long.valueOf(number) : value;
      Splitter.on(' ').split(columnNames).forEach(name -> values.put(name, boxed));
    }
    return this;
  }

  @Nullable Object getValue(String columnName) {
    return values.get(columnName);
  }
}
