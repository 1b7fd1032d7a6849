package dev.cohash.sql.system;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.sql.parser.Tokens;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes owners and privileges for the system tables. */
final class AclRows {
  private final SystemCatalog catalog;
  private final Authorizer authorizer;
  private final Map<Long, Long> roleOids;

  AclRows(SystemCatalog catalog) {
    this.catalog = catalog;
    authorizer = catalog.getAuthorizer();
    roleOids = catalog.getRoleOids();
  }

  String getOwnerName(Securable object) {
    return authorizer.getOwner(object).name();
  }

  @Nullable Long getOwnerOid(Securable object) {
    return roleOids.get(authorizer.getOwner(object).id());
  }

  /** Returns whether information_schema shows {@code object} to the current role. */
  boolean isListed(Securable object) {
    return authorizer.hasAnyPrivilege(catalog.getCurrentRole(), object);
  }

  boolean isColumnListed(RelationName relation, int columnIndex) {
    return Privilege.OF_COLUMN.stream()
        .anyMatch(
            privilege ->
                authorizer.isSatisfied(
                    catalog.getCurrentRole(),
                    Requirement.createGranted(relation, privilege, columnIndex)));
  }

  /** Returns PostgreSQL's aclitems of an object or column, or null for the initial ones. */
  @Nullable List<String> formatItems(Securable object, @Nullable Integer columnIndex) {
    Acl acl = authorizer.findAcl(object).orElse(null);
    if (acl == null
        || selectGrants(acl, columnIndex)
            .equals(selectGrants(Acl.createInitial(object, acl.ownerId()), columnIndex))) {
      return null;
    }
    return Multimaps.asMap(
            Multimaps.index(
                selectGrants(acl, columnIndex),
                grant -> List.of(grant.granteeId(), grant.grantorId())))
        .values()
        .stream()
        .map(this::formatItem)
        .toList();
  }

  Stream<Row> describeDefaults() {
    Map<String, Long> schemaOids = catalog.getSchemaOids();
    return Streams.stream(
            Iterables.filter(
                Lists.transform(catalog.getSession().catalog().acls(), Acl::object),
                Securable.OfDefaults.class))
        .filter(defaults -> !defaults.isAutomaticGrant())
        .map(
            defaults ->
                new Row()
                    .setValue("defaclrole", getOwnerOid(defaults))
                    .setValue("defaclnamespace", schemaOids.get(defaults.schemaName()))
                    .setValue("defaclobjtype", defaults.isForSchemas() ? "n" : "r")
                    .setValue("defaclacl", formatItems(defaults, null)));
  }

  /** Lists the grants on relations, or on each of their columns, that involve the current role. */
  Stream<Row> describeGrants(boolean byColumn, boolean includesPublic) {
    Role role = catalog.getCurrentRole();
    Set<Long> roleIds = authorizer.getRoles().listInheritedIds(role);
    Stream.Builder<Row> rows = Stream.builder();
    for (Acl acl : catalog.getSession().catalog().acls()) {
      for (Acl.Grant grant : acl.grants()) {
        boolean isListed =
            role.isSuperuser()
                || roleIds.contains(grant.grantorId())
                || roleIds.contains(grant.granteeId())
                || (includesPublic && grant.granteeId() == Role.PUBLIC.id());
        if (!isListed || !(acl.object() instanceof Securable.OfRelation(RelationName name))) {
          continue;
        }
        if (byColumn) {
          listColumnNames(name, grant)
              .forEach(
                  column ->
                      rows.add(describeGrant(name, acl, grant).setValue("column_name", column)));
        } else if (grant.columnIndex() == null) {
          rows.add(describeGrant(name, acl, grant));
        }
      }
    }
    return rows.build();
  }

  private List<String> listColumnNames(RelationName relation, Acl.Grant grant) {
    if (!Privilege.OF_COLUMN.contains(grant.privilege())) {
      return List.of();
    }
    List<Column> columns = catalog.getSession().catalog().getColumns(relation);
    return (grant.columnIndex() == null ? columns : List.of(columns.get(grant.columnIndex())))
        .stream().filter(column -> !column.isDropped()).map(Column::name).toList();
  }

  private Row describeGrant(RelationName name, Acl acl, Acl.Grant grant) {
    return InformationSchemaRows.setName(new Row(), name)
        .setValue("grantor", getRoleName(grant.grantorId()))
        .setValue(
            "grantee",
            grant.granteeId() == Role.PUBLIC.id() ? "PUBLIC" : getRoleName(grant.granteeId()))
        .setValue("privilege_type", grant.privilege().name())
        .setValue(
            "is_grantable",
            InformationSchemaRows.formatFlag(
                grant.isGrantable() || grant.granteeId() == acl.ownerId()))
        .setValue(
            "with_hierarchy",
            InformationSchemaRows.formatFlag(grant.privilege() == Privilege.SELECT));
  }

  private static List<Acl.Grant> selectGrants(Acl acl, @Nullable Integer columnIndex) {
    return acl.grants().stream()
        .filter(grant -> Objects.equals(grant.columnIndex(), columnIndex))
        .toList();
  }

  /** {@code grants} have one grantee and one grantor. */
  private String formatItem(List<Acl.Grant> grants) {
    Acl.Grant first = grants.getFirst();
    return "%s=%s/%s"
        .formatted(
            first.granteeId() == Role.PUBLIC.id()
                ? ""
                : Tokens.quoteName(getRoleName(first.granteeId())),
            grants.stream()
                .sorted(Comparator.comparing(Acl.Grant::privilege))
                .map(grant -> grant.privilege().getLetter() + (grant.isGrantable() ? "*" : ""))
                .collect(joining()),
            Tokens.quoteName(getRoleName(first.grantorId())));
  }

  private String getRoleName(long roleId) {
    return authorizer.getRoles().getRole(roleId).name();
  }
}
