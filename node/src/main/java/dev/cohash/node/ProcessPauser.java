package dev.cohash.node;

import dev.cohash.dispatch.fault.PauseInjection;
import dev.cohash.rpc.Acknowledgement;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Pauses this process for a benchmark that cannot signal it from another machine. */
final class ProcessPauser {
  private static final int MAX_DURATION_SECONDS = 600;

  private ProcessPauser() {}

  static Acknowledgement pauseProcess(PauseInjection request) {
    String pid = String.valueOf(ProcessHandle.current().pid());
    String seconds = String.valueOf(Math.clamp(request.durationSeconds(), 0, MAX_DURATION_SECONDS));
    try {
      new ProcessBuilder(
              "sh", "-c", "kill -s STOP \"$0\"; sleep \"$1\"; kill -s CONT \"$0\"", pid, seconds)
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Acknowledgement();
  }
}
