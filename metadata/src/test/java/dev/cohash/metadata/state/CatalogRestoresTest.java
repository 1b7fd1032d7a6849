package dev.cohash.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Comment;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.SavedQuery;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.View;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.metadata.Fixtures;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CatalogRestoresTest {
  private static final Catalog EMPTY = Catalog.createInitial(4, StorageFormat.VERSION);
  private static final Securable PUBLIC_SCHEMA = new Securable.OfSchema(Schema.PUBLIC);
  private static final Set<String> MERGED_COMPONENTS = Set.of("roles", "savedQueries");

  /** A component that is added to {@link Catalog} needs a change here. */
  private static final Catalog FULL =
      applyChanges(
          Fixtures.createRootTable("sales"),
          new CatalogChange.CreateView(
              new View(
                  0,
                  RelationName.createPublic("report"),
                  List.of(),
                  "SELECT",
                  List.of(),
                  List.of(),
                  null,
                  List.of(),
                  true,
                  null),
              false,
              null),
          new CatalogChange.ChangeRoles(new RoleChange.CreateRole(Role.createGroup(1, "maria"))),
          new CatalogChange.SetQuota(Schema.PUBLIC, 5L),
          new CatalogChange.SetComment(new Comment(PUBLIC_SCHEMA, null, "text")),
          new CatalogChange.SaveQuery(new SavedQuery("id", 0, "name", "SELECT 1"), null));

  static List<RecordComponent> listComponents() {
    return Arrays.stream(Catalog.class.getRecordComponents())
        .filter(component -> !component.getName().equals("partitionCount"))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listComponents")
  void comparesEachComponent(RecordComponent changed) throws ReflectiveOperationException {
    RecordComponent[] components = Catalog.class.getRecordComponents();
    Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      boolean isChanged = components[index].getName().equals(changed.getName());
      values[index] = components[index].getAccessor().invoke(isChanged ? FULL : EMPTY);
    }
    Catalog catalog =
        Catalog.class
            .getConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
            .newInstance(values);

    assertThat(catalog).isNotEqualTo(EMPTY);
    assertThat(CatalogRestores.isRetained(catalog, StorageFormat.VERSION))
        .isEqualTo(MERGED_COMPONENTS.contains(changed.getName()));
    assertThat(CatalogRestores.isRestored(EMPTY, catalog)).isFalse();
    assertThat(CatalogRestores.isRestored(RoleEditor.mergeRoles(EMPTY, catalog), catalog)).isTrue();
  }

  @Test
  void ignoresAPrivilegeThatWasRevokedAndGrantedAgain() {
    CatalogChange revocation = createPrivilegeChange(GrantAction.REVOKE);

    assertThat(CatalogRestores.isRetained(applyChanges(revocation), StorageFormat.VERSION))
        .isFalse();
    assertThat(
            CatalogRestores.isRetained(
                applyChanges(revocation, createPrivilegeChange(GrantAction.GRANT)),
                StorageFormat.VERSION))
        .isTrue();
  }

  @Test
  void acceptsAnEmptyClusterOfAnEarlierFormat() {
    Catalog earlier = Catalog.createInitial(4, 5);

    assertThat(CatalogRestores.isRetained(earlier, 5)).isTrue();
    assertThat(CatalogRestores.isRetained(earlier, StorageFormat.VERSION)).isTrue();
  }

  @Test
  void recognizesAnUnfinishedRestoreOfFormat4InAClusterWithOwnRoles() {
    MetadataStore source = new MetadataStore();
    source.applyCommand(new Command.CreateCluster(1, 4, 2, 2));
    source.applyCommand(new Command.ChangeCatalog(1, Fixtures.createRootTable("sales")));
    byte[] backup = source.encodeSnapshot().bytes();
    MetadataStore target = new MetadataStore();
    target.applyCommand(new Command.CreateCluster(2, 4, 2, 2));
    RoleChange creation = new RoleChange.CreateRole(Role.createGroup(1, "operator"));
    target.applyCommand(new Command.ChangeCatalog(1, new CatalogChange.ChangeRoles(creation)));
    var batch = (CommandResult.BatchOpened) target.applyCommand(new Command.BeginBatch(0));

    CommitCodec.splitPayload(
            batch.stagingId(), backup, chunk -> new Command.RestoreBackup(chunk, "/first.index"))
        .forEach(command -> target.applyCommand(command, null, StateLimits.LOCAL, 4));

    assertThat(target.hasRestoredContent(backup, "/first.index")).isTrue();
    assertThat(target.hasRestoredContent(backup, "/second.index")).isFalse();
  }

  private static CatalogChange createPrivilegeChange(GrantAction action) {
    return new CatalogChange.ChangeAcls(
        new AclChange.ChangePrivileges(
            Role.BOOTSTRAP.id(),
            action,
            List.of(new Permission(new Securable.OfDatabase(), Privilege.TEMPORARY, null)),
            List.of(Role.PUBLIC.id()),
            false));
  }

  private static Catalog applyChanges(CatalogChange... changes) {
    return CatalogEditor.previewChange(EMPTY, new CatalogChange.Sequence(List.of(changes)))
        .catalog();
  }
}
