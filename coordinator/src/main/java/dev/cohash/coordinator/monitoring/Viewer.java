package dev.cohash.coordinator.monitoring;

import org.jspecify.annotations.Nullable;

/** The user who reads a system view. */
public record Viewer(String user, boolean admin) {
  /** Returns {@code text}, which may quote data of {@code owner}, or null if it is hidden. */
  public @Nullable String filterText(String owner, @Nullable String text) {
    return admin || user.equals(owner) ? text : null;
  }
}
