package dev.cohash.coordinator.session;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.cohash.load.digest.HashSum;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;

/**
 * The digest of a transaction's schema and role statements, by their text. Creations of tables and
 * drops commute. A drop does not count if a later statement needs the name to be free, since
 * clients send it only if the name exists, as it does after their first attempt.
 *
 * @param orderedCount the number of statements so far that do not commute
 * @param isRequired whether the statements distinguish the batch even if they change no catalog
 */
record SchemaDigest(
    long hashSum,
    int orderedCount,
    ImmutableMap<String, Long> dropHashesByName,
    boolean isRequired) {
  static final SchemaDigest EMPTY = new SchemaDigest(0, 0, ImmutableMap.of(), false);

  static boolean changesSchema(Command command) {
    return switch (command) {
      case Command.CreateTable _,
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
        && !(alter.alteration() instanceof Command.AddColumn);
  }

  /** {@code command} must satisfy {@link #changesSchema}. */
  SchemaDigest addStatement(Command command, String text, long segmentIndex) {
    String position = segmentIndex + " " + orderedCount + " ";
    return switch (command) {
      case Command.Drop drop -> addDrop(drop, position);
      case Command.CreateTable create -> addCreation(create, position + text);
      // The row digest covers the query, whose rows may come in any order.
      case Command.CreateTableAs create ->
          addCreation(
              create.definition(),
              position + create.definition().name().name() + create.columnNames());
      case Command.CreateView create when !create.orReplace() ->
          removeDrop(create.name().name()).addOrderedText(position + text).markRequired();
      case Command.AlterTable(_, _, Command.RenameTable(String newName)) ->
          removeDrop(newName).addOrderedText(position + text).markRequired();
      case Command.AlterTable(_, _, Command.AddColumn _) -> addOrderedText(position + text);
      default -> addOrderedText(position + text).markRequired();
    };
  }

  SchemaDigest markRequired() {
    return new SchemaDigest(hashSum, orderedCount, dropHashesByName, true);
  }

  /** Empty if there is no statement. */
  String formatDigest() {
    long total = dropHashesByName.values().stream().reduce(hashSum, Long::sum);
    return total == 0 ? "" : Long.toHexString(total);
  }

  private SchemaDigest addDrop(Command.Drop drop, String position) {
    ImmutableMap.Builder<String, Long> hashes =
        ImmutableMap.<String, Long>builder().putAll(dropHashesByName);
    drop.names()
        .forEach(
            name -> hashes.put(name.name(), HashSum.hashText(position + "DROP " + name.name())));
    return new SchemaDigest(hashSum, orderedCount, hashes.buildKeepingLast(), isRequired);
  }

  private SchemaDigest addCreation(Command.CreateTable create, String text) {
    SchemaDigest digest =
        new SchemaDigest(
            hashSum + HashSum.hashText(text), orderedCount, dropHashesByName, isRequired);
    return create.ifNotExists() ? digest : digest.removeDrop(create.name().name());
  }

  private SchemaDigest addOrderedText(String text) {
    return new SchemaDigest(
        hashSum + HashSum.hashText(text), orderedCount + 1, dropHashesByName, isRequired);
  }

  private SchemaDigest removeDrop(String name) {
    return new SchemaDigest(
        hashSum,
        orderedCount,
        ImmutableMap.copyOf(Maps.filterKeys(dropHashesByName, other -> !other.equals(name))),
        isRequired);
  }
}
