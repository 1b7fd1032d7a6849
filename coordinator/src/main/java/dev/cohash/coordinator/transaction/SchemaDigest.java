package dev.cohash.coordinator.transaction;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.load.digest.HashSum;
import dev.cohash.load.digest.SchemaHashes;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.QualifiedName;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The digest of a transaction's schema and role statements, by their text. Creations of tables and
 * drops commute. A drop does not count if a later statement needs the name to be free, since
 * clients send it only if the name exists, as it does after their first attempt.
 *
 * @param orderedCount the number of statements so far, other than drops and {@code creations}
 * @param isRequired whether the statements distinguish the batch even if they change no catalog
 */
record SchemaDigest(
    long hashSum,
    int orderedCount,
    ImmutableMap<String, Long> dropHashesByName,
    ImmutableList<Creation> creations,
    boolean isRequired) {
  /** A statement that adds a table, view or column. Clients omit it if that exists. */
  record Creation(int hash, Kind kind, String relationName) {
    enum Kind {
      TABLE,
      VIEW,
      COLUMN
    }

    boolean isOrdered() {
      return kind != Kind.TABLE;
    }

    /** Changes the hash if {@code drop} may remove the view or column again. */
    Creation applyDrop(Command.Drop drop) {
      boolean mayBeRemoved =
          (kind == Kind.VIEW && drop.cascade())
              || drop.names().stream().anyMatch(name -> formatName(name).equals(relationName));
      return isOrdered() && mayBeRemoved
          ? new Creation(SchemaHashes.hashCreation("DROP " + hash), kind, relationName)
          : this;
    }
  }

  static final SchemaDigest EMPTY =
      new SchemaDigest(0, 0, ImmutableMap.of(), ImmutableList.of(), false);

  static boolean changesSchema(Command command) {
    return switch (command) {
      case Command.CreateTable _,
          Command.Administration _,
          Command.AlterTable _,
          Command.Drop _,
          Command.Utility(Statement.ChangeRoles _) ->
          true;
      case Command.CreateTableAs create -> !create.temporary();
      case Command.CreateView create -> !create.temporary();
      default -> false;
    };
  }

  /** Returns whether the same write may store other values after {@code command} than before. */
  static boolean affectsLaterWrites(Command command) {
    return command instanceof Command.AlterTable alter
        && !(alter.alteration() instanceof Command.AddColumn add
            && add.column().defaultSql() == null);
  }

  /**
   * {@code command} must satisfy {@link #changesSchema}.
   *
   * @param tableExists tests a table name in the transaction's catalog before {@code command}
   */
  SchemaDigest addStatement(
      Command command, String text, long segmentIndex, Predicate<QualifiedName> tableExists) {
    String position = segmentIndex + " " + orderedCount + " ";
    return switch (command) {
      case Command.Drop drop -> addDrop(drop, position);
      case Command.CreateTable create -> addCreation(create, position + text, tableExists);
      // The row digest covers the query, whose rows may come in any order.
      case Command.CreateTableAs create ->
          addCreation(
              create.definition(),
              position + formatName(create.definition().name()) + create.columnNames(),
              tableExists);
      case Command.CreateView create when create.orReplace() ->
          removeDrop(formatName(create.name())).addOrderedText(position + text).markRequired();
      case Command.CreateView create ->
          removeDrop(formatName(create.name()))
              .appendCreation(position + text, Creation.Kind.VIEW, formatName(create.name()))
              .markRequired();
      case Command.AlterTable(QualifiedName table, _, Command.SetSchema(String schemaName), _) ->
          removeDrop(formatName(new QualifiedName(schemaName, table.name())))
              .addOrderedText(position + text)
              .markRequired();
      case Command.AlterTable(QualifiedName table, _, Command.RenameTable(String newName), _) ->
          removeDrop(formatName(new QualifiedName(table.schemaName(), newName)))
              .addOrderedText(position + text)
              .markRequired();
      case Command.AlterTable(QualifiedName table, _, Command.AddColumn _, _) ->
          appendCreation(position + text, Creation.Kind.COLUMN, formatName(table));
      default -> addOrderedText(position + text).markRequired();
    };
  }

  SchemaDigest markRequired() {
    return new SchemaDigest(hashSum, orderedCount, dropHashesByName, creations, true);
  }

  /** Empty if there is no statement. */
  String formatDigest() {
    long total = dropHashesByName.values().stream().reduce(hashSum, Long::sum);
    List<Integer> creationHashes =
        Stream.concat(
                creations.stream()
                    .filter(creation -> !creation.isOrdered())
                    .map(Creation::hash)
                    .sorted(),
                creations.stream().filter(Creation::isOrdered).map(Creation::hash))
            .toList();
    return new SchemaHashes(total, creationHashes).formatDigest();
  }

  /** The texts of the statements cover any search path that is not just public. */
  private static String formatName(QualifiedName name) {
    return new RelationName(requireNonNullElse(name.schemaName(), Schema.PUBLIC), name.name())
        .toString();
  }

  private SchemaDigest addDrop(Command.Drop drop, String position) {
    ImmutableMap.Builder<String, Long> hashes =
        ImmutableMap.<String, Long>builder().putAll(dropHashesByName);
    drop.names()
        .forEach(
            name ->
                hashes.put(
                    formatName(name), HashSum.hashText(position + "DROP " + formatName(name))));
    return new SchemaDigest(
        hashSum,
        orderedCount,
        hashes.buildKeepingLast(),
        creations.stream()
            .map(creation -> creation.applyDrop(drop))
            .collect(ImmutableList.toImmutableList()),
        isRequired);
  }

  private SchemaDigest addCreation(
      Command.CreateTable create, String text, Predicate<QualifiedName> tableExists) {
    String name = formatName(create.name());
    return create.ifNotExists() && tableExists.test(create.name())
        ? this
        : removeDrop(name).appendCreation(text, Creation.Kind.TABLE, name);
  }

  private SchemaDigest appendCreation(String text, Creation.Kind kind, String relationName) {
    Creation creation = new Creation(SchemaHashes.hashCreation(text), kind, relationName);
    return new SchemaDigest(
        hashSum,
        orderedCount,
        dropHashesByName,
        ImmutableList.<Creation>builder().addAll(creations).add(creation).build(),
        isRequired);
  }

  private SchemaDigest addOrderedText(String text) {
    return new SchemaDigest(
        hashSum + HashSum.hashText(text),
        orderedCount + 1,
        dropHashesByName,
        creations,
        isRequired);
  }

  private SchemaDigest removeDrop(String name) {
    return new SchemaDigest(
        hashSum,
        orderedCount,
        ImmutableMap.copyOf(Maps.filterKeys(dropHashesByName, other -> !other.equals(name))),
        creations,
        isRequired);
  }
}
