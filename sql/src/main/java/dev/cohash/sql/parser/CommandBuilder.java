package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.parser.Tokens.readNames;
import static dev.cohash.sql.parser.Tokens.readQualifiedName;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.query.CursorMotion;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.statement.RoleStatement;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedQuery;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Builds the syntax tree of one statement from its parse tree. */
final class CommandBuilder {
  /** The options of EXPLAIN that select details which Cohash's plans always or never have. */
  private static final Set<String> DETAIL_OPTIONS =
      Set.of("verbose", "costs", "buffers", "timing", "summary", "settings");

  private final QueryBuilder queries = new QueryBuilder();
  private final ExpressionBuilder expressions = queries.getExpressionBuilder();

  Command buildCommand(SqlGrammar.StatementContext context) {
    return switch (context) {
      case SqlGrammar.QueryStatementContext query -> buildQueryCommand(query.query());
      case SqlGrammar.ExecuteContext execute ->
          new Command.Execute(
              readName(execute.name()), expressions.buildList(execute.expressionList()));
      case SqlGrammar.ExplainContext explain -> buildExplain(explain);
      case SqlGrammar.DeclareContext declare ->
          new Command.DeclareCursor(
              readName(declare.name()),
              queries.buildQuery(declare.query()),
              declare.NO() == null,
              declare.WITH() != null);
      case SqlGrammar.CreateIndexContext create ->
          new Command.CreateIndex(
              readQualifiedName(create.qualifiedName()), readNames(create.nameList()));
      case SqlGrammar.AnalyzeContext analyze ->
          new Command.Analyze(
              analyze.analyzedTable().stream()
                  .map(
                      table ->
                          Map.entry(
                              readQualifiedName(table.qualifiedName()),
                              readNames(table.nameList())))
                  .toList());
      case SqlGrammar.TruncateContext truncate ->
          new Command.Truncate(
              truncate.qualifiedName().stream().map(Tokens::readQualifiedName).toList(),
              truncate.CASCADE() != null);
      case SqlGrammar.CopyFromContext copy ->
          new Command.CopyFrom(
              readQualifiedName(copy.qualifiedName()),
              readNames(copy.nameList()),
              readCopyOptions(copy.copyOptions()));
      case SqlGrammar.CopyToContext copy ->
          new Command.CopyTo(
              copy.query() != null
                  ? queries.buildQuery(copy.query())
                  : ParsedQuery.fromBody(
                      QueryBuilder.selectColumns(
                          readQualifiedName(copy.qualifiedName()), readNames(copy.nameList()))),
              copy.query() == null,
              readCopyOptions(copy.copyOptions()));
      case SqlGrammar.CreateTableContext create ->
          create.temporary() == null
              ? TableBuilder.buildCreateTable(create)
              : new Command.CreateTemporaryTable(TableBuilder.buildCreateTable(create));
      case SqlGrammar.CreateTableAsContext create ->
          TableBuilder.buildCreateTableAs(create, queries.buildQuery(create.query()));
      case SqlGrammar.AlterTableContext alter -> TableBuilder.buildAlterTable(alter);
      case SqlGrammar.CreateViewContext create -> buildCreateView(create);
      case SqlGrammar.DropContext drop ->
          new Command.Drop(
              drop.VIEW() != null,
              drop.qualifiedName().stream().map(Tokens::readQualifiedName).toList(),
              drop.EXISTS() != null,
              drop.CASCADE() != null);
      default -> buildAdministration(context);
    };
  }

  /** Builds a query, a SELECT INTO or a modification. */
  Command buildQueryCommand(SqlGrammar.QueryContext query) {
    if (query.modification() != null) {
      return new ModificationBuilder(queries, queries.buildCommonTables(query))
          .buildModification(query.modification());
    }
    SqlGrammar.QueryBodyContext first = query.queryBody();
    while (first instanceof SqlGrammar.SetOperationContext operation) {
      first = operation.queryBody(0);
    }
    if (first instanceof SqlGrammar.SelectContext select && select.INTO() != null) {
      queries.allowIntoClause(select);
      return new Command.CreateTableAs(
          new Command.CreateTable(
              readQualifiedName(select.qualifiedName()), false, List.of(), List.of(), null),
          select.temporary() != null,
          List.of(),
          queries.buildQuery(query));
    }
    return SignalCalls.buildQueryCommand(queries.buildQuery(query));
  }

