package dev.cohash.common.catalog;

/** What GRANT or REVOKE does. The option is the grant option, or of a role the admin option. */
public enum GrantAction {
  GRANT,
  GRANT_WITH_OPTION,
  REVOKE,
  REVOKE_OPTION;

  public static GrantAction fromClauses(boolean isGrant, boolean hasOption) {
    if (isGrant) {
      return hasOption ? GRANT_WITH_OPTION : GRANT;
    }
    return hasOption ? REVOKE_OPTION : REVOKE;
  }

  public boolean isGrant() {
    return this == GRANT || this == GRANT_WITH_OPTION;
  }
}
