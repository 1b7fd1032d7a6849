package dev.cohash.cli.load;

import dev.cohash.cli.client.TerminalText;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Prints the loader's messages and, on a terminal, a progress bar below them. Thread-safe. */
final class Progress implements AutoCloseable {
  private static final int BAR_WIDTH = 30;
  private static final long REDRAW_INTERVAL_NANOS = 200_000_000;
  private static final String ERASE_LINE = "\r\u001B[K";

  private final PrintWriter output;
  private final PrintWriter errorOutput;
  private final boolean showsBar;
  private final long totalByteCount;
  private final long startNanos = System.nanoTime();
  private final Map<BatchFiles.TableFile, Long> positions = new HashMap<>();
  private long readByteCount;
  private long skippedByteCount;
  private long drawNanos = startNanos;

  Progress(PrintWriter output, PrintWriter errorOutput, List<BatchFiles> batches) {
    this.output = output;
    this.errorOutput = errorOutput;
    totalByteCount = batches.stream().mapToLong(BatchFiles::getByteCount).sum();
    showsBar = TerminalText.isInteractive();
  }

  /** Records how much of {@code file} the current attempt has read. */
  synchronized void setPosition(BatchFiles.TableFile file, long byteCount) {
    readByteCount += byteCount - positions.getOrDefault(file, 0L);
    positions.put(file, byteCount);
    if (System.nanoTime() - drawNanos > REDRAW_INTERVAL_NANOS || byteCount == file.byteCount()) {
      drawBar();
    }
  }

  synchronized void skipBatch(BatchFiles batch) {
    skippedByteCount += batch.getByteCount();
  }

  void printResult(String message) {
    printLine(output, message);
  }

  void printWarning(String message) {
    printLine(errorOutput, message);
  }

  double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  @Override
  public synchronized void close() {
    eraseBar();
  }

  private synchronized void printLine(PrintWriter writer, String message) {
    eraseBar();
    writer.println(TerminalText.escapeLines(message));
    writer.flush();
    drawBar();
  }

  private void eraseBar() {
    if (showsBar) {
      errorOutput.print(ERASE_LINE);
      errorOutput.flush();
    }
  }

  private void drawBar() {
    drawNanos = System.nanoTime();
    if (!showsBar || readByteCount == 0) {
      return;
    }
    long remainingByteCount = Math.max(0, totalByteCount - readByteCount - skippedByteCount);
    double fraction = 1 - (double) remainingByteCount / totalByteCount;
    double bytesPerSecond = readByteCount / getElapsedSeconds();
    errorOutput.printf(
        Locale.ROOT,
        "%s[%-" + BAR_WIDTH + "s] %3d%% of %,.1f MB, %.1f MB/s, %s",
        ERASE_LINE,
        "#".repeat((int) (fraction * BAR_WIDTH)),
        (int) (fraction * 100),
        totalByteCount / 1e6,
        bytesPerSecond / 1e6,
        remainingByteCount == 0
            ? "waiting for the cluster"
            : Math.round(remainingByteCount / bytesPerSecond) + " s left");
    errorOutput.flush();
  }
}
