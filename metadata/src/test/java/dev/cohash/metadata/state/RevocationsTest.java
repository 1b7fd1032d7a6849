package dev.cohash.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Revocation;
import dev.cohash.common.access.RevocationLog;
import dev.cohash.common.access.Revocations;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.codec.Cbor;
import dev.cohash.metadata.Fixtures;
import dev.cohash.rpc.replication.ListRevocations;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator has missed some changes, and applies their revocations to its catalog. */
class RevocationsTest {
  private static final RelationName SALES = RelationName.createPublic("sales");
  private static final RelationName RENAMED = RelationName.createPublic("renamed");
  private static final Role GROUP = Role.createGroup(1, "readers");
  private static final Role MEMBER = Role.createGroup(2, "member").withPasswordVerifier("first");
  private static final Role GRANTEE = Role.createGroup(3, "grantee");

  private final MetadataStore store = new MetadataStore();
  private MetadataState staleState = store.getState();
  private long requestId;

  @BeforeEach
  void createCatalog() {
    assertThat(store.applyCommand(new Command.CreateCluster(7, 4, 2, 2)))
        .isNotInstanceOf(CommandResult.Rejected.class);
    applyChange(Fixtures.createRootTable("sales"));
    List.of(GROUP, MEMBER, GRANTEE).forEach(role -> changeRoles(new RoleChange.CreateRole(role)));
    changeMembership(GrantAction.GRANT);
    changeSelect(GrantAction.REVOKE, SALES, Role.PUBLIC);
    changeSelect(GrantAction.GRANT, SALES, GROUP);
    changeSelect(GrantAction.GRANT, SALES, GRANTEE);
    staleState = store.getState();
  }

  @Test
  void changesThatRemoveNoAccessRevokeNothing() {
    applyChange(Fixtures.createRootTable("later"));
    changeSelect(GrantAction.GRANT, SALES, MEMBER);
    applyChange(new CatalogChange.RenameTable(Fixtures.TABLE_ID, RENAMED));

    assertThat(store.listRevocationsAfter(staleState.catalogVersion())).isEmpty();
    assertThat(listReaders()).containsExactly("readers", "member", "grantee");
  }

  @Test
  void revokeAppliesToARenamedTable() {
    applyChange(new CatalogChange.RenameTable(Fixtures.TABLE_ID, RENAMED));
    changeSelect(GrantAction.REVOKE, RENAMED, GROUP);

    assertThat(listReaders()).containsExactly("grantee");
  }

  @Test
  void revokeOfAnotherTableWithTheSameNameDoesNotApply() {
    applyChange(new CatalogChange.RenameTable(Fixtures.TABLE_ID, RENAMED));
    applyChange(Fixtures.createRootTable("sales"));
    changeSelect(GrantAction.GRANT, SALES, GROUP);
    changeSelect(GrantAction.REVOKE, SALES, GROUP);

    assertThat(listReaders()).containsExactly("readers", "member", "grantee");
  }

  @Test
  void revokeAppliesToASchema() {
    changePrivilege(
        GrantAction.REVOKE, new Securable.OfSchema(Schema.PUBLIC), Privilege.USAGE, Role.PUBLIC);

    assertThat(listReaders()).isEmpty();
  }

  @Test
  void droppedTableLosesItsGrants() {
    applyChange(new CatalogChange.DropTables(List.of(SALES), false, false));

    assertThat(listReaders()).isEmpty();
  }

  @Test
  void revokedMembershipEnds() {
    changeMembership(GrantAction.REVOKE);

    assertThat(listReaders()).containsExactly("readers", "grantee");
  }

  @Test
  void droppedRoleIsRemoved() {
    changeRoles(new RoleChange.DropRoles(List.of(MEMBER.id())));

    assertThat(restrictCatalog().roles()).extracting(Role::name).doesNotContain("member");
  }

  @Test
  void changedPasswordIsInvalidAndNotSent() {
    changeRoles(new RoleChange.AlterRole(MEMBER.id(), null, "second", null));

    assertThat(restrictCatalog().createRoleGraph().getRole("member").passwordVerifier()).isNull();
    assertThat(listReaders()).contains("member");
  }

  @Test
  void changedAttributesApply() {
    changeRoles(
        new RoleChange.AlterRole(MEMBER.id(), null, null, new Role.Attributes(null, null, false)));

    assertThat(listReaders()).containsExactly("readers", "grantee");
  }

  @Test
  void logIgnoresDuplicatesAndEvictsTheOldestVersions() {
    List<Revocation> revocations =
        LongStream.rangeClosed(1, 20_000)
            .<Revocation>mapToObj(version -> new Revocation.DroppedRole(version, version))
            .toList();
    RevocationLog log = new RevocationLog();

    log.addRevocations(revocations);
    log.addRevocations(revocations);

    assertThat(log.listRevocationsAfter(0)).hasSize(16_384);
    assertThat(log.listRevocationsAfter(19_999)).containsExactly(revocations.getLast());
  }

