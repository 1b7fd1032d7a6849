package dev.cohash.sql.syntax;

import dev.cohash.sql.statement.Statement;

/**
 * One syntactically valid statement. It is immutable and may be bound any number of times.
 *
 * @param sql the text of this statement, without the terminating semicolon
 * @param parameterCount the highest {@code n} of its {@code $n} parameters
 * @param usesSearchPath whether it names a relation without a schema
 */
public record ParsedStatement(
    String sql, int parameterCount, Command command, boolean usesSearchPath) {
  /** What a session must know of a statement before it is bound. */
  public enum Category {
    /** SELECT, EXPLAIN, DECLARE and COPY TO. */
    QUERY,
    /** DDL, INSERT, UPDATE, DELETE and COPY FROM. */
    WRITE,
    /** Statements that use only the state of the session, such as SET, BEGIN and FETCH. */
    SESSION,
    /** COMMIT and ROLLBACK, also to a savepoint: what a failed transaction accepts. */
    TRANSACTION_END
  }

  public boolean mayContainPassword() {
    return command instanceof Command.Utility(Statement.ChangeRoles _);
  }

  public boolean usesTables() {
    return category() == Category.QUERY || category() == Category.WRITE;
  }

  public boolean isPurge() {
    return command instanceof Command.Utility(Statement.Purge _);
  }

  /** Returns whether {@code cohash.deadline} applies: to any query but an export. */
  public boolean hasDeadline() {
    return category() == Category.QUERY && !(command instanceof Command.CopyTo);
  }

  public boolean returnsRows() {
    return switch (command) {
      case Command.Query _,
          Command.SignalSessions _,
          Command.Explain _,
          Command.Utility(Statement.Show _) ->
          true;

      default -> false;
    };
  }

  public Category category() {
    return switch (command) {
      case Command.Query _,
          Command.SignalSessions _,
          Command.Explain _,
          Command.CopyTo _,
          Command.DeclareCursor _ ->
          Category.QUERY;
      case Command.Utility(Statement.Commit _),
          Command.Utility(Statement.Rollback _),
          Command.Utility(Statement.RollbackToSavepoint _) ->
          Category.TRANSACTION_END;
      case Command.Utility(Statement.ChangeRoles _),
          Command.Utility(Statement.DecommissionNode _),
          Command.Utility(Statement.AcceptMetadata _),
          Command.Utility(Statement.SetCoordinatorMembership _),
          Command.Utility(Statement.SetReplicationFactor _),
          Command.Utility(Statement.DiscardPartitions _),
          Command.Utility(Statement.Backup _),
          Command.Utility(Statement.Restore _),
          Command.Utility(Statement.Purge _),
          Command.Utility(Statement.AcceptPartitions _) ->
          Category.WRITE;
      case Command.Utility _, Command.Prepare _, Command.Execute _ -> Category.SESSION;
      case Command.Insert _,
          Command.Delete _,
          Command.CopyFrom _,
          Command.CreateTable _,
          Command.CreateTemporaryTable _,
          Command.CreateTableAs _,
          Command.AlterTable _,
          Command.Update _,
          Command.Merge _,
          Command.Truncate _,
          Command.CreateView _,
          Command.CreateIndex _,
          Command.Analyze _,
          Command.Administration _,
          Command.Drop _ ->
          Category.WRITE;
    };
  }
}
