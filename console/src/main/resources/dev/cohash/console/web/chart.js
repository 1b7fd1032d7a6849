// A bar chart of one numeric column, with its intervals as error bars.

import { createElement, createSvgElement } from "./dom.js";

const MAX_BAR_COUNT = 60;
const MAX_LABEL_CHARS = 20;
const [WIDTH, PLOT_LEFT, PLOT_RIGHT, ROW_HEIGHT, AXIS_HEIGHT] = [520, 140, 492, 24, 24];
const TICK_FORMAT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 4,
});

/** Returns NaN for NULL. */
const parseNumber = (text) => Number(text ?? NaN);

/** Returns round numbers that span `values` and zero. */
function chooseTicks(values) {
  const finiteValues = [0, ...values.filter(Number.isFinite)];
  const [min, max] = [Math.min(...finiteValues), Math.max(...finiteValues)];
  const roughStep = (max - min || 1) / 6;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const firstIndex = Math.floor(min / step);
  const tickCount = Math.max(2, Math.ceil(max / step) - firstIndex + 1);
  return Array.from({ length: tickCount }, (_, index) => (firstIndex + index) * step);
}

function listPoints({ compact, rows }, measureIndex, keyIndexes) {
  const lowIndex = compact.columns[measureIndex].low_index;
  return compact.rows.map(({ status, cells }, rowIndex) => {
    const values = rows[rowIndex];
    return {
      status,
      label: keyIndexes.map((index) => cells[index] ?? "NULL").join(", "),
      text: cells[measureIndex],
      value: parseNumber(values[measureIndex]),
      low: parseNumber(values[lowIndex ?? measureIndex]),
      high: parseNumber(values[lowIndex === null ? measureIndex : lowIndex + 1]),
    };
  });
}

/** An open end is an arrow at the edge of the plot. */
function createErrorBar({ low, high }, y, scale) {
  const left = Number.isFinite(low) ? scale(low) : PLOT_LEFT;
  const right = Number.isFinite(high) ? scale(high) : PLOT_RIGHT;
  const drawEnd = (x, arrowLength) =>
    `M${x + arrowLength} ${y - 4}L${x} ${y}L${x + arrowLength} ${y + 4}`;
  const path =
    `M${left} ${y}H${right}` +
    drawEnd(left, Number.isFinite(low) ? 0 : 5) +
    drawEnd(right, Number.isFinite(high) ? 0 : -5);
  return createSvgElement("path", { class: "error-bar", d: path });
}

function createBar(point, rowIndex, scale) {
  const { label, value } = point;
  const hasInterval = point.text !== null && point.text !== "NaN" && point.low !== point.high;
  const y = (rowIndex + 0.5) * ROW_HEIGHT;
  const shortLabel =
    label.length > MAX_LABEL_CHARS ? `${label.slice(0, MAX_LABEL_CHARS - 1)}…` : label;
  return createSvgElement(
    "g",
    { class: point.status },
    createSvgElement("title", {}, `${label}: ${point.text ?? "NULL"}`),
    createSvgElement("text", { x: PLOT_LEFT - 8, y: y + 4, "text-anchor": "end" }, shortLabel),
    Number.isFinite(value) &&
      createSvgElement("rect", {
        class: "bar",
        x: scale(Math.min(0, value)),
        y: y - 8,
        width: Math.abs(scale(value) - scale(0)),
        height: 16,
        rx: 2,
      }),
    hasInterval && createErrorBar(point, y, scale),
  );
}

function drawPoints(points) {
  const ticks = chooseTicks(points.flatMap(({ value, low, high }) => [value, low, high]));
  const scale = (value) =>
    PLOT_LEFT + ((value - ticks[0]) / (ticks.at(-1) - ticks[0])) * (PLOT_RIGHT - PLOT_LEFT);
  const plotHeight = points.length * ROW_HEIGHT;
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
    ...points.map((point, rowIndex) => createBar(point, rowIndex, scale)),
  );
}

/** Returns null for a result that a bar chart would not clarify. */
export function createChart(result) {
  const { columns, rows, has_label_columns: hasLabelColumns } = result.compact;
  const indexes = [...columns.keys()];
  // Without bound columns, the first column is taken to be a key and later numbers to be measures.
  const isMeasure = (index) =>
    columns[index].numeric && (hasLabelColumns ? columns[index].low_index !== null : index > 0);
  const measureIndexes = indexes.filter(isMeasure);
  const keyIndexes = indexes.filter(
    (index) => !isMeasure(index) && columns[index].low_index === null,
  );
  const lacksErrorBars = result.label?.answer !== "exact" && !hasLabelColumns;
  if (lacksErrorBars || !measureIndexes.length || rows.length < 2 || rows.length > MAX_BAR_COUNT) {
    return null;
  }
  const plot = createElement("div", {});
  const options = measureIndexes.map((index) => new Option(columns[index].name, index));
  const select = createElement("select", {}, ...options);
  select.onchange = () =>
    plot.replaceChildren(drawPoints(listPoints(result, select.value, keyIndexes)));
  select.onchange();
  const label = createElement("label", {}, "Chart", select);
  const caption = createElement("figcaption", { className: "toolbar" }, label);
  return createElement("figure", { className: "chart" }, caption, plot);
}
