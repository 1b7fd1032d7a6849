// A bar for each row, with its interval as an error bar.

import { createSvgElement } from "./dom.js";
import { chooseTicks, createErrorBar, createScale, TICK_FORMAT } from "./plot.js";

const MAX_LABEL_CHARS = 36;
const [WIDTH, PLOT_RIGHT, CHAR_WIDTH, ROW_HEIGHT, AXIS_HEIGHT] = [620, 592, 6.4, 24, 24];

/** Shortens the longest keys first, so that each of them stays visible. */
function formatLabel(keys) {
  const joinKeys = (maxLength) =>
    keys
      .map((key) => (key.length > maxLength ? `${key.slice(0, maxLength - 1)}…` : key))
      .join(", ");
  let maxLength = MAX_LABEL_CHARS;
  while (maxLength > 2 && joinKeys(maxLength).length > MAX_LABEL_CHARS) {
    maxLength--;
  }
  return joinKeys(maxLength);
}

/** A row without a value has words across the plot, because an absent bar would read as zero. */
function createValueMark({ value, text }, y, scale, plotLeft) {
  if (Number.isFinite(value)) {
    const [x, width] = [scale(Math.min(0, value)), Math.abs(scale(value) - scale(0))];
    return createSvgElement("rect", { class: "bar", x, y: y - 8, width, height: 16, rx: 2 });
  }
  return createSvgElement("text", { class: "no-value", x: plotLeft + 10, y: y - 2 }, text);
}

export function drawBars(points) {
  const labels = points.map(({ keys }) => formatLabel(keys));
  const plotLeft = 20 + CHAR_WIDTH * Math.max(...labels.map((label) => label.length));
  const ticks = chooseTicks(points);
  const scale = createScale(ticks, plotLeft, PLOT_RIGHT);
  const plotHeight = points.length * ROW_HEIGHT;
  const createRow = (point, rowIndex) => {
    const y = (rowIndex + 0.5) * ROW_HEIGHT;
    const barY = Number.isFinite(point.value) ? y : y + 5;
    return createSvgElement(
      "g",
      { class: point.status },
      createSvgElement("title", {}, `${point.keys.join(", ")}: ${point.text}`),
      createSvgElement(
        "text",
        { x: plotLeft - 8, y: y + 4, "text-anchor": "end" },
        labels[rowIndex],
      ),
      createValueMark(point, y, scale, plotLeft),
      point.hasInterval &&
        createErrorBar(point, ticks, scale, (x, across) => `${x} ${barY + across}`),
    );
  };
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${plotHeight + AXIS_HEIGHT}`, role: "img", "aria-label": "Bar chart" },
    ...ticks.flatMap((tick) => [
      createSvgElement("path", { class: "grid", d: `M${scale(tick)} 0V${plotHeight}` }),
      createSvgElement(
        "text",
        { x: scale(tick), y: plotHeight + 16, "text-anchor": "middle" },
        TICK_FORMAT.format(tick),
      ),
    ]),
    ...points.map(createRow),
  );
}
