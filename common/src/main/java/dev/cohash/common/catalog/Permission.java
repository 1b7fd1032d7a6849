package dev.cohash.common.catalog;

import org.jspecify.annotations.Nullable;

/** A privilege on {@code object}, or on one of its columns unless {@code columnIndex} is null. */
public record Permission(Securable object, Privilege privilege, @Nullable Integer columnIndex) {}
