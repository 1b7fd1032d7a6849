package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Comment;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Limits;

/** Binds COMMENT ON, which needs the ownership of its object. */
record CommentBinder(StatementContext context) {
  CatalogChange bindComment(Command.SetComment comment) {
    Limits.COMMENT_LENGTH.checkCount(comment.text().length());
    if (comment.kind() == Command.CommentKind.SCHEMA) {
      Securable schema = new SchemaBinder(context).resolveOwnedSchema(comment.name().name());
      return new CatalogChange.SetComment(new Comment(schema, null, comment.text()));
    }
    RelationName relation = context.getResolver().resolveRelation(comment.name());
    context.getResolver().checkUserSchema(relation.schemaName());
    context.getAccess().checkOwnership(relation);
    Integer columnIndex = null;
    if (comment.kind() == Command.CommentKind.COLUMN) {
      columnIndex =
          Lists.transform(context.getCatalog().getColumns(relation), Column::name)
              .indexOf(comment.columnName());
      if (columnIndex < 0) {
        throw createError(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of relation \"%s\" does not exist",
            String.valueOf(comment.columnName()),
            relation);
      }
    } else if (context.getCatalog().findView(relation).isPresent()
        != (comment.kind() == Command.CommentKind.VIEW)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s",
          relation,
          Ascii.toLowerCase(comment.kind().name()));
    }
    return new CatalogChange.SetComment(
        new Comment(new Securable.OfRelation(relation), columnIndex, comment.text()));
  }
}
