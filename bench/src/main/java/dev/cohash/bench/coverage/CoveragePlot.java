package dev.cohash.bench.coverage;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Draws the coverage of each query at each level as one point of an SVG strip plot. */
final class CoveragePlot {
  private static final int MIN_PERCENT = 85;
  private static final int LEFT = 60;
  private static final int TOP = 40;
  private static final int STRIP_WIDTH = 110;
  private static final int PIXELS_PER_PERCENT = 16;
  private static final int BOTTOM = TOP + (100 - MIN_PERCENT) * PIXELS_PER_PERCENT;

  private final StringBuilder svg = new StringBuilder();

  private CoveragePlot() {}

  /** Coverage below the axis is drawn at its lower end. */
  static String drawPlot(Map<String, List<Double>> coveragesByLevel) {
    CoveragePlot plot = new CoveragePlot();
    int right = LEFT + STRIP_WIDTH * coveragesByLevel.size();
    plot.addElement(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='13'>",
        right + 20, BOTTOM + 55);
    plot.addElement("<rect width='100%%' height='100%%' fill='white'/>");
    plot.addElement(
        "<text x='%d' y='20'>Intervals that contain the true value, one point per query; the promise is 93%%</text>",
        LEFT);
    for (int percent : List.of(MIN_PERCENT, 90, 93, 95, 100)) {
      double y = getY(percent);
      plot.addElement(
          "<path d='M%d %.0fH%d' stroke='%s'/>",
          LEFT, y, right, percent == 93 ? "#c0392b" : "#ddd");
      plot.addElement(
          "<text x='%d' y='%.0f' text-anchor='end'>%d%%</text>", LEFT - 8, y + 4, percent);
    }
    int start = LEFT;
    for (Map.Entry<String, List<Double>> level : coveragesByLevel.entrySet()) {
      List<Double> coverages = level.getValue();
      for (int index = 0; index < coverages.size(); index++) {
        double x = start + STRIP_WIDTH * (0.15 + 0.7 * (index + 0.5) / coverages.size());
        plot.addElement(
            "<circle cx='%.0f' cy='%.1f' r='2.5' fill='#1f5fa8' opacity='.6'/>",
            x, getY(100 * coverages.get(index)));
      }
      plot.addElement(
          "<text x='%d' y='%d' text-anchor='middle'>%s</text>",
          start + STRIP_WIDTH / 2, BOTTOM + 20, level.getKey());
      start += STRIP_WIDTH;
    }
    plot.addElement(
        "<text x='%d' y='%d' text-anchor='middle'>Partitions included</text></svg>",
        (LEFT + right) / 2, BOTTOM + 43);
    return plot.svg.toString();
  }

  private static double getY(double percent) {
    return TOP + (100 - Math.max(percent, MIN_PERCENT)) * PIXELS_PER_PERCENT;
  }

  @FormatMethod
  private void addElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
