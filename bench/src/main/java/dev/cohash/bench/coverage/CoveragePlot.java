package dev.cohash.bench.coverage;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Draws the coverage of each query at each level as one point of an SVG strip plot. */
final class CoveragePlot {
  private static final int MIN_PERCENT = 85;
  private static final int PROMISED_PERCENT = 93;
  private static final int LEFT = 60;
  private static final int TOP = 40;
  private static final int STRIP_WIDTH = 68;
  private static final int REPORT_GAP = 20;
  private static final int PIXELS_PER_PERCENT = 16;
  private static final int BOTTOM = TOP + (100 - MIN_PERCENT) * PIXELS_PER_PERCENT;

  private final StringBuilder svg = new StringBuilder();
  private int right = LEFT;

  private CoveragePlot() {}

  /** Coverage below the axis is drawn at its lower end. */
  static String drawPlot(Map<String, CoverageReport> reportsByTitle) {
    CoveragePlot plot = new CoveragePlot();
    reportsByTitle.forEach(plot::addReport);
    plot.addAxis();
    return """
    <svg xmlns='http://www.w3.org/2000/svg' width='%s' height='%s' font-family='sans-serif' font-size='12'>
    <rect width='100%%' height='100%%' fill='white'/>
    %s</svg>
    """
        .formatted(plot.right, BOTTOM + 55, plot.svg);
  }

  private void addReport(String title, CoverageReport report) {
    int start = right;
    report.listCoveragesByLevel().forEach(this::addStrip);
    addElement(
        "<text x='%d' y='%d' text-anchor='middle' font-weight='bold'>%s</text>",
        (start + right) / 2, BOTTOM + 43, title);
    right += REPORT_GAP;
  }

  private void addStrip(String level, List<Double> coverages) {
    for (int index = 0; index < coverages.size(); index++) {
      double x = right + STRIP_WIDTH * (0.15 + 0.7 * (index + 0.5) / coverages.size());
      addElement(
          "<circle cx='%.0f' cy='%.0f' r='2' fill='#1f5fa899'/>",
          x, getY(100 * coverages.get(index)));
    }
    addElement(
        "<text x='%d' y='%d' text-anchor='middle'>%s</text>",
        right + STRIP_WIDTH / 2, BOTTOM + 20, level);
    right += STRIP_WIDTH;
  }

  private void addAxis() {
    addElement(
        "<text x='%d' y='20'>Intervals that contain the true value, one point per query; the promise is %d%%</text>",
        LEFT, PROMISED_PERCENT);
    for (int percent : List.of(MIN_PERCENT, 90, PROMISED_PERCENT, 95, 100)) {
      double y = getY(percent);
      addElement(
          "<path d='M%d %.0fH%d' stroke='%s'/>",
          LEFT, y, right - REPORT_GAP, percent == PROMISED_PERCENT ? "#c0392b" : "#0002");
      addElement("<text x='%d' y='%.0f' text-anchor='end'>%d%%</text>", LEFT - 8, y + 4, percent);
    }
  }

  private static double getY(double percent) {
    return TOP + (100 - Math.max(percent, MIN_PERCENT)) * PIXELS_PER_PERCENT;
  }

  @FormatMethod
  private void addElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
