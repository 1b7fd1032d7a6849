package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the roles of a catalog. It never holds a password. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface RoleChange {
  record CreateRole(Role role) implements RoleChange {}

  /** A null component keeps its current value. */
  record AlterRole(
      long roleId, @Nullable AccessLevel accessLevel, @Nullable String passwordVerifier)
      implements RoleChange {
    @Override
    public String toString() {
      return "AlterRole[%d, %s]".formatted(roleId, accessLevel);
    }
  }

  /** A null {@code value} removes the default, and a null {@code settingName} removes all. */
  record SetDefault(long roleId, @Nullable String settingName, @Nullable String value)
      implements RoleChange {}

  record DropRoles(List<Long> roleIds) implements RoleChange {}
}
