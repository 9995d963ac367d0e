// Numbers and results as text.

const MAX_DIGIT_COUNT = 17;
const formatExactly = new Intl.NumberFormat("en-US", { maximumSignificantDigits: MAX_DIGIT_COUNT })
  .format;

/** Keeps `digitCount` significant digits, and all digits before the decimal point. */
function roundNumber(value, digitCount) {
  return Number(
    Math.abs(value) >= 10 ** digitCount ? value.toFixed() : value.toPrecision(digitCount),
  );
}

export function formatNumber(value, digitCount = 4) {
  return formatExactly(roundNumber(value, digitCount));
}

export function formatVerdict(verdict) {
  if (verdict === "no_interval") return "one seed: no interval";
  return verdict.replace("_but_", ", but ").replaceAll("_", " ");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatQuantity(value, unit) {
  return `${formatNumber(value)}${unit === "%" || unit === "" ? "" : " "}${unit}`;
}

export function formatPercent(percent) {
  return `${formatNumber(percent, 3)}%`;
}

export function formatLoss(percent) {
  return `${formatPercent(percent)} loss`;
}

function formatSigned(value, digitCount) {
  return ["−", "", "+"][Math.sign(value) + 1] + formatNumber(Math.abs(value), digitCount);
}

/** A difference of percentages is in percentage points. */
export function getDifferenceUnit(metric) {
  return metric.unit === "%" ? "points" : metric.unit;
}

/** Has as many digits as it takes to show whether the interval excludes 0. */
export function formatDifference({ difference, difference_high: high }) {
  if (high === null) return formatSigned(difference, 3);
  const [magnitude, halfWidth] = [Math.abs(difference), high - difference];
  const preservesOrder = (digitCount) =>
    Math.sign(roundNumber(magnitude, digitCount) - roundNumber(halfWidth, digitCount - 1)) ===
    Math.sign(magnitude - halfWidth);
  const digitCount = d3.range(3, MAX_DIGIT_COUNT).find(preservesOrder) ?? MAX_DIGIT_COUNT;
  return `${formatSigned(difference, digitCount)} ± ${formatNumber(halfWidth, digitCount - 1)}`;
}

/** The difference with its unit, and relative to `baselineMean` unless that is 0. */
export function formatChange(metric, result, baselineMean) {
  const absolute = `${formatDifference(result)} ${getDifferenceUnit(metric)}`.trim();
  if (baselineMean === 0) return absolute;
  return `${absolute} (${formatSigned((100 * result.difference) / baselineMean, 2)}%)`;
}