  private static Command buildAdministration(SqlGrammar.StatementContext context) {
    return switch (context) {
      case SqlGrammar.ChangePrivilegesContext change -> PrivilegeBuilder.buildChange(change);
      case SqlGrammar.SetCommentContext comment -> TableBuilder.buildComment(comment);
      case SqlGrammar.ChangeDefaultsContext change -> PrivilegeBuilder.buildDefaults(change);
      case SqlGrammar.ReassignOwnedContext reassign ->
          new Command.ReassignOwned(
              RoleBuilder.readRoles(reassign.roleList()), RoleBuilder.readRole(reassign.role()));
      case SqlGrammar.DropOwnedContext drop ->
          new Command.DropOwned(RoleBuilder.readRoles(drop.roleList()), drop.CASCADE() != null);
      case SqlGrammar.CreateSchemaContext create ->
          new Command.CreateSchema(
              create.name() == null ? null : readName(create.name()),
              create.EXISTS() != null,
              create.role() == null ? null : RoleBuilder.readRole(create.role()));
      case SqlGrammar.AlterSchemaContext alter when alter.role() != null ->
          new Command.SetSchemaOwner(readName(alter.name(0)), RoleBuilder.readRole(alter.role()));
      case SqlGrammar.AlterSchemaContext alter when alter.SET() != null ->
          new Command.SetSchemaQuota(
              readName(alter.name(0)),
              readName(alter.name(1)),
              readOptionValue(alter.optionValue()));
      case SqlGrammar.AlterSchemaContext rename ->
          new Command.RenameSchema(readName(rename.name(0)), readName(rename.name(1)));
      case SqlGrammar.CreateFunctionContext create -> FunctionBuilder.buildCreation(create);
      case SqlGrammar.DropFunctionContext drop -> FunctionBuilder.buildDrop(drop);
      case SqlGrammar.DropSchemaContext drop ->
          new Command.DropSchemas(
              drop.name().stream().map(Tokens::readName).distinct().toList(),
              drop.EXISTS() != null,
              drop.CASCADE() != null);
      default -> new Command.Utility(buildUtility(context));
    };
  }

  private static Statement buildUtility(SqlGrammar.StatementContext context) {
    return switch (context) {
      case SqlGrammar.SetContext set -> buildSet(set);
      case SqlGrammar.CreateRoleContext create ->
          new Statement.ChangeRoles(RoleBuilder.buildCreation(create));
      case SqlGrammar.AlterRoleContext alter ->
          new Statement.ChangeRoles(
              new RoleStatement.Alter(
                  RoleBuilder.readRole(alter.role()), RoleBuilder.readOptions(alter.roleOption())));
      case SqlGrammar.ChangeMembersContext change ->
          new Statement.ChangeRoles(RoleBuilder.buildMemberChange(change));
      case SqlGrammar.SetRoleDefaultContext role ->
          new Statement.ChangeRoles(
              new RoleStatement.SetDefault(
                  RoleBuilder.readRole(role.role()),
                  role.ALL() != null ? null : readSettingName(role.settingName()),
                  role.SET() == null
                      ? null
                      : readSettingValue(role.settingName(), role.settingValue())));
      case SqlGrammar.DropRoleContext drop ->
          new Statement.ChangeRoles(
              new RoleStatement.Drop(
                  drop.name().stream().map(Tokens::readName).toList(), drop.EXISTS() != null));
      case SqlGrammar.SetTransactionContext set ->
          new Statement.SetTransaction(readReadOnly(set.transactionModes()), set.SESSION() != null);
      case SqlGrammar.ShowContext show ->
          new Statement.Show(show.ALL() != null ? null : readSettingName(show.settingName()));
      case SqlGrammar.ResetContext reset ->
          new Statement.Reset(reset.ALL() != null ? null : readSettingName(reset.settingName()));
      case SqlGrammar.BeginContext begin ->
          new Statement.Begin(readReadOnly(begin.transactionModes()));
      case SqlGrammar.CommitContext _ -> new Statement.Commit();
      case SqlGrammar.RollbackContext rollback ->
          rollback.name() == null
              ? new Statement.Rollback()
              : new Statement.RollbackToSavepoint(readName(rollback.name()));
      case SqlGrammar.SavepointContext savepoint ->
          new Statement.Savepoint(readName(savepoint.name()));
      case SqlGrammar.ReleaseContext release ->
          new Statement.ReleaseSavepoint(readName(release.name()));
      case SqlGrammar.DeallocateContext deallocate ->
          new Statement.Deallocate(deallocate.ALL() != null ? null : readName(deallocate.name()));
      case SqlGrammar.FetchContext fetch ->
          new Statement.FetchRows(
              readName(fetch.name()), readMotion(fetch.cursorMotion()), fetch.MOVE() != null);
      case SqlGrammar.CloseContext close ->
          new Statement.CloseCursor(close.ALL() != null ? null : readName(close.name()));
      case SqlGrammar.UnlistenContext _ -> new Statement.NoOperation("UNLISTEN", List.of());
      case SqlGrammar.DecommissionContext decommission ->
          new Statement.DecommissionNode(readInteger(decommission.NUMBER()));
      case SqlGrammar.DiscardPartitionsContext discard ->
          new Statement.DiscardPartitions(readDistinctIntegers(discard.NUMBER()));
      case SqlGrammar.BackupContext backup ->
          new Statement.Backup(Tokens.readString(backup.string()));
      case SqlGrammar.RestoreContext restore ->
          new Statement.Restore(Tokens.readString(restore.string()));
      case SqlGrammar.AlterSystemContext alter -> buildAlterSystem(alter);
      case SqlGrammar.AlterCoordinatorContext alter ->
          new Statement.SetCoordinatorMembership(readInteger(alter.NUMBER()), alter.ADD() != null);
      case SqlGrammar.PurgeContext _ -> new Statement.Purge();
      case SqlGrammar.AcceptMetadataContext _ -> new Statement.AcceptMetadata();
      case SqlGrammar.AcceptPartitionsContext accept ->
          new Statement.AcceptPartitions(readDistinctIntegers(accept.NUMBER()));
      case SqlGrammar.DiscardContext _ -> new Statement.Discard();
      default -> throw new IllegalArgumentException("unhandled " + context.getClass());
    };
  }

