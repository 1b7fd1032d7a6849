package dev.cohash.sql.statement;

import dev.cohash.common.catalog.AccessLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about roles. The session resolves their names and checks its own access. */
public sealed interface RoleStatement {
  /** A null {@code accessLevel} or {@code password} is absent from the statement. */
  record Create(String name, @Nullable AccessLevel accessLevel, @Nullable Password password)
      implements RoleStatement {}

  record Alter(String name, @Nullable AccessLevel accessLevel, @Nullable Password password)
      implements RoleStatement {}

  /** ALTER ROLE with SET, or with RESET if {@code value} is null. A null setting means ALL. */
  record SetDefault(String name, @Nullable String settingName, @Nullable String value)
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
