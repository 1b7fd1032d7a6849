package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.codec.Cbor;
import java.util.Comparator;
import java.util.List;

/**
 * Compares whole catalogs with the result of a restore, so that each component which a restore
 * takes from the backup is compared, including any that is added later.
 */
final class CatalogRestores {
  private CatalogRestores() {}

  /** Returns whether {@code current} has nothing that a restore would replace. */
  static boolean isRetained(Catalog current, int formatVersion) {
    return isRestored(
        formatVersion < 6
            ? current
            : replaceAcls(
                current,
                current.acls().stream()
                    .filter(
                        acl ->
                            !(acl.object() instanceof Securable.OfDefaults defaults
                                && defaults.isAutomaticGrant()))
                    .toList()),
        Catalog.createInitial(current.partitionCount(), formatVersion));
  }

  /** Returns whether restoring {@code backup} would leave {@code current} as it is. */
  static boolean isRestored(Catalog current, Catalog backup) {
    return sortAcls(RoleEditor.mergeRoles(current, backup)).equals(sortAcls(current));
  }

  static long hashRoles(Catalog catalog) {
    return CommitCodec.computeHash(Cbor.encodeValue(catalog.roles()));
  }

  /** A privilege that is revoked and granted again changes only the order. */
  private static Catalog sortAcls(Catalog catalog) {
    return replaceAcls(
        catalog,
        catalog.acls().stream().map(acl -> acl.withGrants(sortByText(acl.grants()))).toList());
  }

  private static Catalog replaceAcls(Catalog catalog, List<Acl> acls) {
    return new Catalog(
        catalog.partitionCount(),
        catalog.tables(),
        catalog.views(),
        catalog.roles(),
        catalog.schemas(),
        acls,
        catalog.comments(),
        catalog.savedQueries());
  }

  private static List<Acl.Grant> sortByText(List<Acl.Grant> grants) {
    return grants.stream().sorted(Comparator.comparing(Acl.Grant::toString)).toList();
  }
}