  private static CursorMotion readMotion(SqlGrammar.@Nullable CursorMotionContext motion) {
    if (motion == null) {
      return new CursorMotion(CursorMotion.Kind.SCAN, 1);
    }
    long magnitude =
        motion.ALL() != null
            ? CursorMotion.ALL_ROWS
            : motion.NUMBER() == null ? 1 : readInteger(motion.NUMBER());
    long count = motion.MINUS() == null ? magnitude : -magnitude;
    return switch (motion.start.getType()) {
      case SqlLexer.FIRST, SqlLexer.ABSOLUTE -> new CursorMotion(CursorMotion.Kind.ABSOLUTE, count);
      case SqlLexer.LAST -> new CursorMotion(CursorMotion.Kind.ABSOLUTE, -count);
      case SqlLexer.RELATIVE -> new CursorMotion(CursorMotion.Kind.RELATIVE, count);
      case SqlLexer.PRIOR, SqlLexer.BACKWARD -> new CursorMotion(CursorMotion.Kind.SCAN, -count);
      default -> new CursorMotion(CursorMotion.Kind.SCAN, count);
    };
  }

  /** Every view that hides rows is a security barrier, so that option changes nothing. */
  private static Statement buildAlterSystem(SqlGrammar.AlterSystemContext alter) {
    String name =
        alter.name().stream().map(part -> readName(part)).collect(Collectors.joining("."));
    if (!name.equals("cohash.replication_factor")) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "ALTER SYSTEM can set only cohash.replication_factor, not \"%s\"".formatted(name),
          "Use ALTER ROLE ... SET.");
    }
    return new Statement.SetReplicationFactor(readInteger(alter.NUMBER()));
  }

  private Command buildCreateView(SqlGrammar.CreateViewContext create) {
    if (create.name() != null && !readName(create.name()).equals("security_barrier")) {
      throw createUnsupportedError("the view option " + readName(create.name()));
    }
    return new Command.CreateView(
        readQualifiedName(create.qualifiedName()),
        create.REPLACE() != null,
        create.temporary() != null,
        readNames(create.nameList()),
        queries.buildQuery(create.query()),
        Tokens.getSourceText(create.query()));
  }

  private Command buildExplain(SqlGrammar.ExplainContext explain) {
    boolean analyze = explain.ANALYZE() != null;
    for (SqlGrammar.OptionContext option : explain.option()) {
      String name = readName(option.label());
      String value = String.join(",", readOptionValues(option));
      if (name.equals("analyze")) {
        analyze =
            value.isEmpty()
                || (Boolean) TextFormat.parseValue(DataType.BOOLEAN, value, ZoneOffset.UTC);
      } else if (!DETAIL_OPTIONS.contains(name)
          && !(name.equals("format") && value.equals("text"))) {
        throw createUnsupportedError("EXPLAIN option " + (name + " " + value).strip());
      }
    }
    return new Command.Explain(queries.buildQuery(explain.query()), analyze);
  }

  private static Statement buildSet(SqlGrammar.SetContext set) {
    String value = readSettingValue(set.settingName(), set.settingValue());
    if (set.SCHEMA() != null) {
      return new Statement.Set(
          "search_path", value == null ? null : Tokens.quoteName(value), set.LOCAL() != null);
    }
    if (set.ROLE() != null) {
      return new Statement.Set("role", value, set.LOCAL() != null);
    }
    return set.ZONE() != null
        ? new Statement.Set("timezone", "local".equals(value) ? null : value, set.LOCAL() != null)
        : new Statement.Set(readSettingName(set.settingName()), value, set.LOCAL() != null);
  }

  /** Returns null for DEFAULT. Each item of a search path is one name, even if it is a string. */
  private static @Nullable String readSettingValue(
      SqlGrammar.@Nullable SettingNameContext setting, SqlGrammar.SettingValueContext value) {
    boolean listsNames = setting != null && readSettingName(setting).equals("search_path");
    return value.DEFAULT() != null
        ? null
        : value.optionValue().stream()
            .map(CommandBuilder::readOptionValue)
            .map(item -> listsNames ? Tokens.quoteName(item) : item)
            .collect(joining(", "));
  }

  private static String readSettingName(SqlGrammar.SettingNameContext setting) {
    if (setting.name().isEmpty()) {
      return switch (setting.start.getType()) {
        case SqlLexer.TIME -> "timezone";
        case SqlLexer.TRANSACTION -> "transaction_isolation";
        default -> "session_authorization";
      };
    }
    return Ascii.toLowerCase(setting.name().stream().map(Tokens::readName).collect(joining(".")));
  }

  private static @Nullable Boolean readReadOnly(
      SqlGrammar.@Nullable TransactionModesContext modes) {
    if (modes == null) {
      return null;
    }
    Boolean readOnly = null;
    for (SqlGrammar.TransactionModeContext mode : modes.transactionMode()) {
      if (mode.REPEATABLE() != null || mode.SERIALIZABLE() != null) {
        throw createUnsupportedError(
            Ascii.toUpperCase(Tokens.getSourceText(mode)),
            "Each query reads the latest version. SET cohash.load_version to pin one.");
      }
      if (mode.ONLY() != null || mode.WRITE() != null) {
        readOnly = mode.ONLY() != null;
      }
    }
    return readOnly;
  }

  private static Map<String, List<String>> readCopyOptions(SqlGrammar.CopyOptionsContext context) {
    Map<String, List<String>> options = new HashMap<>();
    for (SqlGrammar.OptionContext option : context.option()) {
      putOnce(options, readName(option.label()), readOptionValues(option));
    }
    for (SqlGrammar.LegacyCopyOptionContext option : context.legacyCopyOption()) {
      if (option.string() != null) {
        putOnce(options, readName(option), List.of(Tokens.readString(option.string())));
      } else if (option.HEADER() != null) {
        putOnce(options, "header", List.of());
      } else {
        putOnce(options, "format", List.of(readName(option)));
      }
    }
    return options;
  }

  private static List<String> readOptionValues(SqlGrammar.OptionContext option) {
    return option.optionValue() == null
        ? readNames(option.nameList())
        : List.of(readOptionValue(option.optionValue()));
  }

  static String readOptionValue(SqlGrammar.OptionValueContext value) {
    if (value.string() != null) {
      return Tokens.readString(value.string());
    }
    return value.NUMBER() != null ? value.getText() : readName(value);
  }

  static <T> void putOnce(Map<String, T> map, String name, T value) {
    if (map.put(name, value) != null) {
      throw createError(SqlState.SYNTAX_ERROR, "\"%s\" is specified more than once", name);
    }
  }

  private static List<Integer> readDistinctIntegers(List<TerminalNode> numbers) {
    return numbers.stream().map(CommandBuilder::readInteger).distinct().toList();
  }

  private static int readInteger(TerminalNode number) {
    return ((Number) TextFormat.parseValue(DataType.INTEGER, number.getText(), ZoneOffset.UTC))
        .intValue();
  }
}
