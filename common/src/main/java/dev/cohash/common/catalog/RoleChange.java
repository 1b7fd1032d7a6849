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
      long roleId,
      @Nullable AccessLevel accessLevel,
      @Nullable String passwordVerifier,
      Role.@Nullable Attributes attributes)
      implements RoleChange {
    public Role applyTo(Role role) {
      Role altered = accessLevel == null ? role : role.withAccessLevel(accessLevel);
      altered = attributes == null ? altered : altered.withAttributes(attributes);
      return passwordVerifier == null ? altered : altered.withPasswordVerifier(passwordVerifier);
    }

    @Override
    public String toString() {
      return "AlterRole[%d, %s]".formatted(roleId, accessLevel);
    }
  }

  /** A null {@code value} removes the default, and a null {@code settingName} removes all. */
  record SetDefault(long roleId, @Nullable String settingName, @Nullable String value)
      implements RoleChange {}

  record DropRoles(List<Long> roleIds) implements RoleChange {}

  /**
   * Applies {@code action} to the membership of each of {@code memberIds} in each of {@code
   * roleIds}. Fails with 42501 unless the role {@code grantorId} administers those.
   */
  record ChangeMembers(GrantAction action, List<Long> roleIds, List<Long> memberIds, long grantorId)
      implements RoleChange {}
}
