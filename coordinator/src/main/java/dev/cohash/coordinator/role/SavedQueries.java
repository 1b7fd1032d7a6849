package dev.cohash.coordinator.role;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.SavedQuery;
import dev.cohash.console.SavedQueryStore;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.StateRead;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The console's named queries, in the catalog. Without a quorum, reads use the last known one. */
public record SavedQueries(MetadataService metadata) implements SavedQueryStore {
  private static final Duration MAX_QUORUM_WAIT = Duration.ofSeconds(3);

  private record Access(Catalog catalog, Role role, boolean isConfirmed) {}

  @Override
  public List<Entry> listQueries(String user) {
    Access access = checkAccess(user);
    return access.catalog().savedQueries().stream()
        .filter(query -> query.ownerId() == access.role().id())
        .sorted(Comparator.comparing(SavedQuery::name, String.CASE_INSENSITIVE_ORDER))
        .map(query -> createEntry(query, access.role()))
        .toList();
  }

  @Override
  public Optional<Entry> findQuery(String user, String id) {
    Access access = checkAccess(user);
    Catalog catalog = access.catalog();
    Optional<SavedQuery> found =
        catalog.savedQueries().stream().filter(query -> query.id().equals(id)).findFirst();
    if (found.isEmpty() && !access.isConfirmed()) {
      throw RoleLookup.createUnconfirmedError("no saved query has the id \"%s\"".formatted(id));
    }
    return found.map(
        query -> createEntry(query, catalog.createRoleGraph().getRole(query.ownerId())));
  }

  @Override
  public void saveQuery(String user, String name, String sql, @Nullable String expectedSql) {
    long ownerId = checkAccess(user).role().id();
    metadata.changeCatalog(
        new CatalogChange.SaveQuery(
            new SavedQuery(UUID.randomUUID().toString(), ownerId, name, sql), expectedSql));
  }

  @Override
  public void deleteQuery(String user, String name) {
    metadata.changeCatalog(new CatalogChange.DeleteQuery(checkAccess(user).role().id(), name));
  }

  /** Fails unless {@code user} could open a session. */
  private Access checkAccess(String user) {
    StateRead read = metadata.readState(MAX_QUORUM_WAIT);
    Catalog catalog = read.state().catalog();
    Role role = RoleLookup.authorizeLogin(new Authorizer(catalog), user);
    if (!read.linearizable()) {
      RoleLookup.checkConfirmed(role, metadata.getUnconfirmedTime());
    }
    return new Access(catalog, role, read.linearizable());
  }

  private static Entry createEntry(SavedQuery query, Role owner) {
    return new Entry(query.id(), owner.name(), query.name(), query.sql());
  }
}
