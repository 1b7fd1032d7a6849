package dev.cohash.coordinator.monitoring;

import org.jspecify.annotations.Nullable;

/** The user who reads a system view. {@code roleId} tells it from a dropped role of its name. */
public record Viewer(String user, boolean admin, long roleId) {
  /** Returns {@code text}, which may quote data of the role {@code ownerId}, or else null. */
  public @Nullable String filterText(long ownerId, @Nullable String text) {
    return canReadDetails(ownerId) ? text : null;
  }

  /** Returns whether the user may see what describes the data of the role {@code ownerId}. */
  boolean canReadDetails(long ownerId) {
    return admin || roleId == ownerId;
  }
}
