package dev.cohash.common.access;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Securable;
import org.jspecify.annotations.Nullable;

/** A condition that a role must meet to run a statement. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Requirement {
  record Superuser(String commandName) implements Requirement {}

  /** The role is {@code roleId} or a member of it. */
  record MemberOf(long roleId) implements Requirement {}

  record Granted(Permission permission) implements Requirement {}

  record AnyColumn(RelationName relation, Privilege privilege) implements Requirement {}

  record OwnerOf(Securable object) implements Requirement {}

  /** The role owns {@code relation} or its schema. */
  record MayDrop(RelationName relation) implements Requirement {}

  /** The role can write or create some table, and so may use a batch id and a load version. */
  record AnyWrite() implements Requirement {}

  /** The role {@code roleId} satisfies {@code requirement}. A superuser is exempt from this. */
  record OfRole(long roleId, Requirement requirement) implements Requirement {}

  /**
   * The role can read the table or view {@code relationId} under its current name. If it was
   * dropped or copied to a new id, {@code name} decides.
   *
   * @param columnIndex null for any column
   * @param needsUsage whether a relation that has moved also needs USAGE on its new schema
   */
  record ReadById(
      long relationId, RelationName name, @Nullable Integer columnIndex, boolean needsUsage)
      implements Requirement {}

  /** The role has no default for {@code settingName}, which only a superuser may remove. */
  record NoDefault(String settingName) implements Requirement {}

  /** {@code columnIndex} is null for any column. */
  static Requirement createRead(RelationName relation, @Nullable Integer columnIndex) {
    return columnIndex == null
        ? new AnyColumn(relation, Privilege.SELECT)
        : createGranted(relation, Privilege.SELECT, columnIndex);
  }

  static Requirement createUsage(String schemaName) {
    return createGranted(new Securable.OfSchema(schemaName), Privilege.USAGE);
  }

  static Requirement createGranted(Securable object, Privilege privilege) {
    return new Granted(new Permission(object, privilege, null));
  }

  static Requirement createGranted(
      RelationName relation, Privilege privilege, @Nullable Integer columnIndex) {
    return new Granted(new Permission(new Securable.OfRelation(relation), privilege, columnIndex));
  }
}
