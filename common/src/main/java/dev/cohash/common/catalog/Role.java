package dev.cohash.common.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group.
 *
 * @param id tells this role from an earlier one of the same name, whose sessions may still be open;
 *     positive unless the role is built in
 * @param passwordVerifier a SCRAM verifier in PostgreSQL's text form; without one, nobody can log
 *     in
 * @param settings the values with which the role's sessions start, by lower-case name
 * @param memberships the roles of which this one is a direct member
 */
public record Role(
    long id,
    String name,
    Attributes attributes,
    @Nullable String passwordVerifier,
    Map<String, String> settings,
    List<Membership> memberships) {
  /** Its members get estimates by default, in any client. */
  public static final Role ANALYSTS = createGroup(-1, "analysts");

  /** Its members can read every table and view. */
  public static final Role READ_ALL_DATA = createGroup(-2, "pg_read_all_data");

  /** Its members can change the rows of every table. */
  public static final Role WRITE_ALL_DATA = createGroup(-3, "pg_write_all_data");

  /** The grantee that stands for every role. It is not a role of any catalog. */
  public static final Role PUBLIC = createGroup(-4, "public");

  /**
   * The superuser that always exists. Its password is in a file of each coordinator. This is the
   * role of formats 1 to 5; a later catalog stores a copy with the current membership of {@link
   * #ANALYSTS}.
   */
  public static final Role BOOTSTRAP =
      createGroup(0, "admin")
          .withAttributes(new Attributes(true, true, null))
          .addMembership(ANALYSTS);

  /**
   * The roles that every catalog has without storing them. Only one membership of {@link
   * #BOOTSTRAP} can change.
   */
  public static final List<Role> BUILT_IN =
      List.of(BOOTSTRAP, ANALYSTS, READ_ALL_DATA, WRITE_ALL_DATA);

  /** The options SUPERUSER, LOGIN and INHERIT. Each is null if no statement has given it. */
  public record Attributes(
      @Nullable Boolean superuser, @Nullable Boolean login, @Nullable Boolean inherit) {
    public static final Attributes NONE = new Attributes(null, null, null);
  }

  /** {@code hasAdminOption} lets the member grant and revoke the role {@code roleId}. */
  public record Membership(long roleId, long grantorId, boolean hasAdminOption) {}

  /** Returns a role without a password, attributes or memberships. */
  public static Role createGroup(long id, String name) {
    return new Role(id, name, Attributes.NONE, null, Map.of(), List.of());
  }

  /**
   * Formats 1 to 3 store {@code accessLevel} instead of attributes and memberships. All their roles
   * got estimates, so they become members of {@link #ANALYSTS}.
   */
  @JsonCreator
  static Role decodeRole(
      @JsonProperty("id") long id,
      @JsonProperty("name") String name,
      @JsonProperty("attributes") Attributes attributes,
      @JsonProperty("passwordVerifier") @Nullable String passwordVerifier,
      @JsonProperty("settings") Map<String, String> settings,
      @JsonProperty("memberships") List<Membership> memberships,
      @JsonProperty("accessLevel") @Nullable AccessLevel accessLevel) {
    return accessLevel == null
        ? new Role(id, name, attributes, passwordVerifier, settings, memberships)
        : new Role(id, name, Attributes.NONE, passwordVerifier, settings, List.of())
            .addMembership(ANALYSTS)
            .withAccessLevel(accessLevel);
  }

  public boolean isBuiltIn() {
    return id <= 0;
  }

  public boolean isSuperuser() {
    return requireNonNullElse(attributes.superuser(), false);
  }

  /** Unlike in PostgreSQL, a password implies LOGIN. */
  public boolean canLogin() {
    return requireNonNullElse(attributes.login(), passwordVerifier != null);
  }

  /** Returns whether this role has the privileges of the roles of which it is a member. */
  public boolean inheritsPrivileges() {
    return requireNonNullElse(attributes.inherit(), true);
  }

  public Optional<Membership> findMembership(long roleId) {
    return memberships.stream().filter(item -> item.roleId() == roleId).findFirst();
  }

  public Role withName(String newName) {
    return new Role(id, newName, attributes, passwordVerifier, settings, memberships);
  }

  /** Keeps the attributes that are null in {@code changes}. */
  public Role withAttributes(Attributes changes) {
    Attributes merged =
        new Attributes(
            changes.superuser() == null ? attributes.superuser() : changes.superuser(),
            changes.login() == null ? attributes.login() : changes.login(),
            changes.inherit() == null ? attributes.inherit() : changes.inherit());
    return new Role(id, name, merged, passwordVerifier, settings, memberships);
  }

  public Role withPasswordVerifier(String verifier) {
    return new Role(id, name, attributes, verifier, settings, memberships);
  }

  public Role withSettings(Map<String, String> newSettings) {
    return new Role(id, name, attributes, passwordVerifier, newSettings, memberships);
  }

  public Role withMemberships(List<Membership> newMemberships) {
    return new Role(id, name, attributes, passwordVerifier, settings, newMemberships);
  }

  /** Replaces the attribute and the memberships that an ACCESS clause stands for. */
  public Role withAccessLevel(AccessLevel level) {
    Role role =
        removeMemberships(List.of(READ_ALL_DATA.id, WRITE_ALL_DATA.id))
            .withAttributes(new Attributes(level == AccessLevel.ADMIN, null, null));
    return switch (level) {
      case READ_ONLY -> role.addMembership(READ_ALL_DATA);
      case LOADER -> role.addMembership(READ_ALL_DATA).addMembership(WRITE_ALL_DATA);
      case ADMIN -> role;
    };
  }

  /** Replaces any membership of the same role. */
  public Role addMembership(Membership membership) {
    return withMemberships(
        Stream.concat(
                removeMemberships(List.of(membership.roleId())).memberships.stream(),
                Stream.of(membership))
            .toList());
  }

  public Role addMembership(Role group) {
    return addMembership(new Membership(group.id, 0, false));
  }

  public Role removeMemberships(Collection<Long> roleIds) {
    return withMemberships(
        memberships.stream().filter(item -> !roleIds.contains(item.roleId())).toList());
  }

  /** Omits the verifier, which would allow guessing the password offline. */
  @Override
  public String toString() {
    return "Role[%s, %s, %s]".formatted(name, attributes, memberships);
  }
}
