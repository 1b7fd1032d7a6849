package dev.cohash.common.query;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;

/** A column of a result, as the client sees it. */
public record ResultColumn(String name, DataType type) {
  /**
   * Returns whether a client that was told {@code described} reads this column correctly. The value
   * of a parameter may decide whether a type has modifiers, so only two sets of them can conflict.
   */
  public boolean matchesDescription(ResultColumn described) {
    int modifier = PgType.getTypeModifier(type);
    int describedModifier = PgType.getTypeModifier(described.type);
    return name.equals(described.name)
        && PgType.getTypeOid(type) == PgType.getTypeOid(described.type)
        && (modifier == describedModifier || modifier < 0 || describedModifier < 0);
  }
}
