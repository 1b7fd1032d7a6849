package dev.cohash.sql.statement;

/** A role as a statement names it. {@code name} is the keyword unless {@code kind} is NAMED. */
public record RoleReference(Kind kind, String name) {
  public enum Kind {
    NAMED,
    CURRENT_USER,
    SESSION_USER
  }

  public static RoleReference fromName(String name) {
    return new RoleReference(Kind.NAMED, name);
  }

  public String resolveName(String currentUser, String sessionUser) {
    return switch (kind) {
      case NAMED -> name;
      case CURRENT_USER -> currentUser;
      case SESSION_USER -> sessionUser;
    };
  }

  @Override
  public String toString() {
    return name;
  }
}
