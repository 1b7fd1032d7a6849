package dev.cohash.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.SavedQuery;
import dev.cohash.common.error.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedQueryEditorTest {
  private static final Catalog EMPTY = new Catalog(1, List.of(), List.of());

  @Test
  void replacesTheTextOfTheOwnersQueryAndKeepsItsId() {
    Catalog catalog =
        applyChanges(
            EMPTY,
            createRole(1),
            saveQuery("a", 1, "daily", "old"),
            saveQuery("b", 0, "daily", "other"),
            saveQuery("c", 1, "daily", "new"),
            new CatalogChange.DeleteQuery(0, "daily"));

    assertThat(catalog.savedQueries()).containsExactly(new SavedQuery("a", 1, "daily", "new"));
  }

  @Test
  void dropsTheQueriesOfARoleAndRefusesItsLateSave() {
    Catalog catalog =
        applyChanges(
            EMPTY,
            createRole(1),
            saveQuery("a", 1, "daily", "text"),
            new CatalogChange.ChangeRoles(new RoleChange.DropRoles(List.of(1L))));

    assertThat(catalog.savedQueries()).isEmpty();
    assertThatThrownBy(() -> applyChanges(catalog, saveQuery("b", 1, "late", "text")))
        .isInstanceOf(SqlException.class);
  }

  @Test
  void limitsEachRoleSeparately() {
    String text = "x".repeat(150_000);
    Catalog catalog =
        applyChanges(
            EMPTY, createRole(1), saveQuery("a", 1, "a", text), saveQuery("b", 0, "b", text));

    assertThatThrownBy(() -> applyChanges(catalog, saveQuery("c", 1, "c", text)))
        .hasMessageContaining("the limit is 200000");
  }

  @Test
  void givesRestoredQueriesToTheCurrentRoleOfTheSameName() {
    Catalog backup =
        applyChanges(
            EMPTY,
            createRole(1),
            saveQuery("a", 1, "daily", "old"),
            saveQuery("b", 1, "weekly", "old"));
    Catalog current = applyChanges(EMPTY, createRole(2), saveQuery("c", 2, "daily", "new"));

    assertThat(RoleEditor.mergeRoles(current, backup).savedQueries())
        .containsExactly(
            new SavedQuery("c", 2, "daily", "new"), new SavedQuery("b", 2, "weekly", "old"));
  }

  private static CatalogChange createRole(long id) {
    return new CatalogChange.ChangeRoles(new RoleChange.CreateRole(Role.createGroup(id, "maria")));
  }

  private static CatalogChange saveQuery(String id, long ownerId, String name, String sql) {
    return new CatalogChange.SaveQuery(new SavedQuery(id, ownerId, name, sql), null);
  }

  private static Catalog applyChanges(Catalog catalog, CatalogChange... changes) {
    return CatalogEditor.previewChange(catalog, new CatalogChange.Sequence(List.of(changes)))
        .catalog();
  }
}
