package dev.cohash.coordinator.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.statement.RoleStatement;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RoleManagerTest {
  @Test
  void givesAnEarlierRoleCalledAnalystsNoMembers() {
    List<Role> roles =
        List.of(
            Role.createGroup(1, "analysts").withAccessLevel(AccessLevel.LOADER),
            Role.createGroup(2, "maria"));
    RoleManager manager = new RoleManager(Role.BOOTSTRAP, Role.BOOTSTRAP, new RoleGraph(roles));
    RoleStatement grant =
        new RoleStatement.ChangeMembers(
            GrantAction.GRANT,
            List.of(RoleReference.fromName("analysts")),
            List.of(RoleReference.fromName("maria")));

    assertThatThrownBy(() -> manager.createChange(grant))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INVALID_GRANT_OPERATION));
  }
}
