package dev.cohash.common.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user.
 *
 * @param id tells this role from an earlier one of the same name, whose sessions may still be open
 * @param passwordVerifier a SCRAM verifier in PostgreSQL's text form; without one, nobody can log
 *     in
 * @param settings the values with which the role's sessions start, by lower-case name
 */
public record Role(
    long id,
    String name,
    AccessLevel accessLevel,
    @Nullable String passwordVerifier,
    Map<String, String> settings) {

  /** The role that always exists. Its password is in a file of each coordinator. */
  public static final Role BOOTSTRAP = new Role(0, "admin", AccessLevel.ADMIN, null, Map.of());

  /** Omits the verifier, which would allow guessing the password offline. */
  @Override
  public String toString() {
    return "Role[%s, %s]".formatted(name, accessLevel);
  }
}
