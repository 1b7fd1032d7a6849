package dev.cohash.metadata.raft;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;

/**
 * Repeats a snapshot request that times out early. Ratis does not cancel the timer of a completed
 * request, and that timer fails whichever request is pending when it expires.
 */
record SnapshotRequester(Duration timeout, Ticker ticker) {
  interface Request {
    void sendRequest() throws IOException;
  }

  void requestSnapshot(Request request) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted(ticker);
    while (true) {
      try {
        request.sendRequest();
        return;
      } catch (TimeoutIOException exception) {
        if (stopwatch.elapsed().compareTo(timeout) >= 0) {
          throw exception;
        }
      }
    }
  }
}
