package dev.cohash.sql.binder;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.plan.Disclosure;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.system.SystemCatalog;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the privileges of one statement. A column is checked when a name or {@code *} resolves to
 * it, which is before any part of the statement runs. A permanent view reads as its owner.
 */
final class AccessControl {
  private final BindContext session;
  private final SystemCatalog systemCatalog;
  private final boolean isViewDefinition;
  private final Map<Variable, Read> readsByVariable = new HashMap<>();
  private final Map<RelationName, Optional<Long>> relationIds = new HashMap<>();

  /** The views that read something which the current role cannot. */
  private final Set<RelationName> privilegedViews = new HashSet<>();

  private final SecurityBarriers barriers = new SecurityBarriers();
  private Disclosure disclosure = Disclosure.FULL;

  /** {@code view} is the permanent view whose text reads {@code relation}, if any. */
  private record Read(
      RelationName relation, @Nullable Integer columnIndex, @Nullable RelationName view) {
    Requirement getRequirement() {
      return Requirement.createRead(relation, columnIndex);
    }
  }

  /** As in PostgreSQL, the reads of a view are checked at each use, not at its definition. */
  AccessControl(BindContext session, SystemCatalog systemCatalog, boolean isViewDefinition) {
    this.session = session;
    this.systemCatalog = systemCatalog;
    this.isViewDefinition = isViewDefinition;
    session.argumentRequirements().forEach(session.requirementListener());
  }

  Authorizer getAuthorizer() {
    return systemCatalog.getAuthorizer();
  }

  Role getCurrentRole() {
    return systemCatalog.getCurrentRole();
  }

  Role resolveRole(RoleReference reference) {
    if (reference.kind() != RoleReference.Kind.NAMED) {
      session.recordRoleDependence();
    }
    return getAuthorizer()
        .getRoles()
        .getRole(reference.resolveName(session.userName(), session.sessionUserName()));
  }

  Disclosure getDisclosure() {
    return disclosure;
  }

  /** Checks a requirement. If the statement writes, its commit checks it again. */
  void checkWrite(Requirement requirement) {
    getAuthorizer().checkRequirement(getCurrentRole(), requirement);
    session.requirementListener().accept(requirement);
  }

  void checkColumns(Table table, Privilege privilege, Collection<Integer> columnIndexes) {
    columnIndexes.forEach(
        index -> checkWrite(Requirement.createGranted(table.name(), privilege, index)));
  }

  void checkOwnership(RelationName name) {
    checkWrite(new Requirement.OwnerOf(new Securable.OfRelation(name)));
  }

  CatalogChange.Creator describeCreator() {
    return new CatalogChange.Creator(getCurrentRole().id(), false);
  }

  /** Checks that the statement's own text may call the function {@code name}. */
  void checkCall(RelationName name) {
    checkWrite(Requirement.createUsage(name.schemaName()));
  }

  /** Checks that the text of {@code view}, or else of the statement, may name {@code relation}. */
  void checkRelation(RelationName relation, @Nullable View view) {
    checkRead(createRead(relation, null, view));
  }

  void checkColumnRead(RelationName relation, int columnIndex) {
    checkRead(createRead(relation, columnIndex, null));
  }

  /** Records that {@code fields} are the columns of the same names in {@code relation}. */
  void registerColumns(RelationName relation, List<Field> fields, @Nullable View view) {
    Map<String, Integer> indexesByName = new HashMap<>();
    List<Column> columns = systemCatalog.getColumns(relation);
    for (int index = 0; index < columns.size(); index++) {
      indexesByName.put(columns.get(index).name(), index);
    }
    for (Field field : fields) {
      Read read = createRead(relation, indexesByName.get(field.name()), view);
      Expressions.getVariables(field.value())
          .forEach(variable -> readsByVariable.put(variable, read));
    }
  }

  /** Returns {@code value}, after checking that the registered columns in it may be read. */
  @CanIgnoreReturnValue
  Expression checkValue(Expression value) {
    for (Variable variable : Expressions.getVariables(value)) {
      Optional.ofNullable(readsByVariable.get(variable)).ifPresent(this::checkRead);
    }
    return value;
  }

  /**
   * An estimate lists the keys of referenced tables as unseen groups, and a plan has split keys.
   */
  void recordScan(Table table) {
    Catalog catalog = session.catalog();
    Table root = catalog.getRootTable(table);
    boolean hidesKeys =
        (root.distribution() instanceof Distribution.Hashed(List<Integer> hashKey)
                && !canReadColumns(root, hashKey))
            || table.foreignKeys().stream()
                .map(key -> catalog.getTable(key.referencedTableId()))
                .anyMatch(
                    other -> other.isReplicated() && !canReadColumns(other, other.primaryKey()));
    if (hidesKeys && disclosure == Disclosure.FULL) {
      disclosure = Disclosure.NO_KEYS;
    }
  }

  /**
   * Returns the {@code plan} of {@code view}, behind a barrier if it may hide rows from the role.
   */
  PlanNode protectView(View view, PlanNode plan) {
    if (!privilegedViews.contains(view.name()) || SecurityBarriers.selectsOnlyColumns(plan)) {
      return plan;
    }
    disclosure =
        disclosure != Disclosure.RESULT_ONLY
                && barriers.filtersOnePartitionedTable(plan, session.catalog())
            ? Disclosure.VISIBLE_ROWS
            : Disclosure.RESULT_ONLY;
    return barriers.addBarrier(plan);
  }

  /** Precedes a recursion in the text of {@code view}, which runs before the view is protected. */
  void protectRecursion(@Nullable View view) {
    if (view != null && privilegedViews.contains(view.name())) {
      disclosure = Disclosure.RESULT_ONLY;
    }
  }

  SecurityBarriers getBarriers() {
    return barriers;
  }

  private static Read createRead(
      RelationName relation, @Nullable Integer columnIndex, @Nullable View view) {
    return new Read(
        relation, columnIndex, view == null || view.name().isTemporary() ? null : view.name());
  }

  private void checkRead(Read read) {
    RelationName view = read.view();
    if (!isViewDefinition) {
      Role reader =
          view == null
              ? getCurrentRole()
              : getAuthorizer().getOwner(new Securable.OfRelation(view));
      getAuthorizer().checkRequirement(reader, read.getRequirement());
      if (reader.id() != Role.BOOTSTRAP.id()) {
        recordRead(read, reader);
      }
    }
    if (view != null && !canRead(getCurrentRole(), read.relation(), read.getRequirement())) {
      privilegedViews.add(view);
    }
  }

  /** Makes the commit check a read of a permanent relation again, even after a rename. */
  private void recordRead(Read read, Role reader) {
    relationIds
        .computeIfAbsent(read.relation(), this::findRelationId)
        .map(
            id ->
                new Requirement.ReadById(
                    id, read.relation(), read.columnIndex(), read.view() == null))
        .map(check -> read.view() == null ? check : new Requirement.OfRole(reader.id(), check))
        .ifPresent(session.requirementListener());
  }

  private Optional<Long> findRelationId(RelationName name) {
    Catalog catalog = session.catalog();
    return catalog
        .findTable(name)
        .map(table -> (long) table.id())
        .or(() -> catalog.findView(name).map(View::id));
  }

  private boolean canReadColumns(Table table, List<Integer> columnIndexes) {
    return getAuthorizer().canReadColumns(getCurrentRole(), table.name(), columnIndexes);
  }

  private boolean canRead(Role role, RelationName relation, Requirement requirement) {
    return getAuthorizer().isSatisfied(role, requirement)
        && getAuthorizer().isSatisfied(role, Requirement.createUsage(relation.schemaName()));
  }
}
