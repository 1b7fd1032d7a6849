package dev.cohash.coordinator.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RoleLookupTest {
  @Test
  void servesOnlyTheBuiltInRoleLongAfterTheLastQuorum() {
    Role stored = Role.createGroup(1, "leaver").withAccessLevel(AccessLevel.ADMIN);
    RoleLookup.checkConfirmed(stored, Duration.ofSeconds(119));
    RoleLookup.checkConfirmed(Role.BOOTSTRAP, Duration.ofDays(1));

    assertThatThrownBy(() -> RoleLookup.checkConfirmed(stored, Duration.ofSeconds(121)))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }
}
