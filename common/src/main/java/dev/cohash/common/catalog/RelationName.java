package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/** The name of a table or view, with its schema. */
public record RelationName(String schemaName, String localName) {

  @JsonCreator(mode = JsonCreator.Mode.DISABLED)
  public RelationName {}

  public static RelationName createPublic(String localName) {
    return new RelationName(Schema.PUBLIC, localName);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static RelationName decodeName(Object stored) {
    return stored instanceof List<?> parts
        ? new RelationName((String) parts.getFirst(), (String) parts.getLast())
        : createPublic((String) stored);
  }

  /** Formats 1 to 3 store a single string instead, which is a name in the schema public. */
  @JsonValue
  List<String> encodeName() {
    return List.of(schemaName, localName);
  }

  public boolean isTemporary() {
    return schemaName.equals(Schema.TEMPORARY);
  }

  /**
   * Returns the name for messages and stored digests, in which the public and the temporary schema
   * are implied.
   */
  @Override
  public String toString() {
    return schemaName.equals(Schema.PUBLIC) || isTemporary()
        ? localName
        : schemaName + "." + localName;
  }
}
