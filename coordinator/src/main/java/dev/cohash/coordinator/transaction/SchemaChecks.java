package dev.cohash.coordinator.transaction;

import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.SqlFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes a commit fail if a schema or function name in a change has got another meaning. */
final class SchemaChecks {
  private SchemaChecks() {}

  /**
   * Returns the checks that must precede {@code change}, which was bound against {@code catalog}.
   *
   * @param earlierChanges those of the same transaction
   */
  static List<CatalogChange> listChecks(
      CatalogChange change, Catalog catalog, List<CatalogChange> earlierChanges) {
    List<CatalogChange> checks = new ArrayList<>();
    streamSchemaNames(change)
        .distinct()
        .filter(name -> earlierChanges.stream().noneMatch(other -> coversSchema(other, name)))
        .flatMap(name -> catalog.findSchema(name).stream())
        .forEach(schema -> checks.add(new CatalogChange.CheckSchema(schema.name(), schema.id())));
    if (change instanceof CatalogChange.DropFunction(RelationName name)) {
      catalog.findFunction(name).map(CatalogChange.CheckFunction::new).ifPresent(checks::add);
    }
    if (change instanceof CatalogChange.CreateFunction(SqlFunction function, boolean orReplace)
        && orReplace) {
      // A concurrent replacement of a callee could close a cycle of calls.
      SuccessorsFunction<SqlFunction> callees =
          caller ->
              caller.functions().stream()
                  .flatMap(callee -> catalog.findFunction(callee.name()).stream())
                  .toList();
      Traverser.forGraph(callees)
          .breadthFirst(callees.successors(function))
          .forEach(callee -> checks.add(new CatalogChange.CheckFunction(callee)));
    }
    return checks;
  }

  /**
   * Returns whether the commit needs {@code change} even if it has no effect yet, since a
   * concurrent transaction may change its target first. The others have no effect only under IF
   * [NOT] EXISTS.
   */
  static boolean isUnconditional(CatalogChange change) {
    return switch (change) {
      case CatalogChange.AddColumn _,
          CatalogChange.CreateSchema _,
          CatalogChange.CreateTable _,
          CatalogChange.DropSchema _,
          CatalogChange.DropTables _,
          CatalogChange.DropViews _ ->
          false;
      case CatalogChange.ChangeRoles(RoleChange.DropRoles drop) -> !drop.roleIds().isEmpty();
      case CatalogChange.Sequence sequence ->
          sequence.changes().stream().anyMatch(SchemaChecks::isUnconditional);
      default -> true;
    };
  }

  /** The changes apply at once. IF NOT EXISTS accepts the schema of a concurrent transaction. */
  private static boolean coversSchema(CatalogChange change, String name) {
    return (change instanceof CatalogChange.CheckSchema check && check.name().equals(name))
        || (change instanceof CatalogChange.CreateSchema create && create.name().equals(name));
  }

  /**
   * Omits the schemas of existing relations, whose names {@link CatalogChange.CheckRelations}
   * compares. The switches have no default, so that a new kind of change must be classified.
   */
  private static Stream<String> streamSchemaNames(CatalogChange change) {
    return switch (change) {
      case CatalogChange.CreateTable create -> Stream.of(create.table().name().schemaName());
      case CatalogChange.CreateReservedTable create ->
          Stream.of(create.table().name().schemaName());
      case CatalogChange.CreateView create ->
          streamSchemaNames(create.view().name(), create.view().functions());
      case CatalogChange.CreateFunction create ->
          streamSchemaNames(create.function().getName(), create.function().functions());
      case CatalogChange.DropFunction drop -> Stream.of(drop.name().schemaName());
      case CatalogChange.RenameTable rename -> Stream.of(rename.name().schemaName());
      case CatalogChange.RenameView rename -> Stream.of(rename.newName().schemaName());
      case CatalogChange.CopySchema copy -> Stream.of(copy.name());
      case CatalogChange.DropSchema drop -> Stream.of(drop.name());
      case CatalogChange.SetQuota set -> Stream.of(set.schemaName());
      case CatalogChange.SetComment set -> streamSchemaNames(set.comment().object());
      case CatalogChange.ChangeAcls(AclChange acls) ->
          acls.listObjects().stream().flatMap(SchemaChecks::streamSchemaNames);
      case CatalogChange.CheckOwners check ->
          check.objects().stream().flatMap(SchemaChecks::streamSchemaNames);
      case CatalogChange.Sequence sequence ->
          sequence.changes().stream().flatMap(SchemaChecks::streamSchemaNames);
      case CatalogChange.AddColumn _,
          CatalogChange.ChangeRoles _,
          CatalogChange.CheckFunction _,
          CatalogChange.CheckRelations _,
          CatalogChange.CheckSchema _,
          CatalogChange.CreateSchema _,
          CatalogChange.DeleteQuery _,
          CatalogChange.DropColumn _,
          CatalogChange.DropTables _,
          CatalogChange.DropViews _,
          CatalogChange.RenameColumn _,
          CatalogChange.ReplaceTable _,
          CatalogChange.SaveQuery _,
          CatalogChange.SetChecks _,
          CatalogChange.SetDefault _,
          CatalogChange.SetNullable _ ->
          Stream.empty();
    };
  }

  private static Stream<String> streamSchemaNames(
      RelationName name, List<SqlFunction.Signature> calledFunctions) {
    return Stream.concat(Stream.of(name), calledFunctions.stream().map(SqlFunction.Signature::name))
        .map(RelationName::schemaName);
  }

  private static Stream<String> streamSchemaNames(Securable object) {
    return switch (object) {
      case Securable.OfSchema schema -> Stream.of(schema.name());
      case Securable.OfDefaults defaults -> Stream.ofNullable(defaults.schemaName());
      case Securable.OfDatabase _, Securable.OfRelation _ -> Stream.empty();
    };
  }
}
