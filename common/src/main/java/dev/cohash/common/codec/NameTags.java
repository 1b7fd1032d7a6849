package dev.cohash.common.codec;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.function.Function;

/**
 * Identifies the constants of an enum, or the subtypes of a sealed interface, by the {@link
 * String#hashCode} of their names, so that builds may declare them in different orders.
 */
final class NameTags<T> {
  private final Class<?> type;
  private final Function<T, String> nameFunction;
  private final ImmutableMap<Integer, T> membersByTag;

  /** Throws {@link IllegalArgumentException} if two of {@code members} have the same tag. */
  NameTags(Class<?> type, List<T> members, Function<T, String> nameFunction) {
    this.type = type;
    this.nameFunction = nameFunction;
    membersByTag = Maps.uniqueIndex(members, this::getTag);
  }

  void writeMember(WireWriter writer, T member) {
    writer.writeFixedInt(getTag(member));
  }

  T readMember(WireReader reader) {
    int tag = reader.readFixedInt();
    T member = membersByTag.get(tag);
    if (member == null) {
      throw new UnsupportedValueException(type, "member with the tag %08x".formatted(tag));
    }
    return member;
  }

  private int getTag(T member) {
    return nameFunction.apply(member).hashCode();
  }
}
