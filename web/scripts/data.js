// The data that `orbitwarp compare` embeds in the page. src/tools/report/ writes it.

export function readEmbeddedJson(elementId) {
  return JSON.parse(document.getElementById(elementId).textContent);
}

export const report = readEmbeddedJson("report-data");

const PALETTE = [
  "#3b4a5e",
  "#1f77d0",
  "#e07b00",
  "#159570",
  "#c2408f",
  "#7a55d1",
  "#a3741c",
  "#0e9bb5",
  "#d1453b",
  "#6d8f1e",
  "#8a8f98",
  "#23318f",
];

export const variants = report.variants.map((variant, index) => ({
  ...variant,
  color: PALETTE[index % PALETTE.length],
  title: `${variant.id}: ${variant.label}`,
}));

/** The variants that have distributions, time series and a map. */
export const detailedVariants = variants.filter((variant) => variant.details);

/** Names the seed that the time series of `shownVariants` show, or each one if they differ. */
export function describeSeed(...shownVariants) {
  const getSeed = ({ details }) => details.seeds[0];
  if (new Set(shownVariants.map(getSeed)).size === 1) return `seed ${getSeed(shownVariants[0])}`;
  const parts = shownVariants.map((variant) => `${getSeed(variant)} in ${variant.id}`);
  return `different seeds: ${parts.join(", ")}`;
}

export const trafficNames = [...new Set(report.results.map((result) => result.traffic))];
/** Stands for all traffic together. */
export const [ALL_TRAFFIC] = trafficNames;

const getResultKey = (...parts) => JSON.stringify(parts);

/** The results of all variants against one baseline. */
class ResultIndex {
  #results;

  constructor(baseline, results) {
    this.baseline = baseline;
    this.rows = results;
    this.#results = new Map(
      results.map((row) => [getResultKey(row.traffic, row.metric, row.variant), row]),
    );
  }

  /** Returns undefined if the variant has no value for the metric. */
  findResult(traffic, metricKey, variant) {
    return this.#results.get(getResultKey(traffic, metricKey, variant.id));
  }

  /** True if `variant` has the best mean over the seeds that all variants have. */
  isBest(traffic, metric, variant) {
    return this.findResult(traffic, metric.key, variant)?.is_best ?? false;
  }

  /** The metrics for which any variant has a value. */
  listMetrics(traffic) {
    return report.metrics.filter((metric) =>
      variants.some((variant) => this.findResult(traffic, metric.key, variant)),
    );
  }
}

/** One entry per selectable baseline, starting with the default one. */
export const resultIndexes = [report, ...report.other_baselines].map(
  ({ baseline, results }) =>
    new ResultIndex(
      variants.find(({ id }) => id === baseline),
      results,
    ),
);
