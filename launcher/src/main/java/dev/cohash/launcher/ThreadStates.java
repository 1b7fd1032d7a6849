package dev.cohash.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;

/** Reads the scheduler states of a process's threads from Linux's {@code /proc}. */
final class ThreadStates {
  /** Stopped, stopped by a tracer, zombie and dead; see proc_pid_stat(5). */
  private static final String INACTIVE_STATES = "TtZX";

  private ThreadStates() {}

  /** Returns whether {@code /proc} lists a thread of {@code pid} that has not stopped or exited. */
  static boolean hasActiveThread(long pid) {
    File[] threadDirectories = new File("/proc/" + pid + "/task").listFiles();
    return threadDirectories != null
        && Arrays.stream(threadDirectories).anyMatch(ThreadStates::isThreadActive);
  }

  private static boolean isThreadActive(File threadDirectory) {
    try {
      String fields = Files.readString(threadDirectory.toPath().resolve("stat"), ISO_8859_1);
      return INACTIVE_STATES.indexOf(fields.charAt(fields.lastIndexOf(')') + 2)) < 0;
    } catch (IOException _) {
      return false; // The thread exited after the listing.
    }
  }
}
