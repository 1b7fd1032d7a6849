package dev.cohash.common.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.codec.Cbor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RoleGraphTest {
  record FormatThreeRole(
      long id, String name, AccessLevel accessLevel, Map<String, String> settings) {}

  @Test
  void keepsAnEarlierRoleCalledAnalystsApartFromTheBuiltInOne() {
    Role namesake = decodeRole(1, "analysts", AccessLevel.LOADER);
    Role reader = decodeRole(2, "reader", AccessLevel.READ_ONLY);
    RoleGraph roles = new RoleGraph(List.of(namesake, reader));

    assertThat(roles.getRole("analysts")).isEqualTo(namesake);
    assertThat(roles.findAccessLevel(namesake)).contains(AccessLevel.LOADER);
    assertThat(roles.findAccessLevel(reader)).contains(AccessLevel.READ_ONLY);
    assertThat(roles.canActAs(reader, roles.getRole("pg_analysts"))).isTrue();
  }

  @Test
  void migratesARoleOnlyOnce() {
    Role revoked =
        decodeRole(1, "charts", AccessLevel.ADMIN).removeMemberships(List.of(Role.ANALYSTS.id()));

    assertThat(Cbor.decodeValue(Cbor.encodeValue(revoked), Role.class)).isEqualTo(revoked);
  }

  private static Role decodeRole(long id, String name, AccessLevel level) {
    return Cbor.decodeValue(
        Cbor.encodeValue(new FormatThreeRole(id, name, level, Map.of())), Role.class);
  }
}
