// Draws the recent rounds of the DAG: one column for each round, one row for each server.

const DIGIT_WIDTH = 8;
const MIN_COLUMN_WIDTH = 44;
const LEFT_MARGIN = 44;
const TOP_MARGIN = 32;
const BOTTOM_MARGIN = 12;
const MAX_ROW_HEIGHT = 36;
const MAX_PLOT_HEIGHT = 400;
/** Lower rows merge into bars, in which a missing vertex is a gap. */
const MIN_SEPARATE_ROW_HEIGHT = 8;
const MIN_LABEL_SPACING = 18;
const LEADER_HEIGHT = 20;

function createShape(tagName, attributes, children = []) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Returns `[firstIndex, count]` for each run of consecutive values in the ascending `indexes`. */
function findRuns(indexes) {
  const runs = [];
  for (const index of indexes) {
    const run = runs.at(-1);
    if (run && run[0] + run[1] === index) run[1] += 1;
    else runs.push([index, 1]);
  }
  return runs;
}

function drawVertices(className, indexes, x, { rowHeight, columnWidth, getY }) {
  if (rowHeight >= MIN_SEPARATE_ROW_HEIGHT) {
    const radius = Math.min(9, 0.4 * rowHeight);
    return indexes.map((index) => createShape("circle", { class: className, cx: x, cy: getY(index), r: radius }));
  }
  const width = 0.8 * columnWidth;
  return findRuns(indexes).map(([firstIndex, count]) => {
    const y = getY(firstIndex) - rowHeight / 2;
    return createShape("rect", { class: className, x: x - width / 2, y, width, height: count * rowHeight });
  });
}

/** A leader has the same size in every federation, and shows its server's index. */
function drawLeader(index, x, y) {
  const width = 14 + 8 * String(index).length;
  const box = { x: x - width / 2, y: y - LEADER_HEIGHT / 2, width, height: LEADER_HEIGHT, rx: LEADER_HEIGHT / 2 };
  return createShape("g", { class: "leader" }, [createShape("rect", box), createShape("text", { x, y }, [index])]);
}

/** Replaces the content of the element `svg` with the newest rounds of a diagnostics reply that fit its width. */
export function renderDag(svg, { servers, recent_rounds: allRounds }) {
  const width = svg.clientWidth;
  const digitCount = String(Math.max(0, ...allRounds.map(({ round }) => round))).length;
  const maxColumnCount = Math.max(1, Math.floor((width - LEFT_MARGIN) / Math.max(MIN_COLUMN_WIDTH, DIGIT_WIDTH * (digitCount + 1))));
  const rounds = allRounds.toSorted((left, right) => left.round - right.round).slice(-maxColumnCount);
  const rowHeight = Math.min(MAX_ROW_HEIGHT, MAX_PLOT_HEIGHT / servers.length);
  const columnWidth = (width - LEFT_MARGIN) / Math.max(rounds.length, Math.min(8, maxColumnCount));
  const getY = (index) => TOP_MARGIN + (index + 0.5) * rowHeight;
  const layout = { rowHeight, columnWidth, getY };
  const allIndexes = servers.map(({ index }) => index);

  const labelStep = [1, 2, 5, 10, 20, 50, 100].find((step) => step * rowHeight >= MIN_LABEL_SPACING);
  const labels = allIndexes
    .filter((index) => index % labelStep === 0)
    .map((index) => createShape("text", { class: "server-label", x: LEFT_MARGIN - 8, y: getY(index) }, [index]));
  labels.push(createShape("text", { class: "server-label", x: LEFT_MARGIN - 8, y: 10 }, ["round"]));

  const columns = rounds.map(({ round, authors, committed_leaders: leaders }, columnIndex) => {
    const x = LEFT_MARGIN + (columnIndex + 0.5) * columnWidth;
    // In low rows, the labels of nearby leaders would cover each other.
    const leaderOffset = rowHeight < LEADER_HEIGHT && leaders.length > 1 ? columnWidth / 4 : 0;
    return createShape("g", {}, [
      createShape("text", { class: "round-label", x, y: 10 }, [round]),
      ...drawVertices("absent", allIndexes, x, layout),
      ...drawVertices("vertex", authors, x, layout),
      ...leaders.map((index, slot) => drawLeader(index, x + (slot % 2 ? leaderOffset : -leaderOffset), getY(index))),
    ]);
  });
  svg.setAttribute("viewBox", `0 0 ${width} ${TOP_MARGIN + servers.length * rowHeight + BOTTOM_MARGIN}`);
  svg.replaceChildren(...labels, ...columns);
}
