// Chooses the chart of a result: lines if one of its keys is a time, and bars otherwise.

import { drawBars } from "./bars.js";
import { createElement, createNote, formatCount } from "./dom.js";
import { drawLines, groupSeries, MAX_SERIES_COUNT, parseTime } from "./lines.js";
import { listPoints } from "./plot.js";

const MAX_BAR_COUNT = 60;

/** The column that the user last chose, which later results chart too if they have it. */
let chosenMeasureName = null;

/** Returns the indexes of the numeric columns that depend on an aggregate. */
export const listMeasureIndexes = ({ columns }) =>
  [...columns.keys()].filter((index) => columns[index].numeric && columns[index].measure);

/** Returns null unless the points have several times, and at most one value for each in a series. */
function drawTimeSeries(result, measureIndex, keyIndexes) {
  const timeIndex = keyIndexes.find((index) =>
    result.compact.rows.every(
      ({ cells }) => cells[index] === null || Number.isFinite(parseTime(cells[index])),
    ),
  );
  if (timeIndex === undefined) {
    return null;
  }
  const otherIndexes = keyIndexes.filter((index) => index !== timeIndex);
  const points = listPoints(result, measureIndex, [timeIndex, ...otherIndexes]);
  const allSeries = groupSeries(points);
  const series = allSeries.slice(0, MAX_SERIES_COUNT);
  const countTimes = (timedPoints) => new Set(timedPoints.map(({ time }) => time)).size;
  if (
    !series.some((line) => line.length > 1) ||
    series.some((line) => countTimes(line) < line.length)
  ) {
    return null;
  }
  const untimedCount = points.length - allSeries.flat().length;
  return [
    ...drawLines(series, result.seriesColors),
    allSeries.length > series.length &&
      createNote(
        `The chart has the first ${series.length} of ${formatCount(allSeries.length)} series.`,
      ),
    untimedCount > 0 &&
      createNote(`Rows without a time, which are not charted: ${formatCount(untimedCount)}.`),
    points.some(({ isMissing }) => isMissing) &&
      createNote("A dashed range without a point is a possibly missing row."),
  ];
}

function drawPlot(result, measureIndex, keyIndexes) {
  const lines = drawTimeSeries(result, measureIndex, keyIndexes);
  const rowCount = Math.min(result.compact.rows.length, lines ? Infinity : MAX_BAR_COUNT);
  return createElement(
    "div",
    {},
    rowCount < result.row_count &&
      createNote(
        `The chart has the first ${formatCount(rowCount)} of ${formatCount(result.row_count)} rows.`,
      ),
    ...(lines ?? [drawBars(listPoints(result, measureIndex, keyIndexes).slice(0, rowCount))]),
  );
}

/** Returns null for a result that a chart would not clarify. */
export function createChart(result) {
  const measureIndexes = listMeasureIndexes(result.compact);
  const { columns, rows, has_label_columns: hasLabelColumns } = result.compact;
  const keyIndexes = [...columns.keys()].filter(
    (index) => !columns[index].measure && !columns[index].label,
  );
  const lacksErrorBars = result.label?.answer !== "exact" && !hasLabelColumns;
  if (lacksErrorBars || !measureIndexes.length || rows.length < 2) {
    return null;
  }
  const options = measureIndexes.map(
    (index) =>
      new Option(columns[index].name, index, false, columns[index].name === chosenMeasureName),
  );
  const select = createElement("select", {}, ...options);
  const label = createElement("label", {}, "Chart", select);
  const figure = createElement(
    "figure",
    { className: "chart" },
    createElement("figcaption", { className: "toolbar" }, label),
    drawPlot(result, Number(select.value), keyIndexes),
  );
  select.onchange = () => {
    chosenMeasureName = columns[select.value].name;
    figure.lastChild.replaceWith(drawPlot(result, Number(select.value), keyIndexes));
  };
  return figure;
}
