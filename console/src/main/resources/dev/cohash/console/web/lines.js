// A time axis, with a line for each group and an error bar at each point.

import { createElement, createSvgElement } from "./dom.js";
import { chooseTicks, createErrorBar, createScale, TICK_FORMAT } from "./plot.js";

const [WIDTH, HEIGHT, PLOT_LEFT, PLOT_RIGHT, PLOT_TOP, PLOT_BOTTOM] = [620, 320, 60, 584, 10, 294];
const MIN_TIME_LABEL_DISTANCE = 96;
const TIME = /^(\d{4}-\d\d)(-\d\d)?(?: (\d\d:\d\d:\d\d)[.\d]*(?:[+-][\d:]+)?)?$/;

/** The periods by which times are grouped, the longest first. */
const MONTH_STEPS = [12, 3, 1];
const SECOND_STEPS = [7 * 86400, 86400, 3600, 900, 300, 60];

/** Fewer times could be whole years, quarters or weeks apart by chance. */
const MIN_COARSE_TIME_COUNT = 4;

/** The style sheet has this many colors. */
export const MAX_SERIES_COUNT = 10;

/** Returns the local time of a month, date or timestamp in milliseconds, or NaN. */
export function parseTime(text) {
  const [, month, day = "-01", time = "00:00:00"] = TIME.exec(text) ?? [];
  return Date.parse(`${month}${day}T${time}Z`);
}

const getSeriesName = ({ keys }) => JSON.stringify(keys.slice(1));

/** Groups points by their keys after the first, which is the time, and sorts each group. */
export function groupSeries(points) {
  const timedPoints = points
    .map((point) => ({ ...point, time: parseTime(point.keys[0]) }))
    .filter(({ time }) => Number.isFinite(time))
    .sort((left, right) => left.time - right.time);
  const series = Map.groupBy(timedPoints, getSeriesName);
  return [...series.keys()].sort().map((name) => series.get(name));
}

function createTimeLabels(times, scaleTime) {
  const texts = times.map((time) => new Date(time).toISOString());
  const isMidnight = texts.every((text) => text.endsWith("T00:00:00.000Z"));
  const length = !isMidnight ? 16 : texts.every((text) => text.includes("-01T")) ? 7 : 10;
  let lastX = -Infinity;
  return times.map((time, index) => {
    const x = scaleTime(time);
    if (x - lastX < MIN_TIME_LABEL_DISTANCE) {
      return null;
    }
    lastX = x;
    const text = texts[index].slice(0, length).replace("T", " ");
    return createSvgElement(
      "text",
      { class: "time", x, y: HEIGHT - 8, "text-anchor": "middle" },
      text,
    );
  });
}

/** Returns a function that tells whether no period lies between two of the sorted `times`. */
function createAdjacencyTest(times) {
  // A month is keyed by its first day, or by its last, which precedes a first day.
  const offset = [0, 86400000].find((millis) =>
    times.every((time) => new Date(time + millis).toISOString().includes("-01T00:00:00")),
  );
  const isMonthly = offset !== undefined;
  const countMonths = (date) => date.getUTCFullYear() * 12 + date.getUTCMonth();
  const toNumber = (time) => (isMonthly ? countMonths(new Date(time + offset)) : time / 1000);
  const isMidnight = times.every((time) => time % 86400000 === 0);
  const finestStep = !isMonthly && isMidnight ? 86400 : 1;
  // Years and quarters start in January, and weeks on any day.
  const origin = isMonthly ? 0 : toNumber(times[0]);
  const coarseStep =
    times.length >= MIN_COARSE_TIME_COUNT &&
    (isMonthly ? MONTH_STEPS : SECOND_STEPS).find((step) =>
      times.every((time) => (toNumber(time) - origin) % step === 0),
    );
  return (earlier, later) => toNumber(later) - toNumber(earlier) === (coarseStep || finestStep);
}

/** A line has a gap at each period for which its group has no value, or no row. */
function createLine(points, areAdjacent, scaleTime, scale) {
  const steps = points
    .filter(({ value }) => Number.isFinite(value))
    .map(({ time, value }, index, valuedPoints) => {
      const isJoined = index > 0 && areAdjacent(valuedPoints[index - 1].time, time);
      return `${isJoined ? "L" : "M"}${scaleTime(time)} ${scale(value)}`;
    });
  return createSvgElement("path", { class: "line", d: steps.join("") });
}

/** Returns the color of each series: its entry in `colorsByName`, or else an unused one. */
function assignColors(series, colorsByName) {
  const names = series.map(([point]) => getSeriesName(point));
  [...colorsByName.keys()]
    .filter((name) => !names.includes(name))
    .forEach((name) => colorsByName.delete(name));
  const freeColors = [...Array(MAX_SERIES_COUNT).keys()].filter(
    (color) => ![...colorsByName.values()].includes(color),
  );
  names
    .filter((name) => !colorsByName.has(name))
    .forEach((name, index) => colorsByName.set(name, freeColors[index]));
  return names.map((name) => colorsByName.get(name));
}

/** Takes the result of `groupSeries`, and returns the plot and its legend. */
export function drawLines(series, colorsByName) {
  const colors = assignColors(series, colorsByName);
  const times = [...new Set(series.flat().map(({ time }) => time))].sort(
    (left, right) => left - right,
  );
  const areAdjacent = createAdjacencyTest(times);
  const ticks = chooseTicks(series.flat());
  const scale = createScale(ticks, PLOT_BOTTOM, PLOT_TOP);
  const scaleTime = createScale(times, PLOT_LEFT + 12, PLOT_RIGHT);
  const createMark = (point) => {
    const x = scaleTime(point.time);
    return createSvgElement(
      "g",
      { class: point.status },
      createSvgElement("title", {}, `${point.keys.join(", ")}: ${point.text}`),
      point.hasInterval && createErrorBar(point, ticks, scale, (y, across) => `${x + across} ${y}`),
      Number.isFinite(point.value) &&
        createSvgElement("circle", { cx: x, cy: scale(point.value), r: 2.5 }),
    );
  };
  const plot = createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Line chart" },
    ...ticks.flatMap((tick) => [
      createSvgElement("path", {
        class: "grid",
        d: `M${PLOT_LEFT} ${scale(tick)}H${PLOT_RIGHT + 12}`,
      }),
      createSvgElement(
        "text",
        { x: PLOT_LEFT - 8, y: scale(tick) + 4, "text-anchor": "end" },
        TICK_FORMAT.format(tick),
      ),
    ]),
    ...createTimeLabels(times, scaleTime),
    ...series.map((points, index) =>
      createSvgElement(
        "g",
        { class: `series color-${colors[index]}` },
        createLine(points, areAdjacent, scaleTime, scale),
        ...points.map(createMark),
      ),
    ),
  );
  const entries = series.map(
    ([{ keys }], index) =>
      keys.length > 1 &&
      createElement("span", { className: `color-${colors[index]}` }, keys.slice(1).join(", ")),
  );
  return [plot, createElement("div", { className: "toolbar legend" }, ...entries)];
}
