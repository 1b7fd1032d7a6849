package dev.cohash.metadata.commit;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/**
 * A requirement of a statement, which the role {@code roleId} must still satisfy at the commit.
 *
 * @param changeCount how many of the transaction's catalog changes preceded the statement
 */
public record AccessCheck(int changeCount, long roleId, Requirement requirement) {
  /** Fails with 42501. {@code authorizer} has the catalog after {@code changeCount} changes. */
  public void checkAccess(Authorizer authorizer) {
    Role role =
        authorizer
            .getRoles()
            .findRole(roleId)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied: the role of this transaction was dropped"));
    authorizer.checkRequirement(role, requirement);
  }
}
