package dev.cohash.bench.verify;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tools.jackson.databind.json.JsonMapper;

/** Everything that the clients sent and received, and every fault. Thread-safe. */
final class History {
  private final long originNanos = System.nanoTime();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  long getTimeMicros() {
    return (System.nanoTime() - originNanos) / 1_000;
  }

  Event.Span endSpan(long startMicros) {
    return new Event.Span(startMicros, getTimeMicros());
  }

  void addEvent(Event event) {
    events.add(event);
  }

  <T extends Event> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Writes one JSON object per line. */
  void writeFile(Path file) throws IOException {
    Iterable<String> lines =
        () -> events.stream().map(JsonMapper.shared()::writeValueAsString).iterator();
    Files.write(file, lines);
  }
}
