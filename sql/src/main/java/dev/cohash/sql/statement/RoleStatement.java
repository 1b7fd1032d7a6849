package dev.cohash.sql.statement;

import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement about roles. The session resolves their names and checks its own access. The stored
 * digest of a batch covers {@code toString()}, so the text of a statement must never change.
 */
public sealed interface RoleStatement {
  /** {@code grants} are those of the clauses IN ROLE, ROLE and ADMIN. */
  record Create(String name, Options options, List<ChangeMembers> grants) implements RoleStatement {
    @Override
    public String toString() {
      return "Create[name=%s, %s%s]".formatted(name, options, grants.isEmpty() ? "" : grants);
    }
  }

  record Alter(RoleReference name, Options options) implements RoleStatement {
    @Override
    public String toString() {
      return "Alter[name=%s, %s]".formatted(name, options);
    }
  }

  /** A null {@code accessLevel} or {@code password} is absent from the statement. */
  record Options(
      @Nullable AccessLevel accessLevel, @Nullable Password password, Role.Attributes attributes) {
    @Override
    public String toString() {
      return "accessLevel=%s, password=%s%s"
          .formatted(
              accessLevel, password, attributes.equals(Role.Attributes.NONE) ? "" : attributes);
    }
  }

  /** GRANT or REVOKE of roles. */
  record ChangeMembers(GrantAction action, List<RoleReference> groups, List<RoleReference> members)
      implements RoleStatement {}

  /** ALTER ROLE with SET, or with RESET if {@code value} is null. A null setting means ALL. */
  record SetDefault(RoleReference name, @Nullable String settingName, @Nullable String value)
      implements RoleStatement {}

  record Drop(List<String> names, boolean ifExists) implements RoleStatement {}

  /** A password, or the SCRAM verifier that a client computed from one. */
  record Password(String text) {
    @Override
    public String toString() {
      return "Password[hidden]";
    }
  }
}
