package dev.cohash.cli;

import java.util.concurrent.Callable;

/**
 * A subcommand that a module outside the release provides through {@link java.util.ServiceLoader}.
 */
public interface Subcommand extends Callable<Integer> {}
