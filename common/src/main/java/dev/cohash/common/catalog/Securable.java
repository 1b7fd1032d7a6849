package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that has an owner and privileges. {@code toString()} names it in messages. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Securable {
  record OfDatabase() implements Securable {
    @Override
    public String toString() {
      return "database cohash";
    }
  }

  record OfSchema(String name) implements Securable {
    @Override
    public String toString() {
      return "schema " + name;
    }
  }

  record OfRelation(RelationName name) implements Securable {
    @Override
    public String toString() {
      return "relation " + name;
    }
  }

  /**
   * The template for the schemas, or else the relations, that a role will create.
   *
   * @param creatorId that of {@link Role#PUBLIC} marks an {@link #isAutomaticGrant automatic grant}
   * @param schemaName if not null, the privileges are added to the others in this schema only
   */
  record OfDefaults(long creatorId, @Nullable String schemaName, boolean isForSchemas)
      implements Securable {
    /** Formats 4 and 5 applied such a template for every creator. Only their log entries use it. */
    @JsonIgnore
    public boolean isAutomaticGrant() {
      return creatorId == Role.PUBLIC.id();
    }

    @Override
    public String toString() {
      return "default privileges";
    }
  }

  default List<Privilege> listPrivileges() {
    return switch (this) {
      case OfDatabase _ -> Privilege.OF_DATABASE;
      case OfSchema _ -> Privilege.OF_SCHEMA;
      case OfRelation _ -> Privilege.OF_RELATION;
      case OfDefaults defaults ->
          defaults.isForSchemas() ? Privilege.OF_SCHEMA : Privilege.OF_RELATION;
    };
  }
}
