package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Comment;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies one catalog change to a copy of the comments. */
final class CommentEditor {
  private final Catalog catalog;
  private final List<Comment> comments;

  CommentEditor(Catalog catalog) {
    this.catalog = catalog;
    comments = new ArrayList<>(catalog.comments());
  }

  List<Comment> listComments() {
    return List.copyOf(comments);
  }

  void setComment(Comment comment) {
    if (comment.object() instanceof Securable.OfSchema(String name)) {
      catalog.checkSchema(name);
    }
    if (comment.object() instanceof Securable.OfRelation(RelationName name)
        && !catalog.containsRelation(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
    }
    removeComment(comment.object(), comment.columnIndex());
    if (!comment.text().isEmpty()) {
      comments.add(comment);
    }
  }

  void removeComment(Securable object, @Nullable Integer columnIndex) {
    comments.removeIf(
        comment ->
            comment.object().equals(object) && Objects.equals(comment.columnIndex(), columnIndex));
  }

  /** Removes the comments of {@code object} and of its columns. */
  void dropObject(Securable object) {
    comments.removeIf(comment -> comment.object().equals(object));
  }

  void copyObject(Securable source, Securable target) {
    for (Comment comment : catalog.comments()) {
      if (comment.object().equals(source)) {
        comments.add(new Comment(target, comment.columnIndex(), comment.text()));
      }
    }
  }
}