  @ParameterizedTest
  @CsvSource({"1000, 500", "1, 500000"})
  void logLimitsItsGrantCount(int versionCount, int grantCount) {
    RevocationLog log = new RevocationLog();

    LongStream.rangeClosed(1, versionCount)
        .forEach(version -> log.addRevocations(createRevocations(version, grantCount)));

    assertThat(
            log.listRevocationsAfter(0).stream()
                .mapToInt(
                    revocation ->
                        revocation instanceof Revocation.RevokedGrants revoked
                            ? revoked.grants().size()
                            : 0)
                .sum())
        .isLessThanOrEqualTo(100_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 500", "1, 500000", "20000, 1"})
  void evictedRevocationStillDeniesAccess(int versionCount, int grantCount) {
    changeSelect(GrantAction.REVOKE, SALES, GRANTEE);
    long revokeVersion = store.getState().catalogVersion();
    RevocationLog coordinatorLog = new RevocationLog();
    coordinatorLog.addRevocations(store.listRevocationsAfter(0));
    LongStream.rangeClosed(revokeVersion + 1, revokeVersion + versionCount)
        .forEach(version -> coordinatorLog.addRevocations(createRevocations(version, grantCount)));
    RevocationLog nodeLog = new RevocationLog();

    nodeLog.addRevocations(coordinatorLog.listRevocationsAfter(0));

    assertThat(listReaders(restrictCatalog(nodeLog.listRevocationsAfter(revokeVersion - 1))))
        .isEmpty();
    assertThat(nodeLog.listRevocationsAfter(revokeVersion + versionCount)).isEmpty();
  }

  @Test
  void evictionDoesNotAffectACatalogThatHasTheEvictedVersions() {
    RevocationLog log = new RevocationLog();
    log.addRevocations(createRevocations(staleState.catalogVersion(), 500_000));
    changeSelect(GrantAction.REVOKE, SALES, GRANTEE);

    log.addRevocations(store.listRevocationsAfter(0));

    assertThat(listReaders(restrictCatalog(log.listRevocationsAfter(staleState.catalogVersion()))))
        .containsExactly("readers", "member");
  }

  /** Returns a revocation of {@code grantCount} grants on a schema that no catalog has. */
  private List<Revocation> createRevocations(long catalogVersion, int grantCount) {
    Acl.Grant grant = staleState.catalog().acls().getLast().grants().getFirst();
    return List.of(
        new Revocation.RevokedGrants(
            catalogVersion,
            new Securable.OfSchema("absent"),
            null,
            Collections.nCopies(grantCount, grant)));
  }

  private List<String> listReaders() {
    return listReaders(restrictCatalog());
  }

  private static List<String> listReaders(Catalog catalog) {
    Authorizer authorizer = new Authorizer(catalog);
    return catalog.roles().stream()
        .filter(role -> !role.isBuiltIn() && authorizer.canReadColumns(role, SALES, List.of(0)))
        .map(Role::name)
        .toList();
  }

  private Catalog restrictCatalog() {
    return restrictCatalog(store.listRevocationsAfter(staleState.catalogVersion()));
  }

  private Catalog restrictCatalog(List<Revocation> revocations) {
    byte[] response = Cbor.encodeValue(new ListRevocations.Response(revocations));
    return Revocations.applyRevocations(
        staleState.catalog(),
        Cbor.decodeValue(response, ListRevocations.Response.class).revocations());
  }

  private void changeMembership(GrantAction action) {
    changeRoles(new RoleChange.ChangeMembers(action, List.of(GROUP.id()), List.of(MEMBER.id()), 0));
  }

  private void changeSelect(GrantAction action, RelationName table, Role grantee) {
    changePrivilege(action, new Securable.OfRelation(table), Privilege.SELECT, grantee);
  }

  private void changePrivilege(
      GrantAction action, Securable object, Privilege privilege, Role grantee) {
    List<Permission> permissions = List.of(new Permission(object, privilege, null));
    applyChange(
        new CatalogChange.ChangeAcls(
            new AclChange.ChangePrivileges(0, action, permissions, List.of(grantee.id()), false)));
  }

  private void changeRoles(RoleChange change) {
    applyChange(new CatalogChange.ChangeRoles(change));
  }

  private void applyChange(CatalogChange change) {
    assertThat(store.applyCommand(new Command.ChangeCatalog(++requestId, change)))
        .isInstanceOf(CommandResult.Applied.class);
  }
}
