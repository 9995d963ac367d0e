"""The HTML report, in headless Chromium."""

import csv
import io
import json
import re
import shutil
import struct
from xml.etree import ElementTree

import numpy as np
import pytest
from compare_report import CHROMIUM_FLAGS
from inspection import read_json
from program import REPOSITORY, run_orbitwarp, wait_until
from report_page import ReportPage
from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys
from studies import FORMULA_NAME, MARKUP_NAME, compare_as_json, read_summary, run_sweep

pytestmark = pytest.mark.release_only

RANDOM_VARIANT = "C: random, shortest_delay"
RANDOM_RUN = "03-random-shortest_delay-seed1"


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in CHROMIUM_FLAGS:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def page(browser, finished_sweep, tmp_path):
    report_page = ReportPage(browser, finished_sweep / "report.html", tmp_path)
    yield report_page
    report_page.assert_no_errors()


@pytest.fixture
def open_report(browser, tmp_path):
    """Returns a function that opens the report of `compare` with its arguments."""
    pages = []

    def open_page(*arguments):
        run_orbitwarp("compare", *arguments, "--output", tmp_path / "report.html")
        pages.append(ReportPage(browser, tmp_path / "report.html", tmp_path))
        return pages[-1]

    yield open_page
    pages[-1].assert_no_errors()
    assert not re.search(r"NaN|undefined|null", pages[-1].get_text("body"))
    assert 0 not in pages[-1].count_chart_values()


def export_rows(run_directory, *arguments):
    output = run_orbitwarp("export", run_directory, *arguments).stdout
    return list(csv.DictReader(io.StringIO(output)))


def get_selected_flow(page):
    return int(page.get_selected_text("#map", "Flow").split()[-1])


def average_by_epoch(samples):
    """Returns the rows of a time series for (time_ns, value) pairs."""
    epochs = {}
    for time_ns, value in samples:
        epochs.setdefault(time_ns // (15 * 10**9), []).append(value)
    return [[15 * epoch, 15 * epoch + 15, np.mean(epochs[epoch])] for epoch in sorted(epochs)]


def test_every_chart_is_drawn(page):
    painted_shares = page.browser.execute_script(
        """return [...document.querySelectorAll("canvas")].map((canvas) => {
          const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
          return d3.mean(new Uint32Array(data.buffer), (pixel) => pixel !== 0);
        })"""
    )
    assert len(painted_shares) >= 15
    assert min(painted_shares) > 0.01
    assert 0 not in page.count_chart_values()


@pytest.mark.parametrize("title", ["Tail of the one-way delay", "World map"])
def test_pictures_are_complete(page, title):
    page.select_option("nav", "Traffic", MARKUP_NAME)
    width, height = struct.unpack(">II", page.download_file(title, "PNG")[16:24])
    assert width >= 3200 and height >= 1600
    svg = ElementTree.fromstring(page.download_file(title, "SVG"))
    stem = title.lower().replace(" ", "-")
    assert re.fullmatch(stem + r"[\w-]*-traffic-script-img[\w-]+\.svg", page.last_file_name)
    text = " ".join(svg.itertext())
    assert title in text and f"traffic {MARKUP_NAME}" in text and "A: highest_elevation" in text
    assert not {"script", "img", "image"} & {item.tag.split("}")[1] for item in svg.iter()}
    assert max(item.get("d", "").count("L") for item in svg.iter()) > 50


def test_selection_survives_back_and_reload(page):
    default_text = page.get_text("main")
    page.select_option("nav", "Traffic", "peer")
    page.browser.back()
    wait_until(lambda: page.get_selected_text("nav", "Traffic") == "(all)")
    assert page.get_text("main") == default_text

    page.select_option("nav", "Traffic", "peer")
    page.select_option("nav", "Baseline", RANDOM_VARIANT)
    page.scroll_to_element("#map input[name=Links]").click()
    page.find_elements("nav a[href='#table']")[0].click()
    selected_text = page.get_text("main")
    assert selected_text != default_text
    page.browser.get("about:blank")
    for navigate in (page.browser.back, page.browser.refresh):
        navigate()
        page.wait_until_drawn()
        assert page.get_selected_text("nav", "Traffic") == "peer"
        assert page.get_selected_text("nav", "Baseline") == RANDOM_VARIANT
        assert page.get_text("main") == selected_text


@pytest.mark.parametrize("width", [500, 800, 900])
def test_summary_fits_a_narrow_window(page, width):
    page.browser.set_window_size(width, 900)
    overflow = page.browser.execute_script(
        """return d3.max(document.querySelectorAll("#summary :is(figure, th, td)"),
          (element) => element.scrollWidth - element.clientWidth)"""
    )
    assert overflow == 0


def test_rounding_agrees_with_the_verdict(page):
    texts = page.browser.execute_async_script(
        """import("format").then(({ formatDifference }) => arguments[1](arguments[0].map(
          ([difference, width]) =>
            formatDifference({ difference, difference_high: difference + width }))))""",
        [[8.09, 8.06], [-8.12, 8.14], [1000.4, 1000.2], [5.4321, 1.234], [0, 0]],
    )
    assert texts == ["+8.09 ± 8.06", "−8.12 ± 8.14", "+1,000.4 ± 1,000", "+5.43 ± 1.2", "0 ± 0"]


def test_names_stay_text(page):
    assert page.get_text("h1").startswith(MARKUP_NAME)
    assert MARKUP_NAME in [option.text for option in page.find_elements("nav option")]
    assert page.find_elements("img") == []
    page.select_option("nav", "Traffic", FORMULA_NAME)
    assert {row[0] for row in page.download_rows("Comparison")} == {"'" + FORMULA_NAME}


def test_table_follows_the_selected_baseline_and_traffic(page, finished_sweep):
    page.select_option("nav", "Baseline", RANDOM_VARIANT)
    page.select_option("nav", "Traffic", "peer")
    results = compare_as_json(finished_sweep, "--baseline", "C", "--traffic", "peer")["results"]
    cells = page.find_elements("#table td")
    assert [cell.get_attribute("class") for cell in cells] == [row["verdict"] for row in results]
    assert cells[0].text.removeprefix("★ ").startswith(
        f"{results[0]['mean']:.4g} ms at {results[0]['loss_percent']:.3g}% loss\n"
        f"−{-results[0]['difference']:.3g} ± "
    )


def test_best_variants_are_marked(page, finished_sweep):
    results = compare_as_json(finished_sweep, "--traffic", "(all)")["results"]
    cells = list(zip(results, page.find_elements("#table td"), strict=True))
    for metric, select_best in [("delay_p99_ms", min), ("goodput_mbps", max), ("handovers", min)]:
        marks = [(row["mean"], "★" in cell.text) for row, cell in cells if row["metric"] == metric]
        assert all(is_marked == (mean == select_best(marks)[0]) for mean, is_marked in marks)


def test_distributions_match_the_packets_and_the_table(page, finished_sweep):
    page.select_option("nav", "Traffic", MARKUP_NAME)
    runs = list(finished_sweep.glob("03-*"))
    delays_ns = [
        [
            int(row["ended_ns"]) - int(row["created_ns"])
            for row in export_rows(run, "packets")
            if row["outcome"] == "delivered" and 30 <= int(row["flow"]) < 35
        ]
        for run in runs
    ]
    rtts_ns = [[int(row["rtt_ns"]) for row in export_rows(run, "rtt")] for run in runs]
    table = {row[1]: row[5] for row in page.download_rows("Comparison") if row[2] == "C"}
    for name, metric, samples_ns in [
        ("one-way delay", "delay_p99_ms", delays_ns),
        ("round-trip time", "rtt_p99_ms", rtts_ns),
    ]:
        rows = page.download_rows(f"Tail of the {name}")
        times_ms = {100 - float(row[2]): float(row[1]) for row in rows if row[0][0] == "C"}
        assert times_ms[99] == pytest.approx(float(table[metric]), rel=1e-4)
        for percent in range(1, 100):
            quantiles_ns = [sorted(run)[(len(run) * percent - 1) // 100] for run in samples_ns]
            assert times_ms[percent] == pytest.approx(np.mean(quantiles_ns) / 1e6, rel=0.004)


def test_round_trips_of_all_traffic_quote_the_loss_of_ping_and_tcp(page, finished_sweep):
    losses = []
    for run in finished_sweep.glob("03-*"):
        tables = [table["measured"] for table in read_summary(run)["traffic"][1:]]
        drop_count = sum(sum(table["packets_dropped"].values()) for table in tables)
        delivery_count = sum(table["packets_delivered"] for table in tables)
        losses.append(100 * drop_count / (drop_count + delivery_count))
    expected = f"{np.mean(losses):.3g}% loss"
    assert page.download_rows("Tail of the round-trip time", f"{RANDOM_VARIANT} ({expected})")
    rows = [row.text for row in page.find_elements("#table tr") if expected in row.text]
    assert len(rows) == 4 and all(" RTT" in row for row in rows)


def test_downloads_omit_a_hidden_curve_and_its_markers(page):
    page.select_option("nav", "Traffic", "peer")
    for section in ("#effects", "#delay", "#flow"):
        title = page.get_text(f"{section} strong")
        assert "random, min_hop" in page.download_file(title, "CSV").decode()
        page.click_chart(section, "chart.legend.legendHitBoxes.at(-1)", (3, 3))
        for file_format in ("CSV", "SVG"):
            text = page.download_file(title, file_format).decode()
            assert "random, min_hop" not in text and "random, shortest_delay" in text


def test_tooltip_has_units_and_small_values(page):
    texts = page.browser.execute_script(
        """const chart = Chart.getChart(document.querySelectorAll("#delay canvas")[1]);
        chart.data.datasets[0].data[0] = { x: 12.345, y: 0.00002 };
        chart.update();
        chart.tooltip.setActiveElements([{ datasetIndex: 0, index: 0 }], { x: 0, y: 0 });
        return [...chart.tooltip.title, ...chart.tooltip.body[0].after]"""
    )
    assert texts == ["One-way delay (ms): 12.345", "Packets that took longer (%): 0.00002"]


def test_click_on_the_left_of_a_handover_marker_selects_its_epoch(page):
    page.select_option("nav", "Traffic", "peer")
    time_s = int(page.download_rows("Loss of one flow", f"Handover in {RANDOM_VARIANT}")[-1][0])
    page.click_chart("#flow", "chart.getDatasetMeta(6).data.at(-1)", (-2, 0))
    assert page.get_text("#map output") == f"{time_s} s, epoch {time_s // 15}"


@pytest.mark.parametrize("width", [1300, 600])
def test_top_bar_and_table_headings_stay_in_view(page, width):
    page.browser.set_window_size(width, 700)
    page.wait_for_frames()
    last_row = page.find_elements("#table tr")[-1]
    page.browser.execute_script("arguments[0].scrollIntoView({block: 'end'})", last_row)
    script = "return document.querySelector(arguments[0]).getBoundingClientRect()"
    bar, heading = (page.browser.execute_script(script, name) for name in ("nav", "#table th"))
    assert bar["bottom"] - 1 <= heading["top"] < 350
    offset = page.browser.execute_script("return scrollY")
    page.browser.execute_script("document.querySelector('nav select').focus()")
    ActionChains(page.browser).click(page.find_elements("nav select")[1]).perform()
    assert page.browser.execute_script("return scrollY") == offset


def test_delay_axis_is_limited_or_logarithmic(page):
    def download_points():
        rows = page.download_rows("Tail of the one-way delay")
        return [(float(time_ms), float(percent)) for _, time_ms, percent in rows]

    points = download_points()
    limit_ms = max(time_ms for time_ms, percent in points if percent == 1)
    page.select_option("#delay", "Axis", "Up to p99")
    assert download_points() == [point for point in points if point[0] <= limit_ms] != points
    page.select_option("#delay", "Axis", "Logarithmic")
    script = "return Chart.getChart(document.querySelector('#delay canvas')).scales.x.type"
    assert page.browser.execute_script(script) == "logarithmic"


def test_hidden_curve_stays_hidden_when_the_axis_changes(page):
    page.click_chart("#delay", "chart.legend.legendHitBoxes.at(-1)", (3, 3))
    page.select_option("#delay", "Axis", "Logarithmic")
    script = """const chart = Chart.getChart(document.querySelector("#delay canvas"));
        return chart.legend.legendItems.map((item) => item.hidden)"""
    assert page.browser.execute_script(script) == [False, False, False, True]
    page.click_chart("#delay", "chart.legend.legendHitBoxes.at(-1)", (3, 3))
    assert page.browser.execute_script(script) == [False] * 4


def test_logarithmic_labels_do_not_touch(page):
    page.select_option("#delay", "Axis", "Logarithmic")
    gaps = page.browser.execute_script(
        """const chart = Chart.getChart(document.querySelector("#delay canvas"));
        return [20, 10, 5, 2, 1, 0.1].flatMap((min) => {
          Object.assign(chart.options.scales.x, { min, max: 3000 });
          chart.update();
          const { x } = chart.scales;
          chart.ctx.font = Chart.helpers.toFont(Chart.defaults.font).string;
          const getRadius = (tick) => chart.ctx.measureText(tick.label).width / 2;
          const getCenter = (tick) => x.getPixelForValue(tick.value);
          return d3.pairs(x.ticks.filter((tick) => tick.label), (a, b) =>
            getCenter(b) - getCenter(a) - getRadius(a) - getRadius(b));
        })"""
    )
    assert len(gaps) > 30 and min(gaps) > 4


def test_effects_tooltip_names_the_row_of_the_pointer(page):
    pairs = page.browser.execute_script(
        """const chart = Chart.getChart(document.querySelector("#effects canvas"));
        const { chartArea, scales, options: { interaction } } = chart;
        const rows = d3.range(-0.4, scales.y.max, 0.2);
        const columns = d3.range(chartArea.left + 1, chartArea.right, 20);
        return d3.cross(columns, rows).flatMap(([x, row]) =>
          chart.getElementsAtEventForMode(
            { native: null, x, y: scales.y.getPixelForValue(row) }, interaction.mode, interaction
          ).slice(0, 1).map(({ datasetIndex, index }) => [
            scales.yLabels.getLabels()[Math.abs(Math.round(row))],
            chart.data.datasets[datasetIndex].data[index].result.traffic]))"""
    )
    assert len(pairs) > 100 and all(expected == actual for expected, actual in pairs)


@pytest.mark.parametrize("width", [390, 600])
def test_sticky_column_cuts_no_number(page, width):
    page.browser.set_window_size(500, 900)
    page.browser.execute_script(f"document.body.style.width = '{width}px'")
    page.wait_for_frames()
    page.wait_for_frames()
    whole_counts = []
    for offset in [*range(0, 400, 25), 10_000]:
        page.browser.execute_script(f"document.querySelector('.scrolling').scrollLeft = {offset}")
        page.wait_for_frames()
        cut_count, whole_count = page.browser.execute_script(
            """const edge = document.querySelector("#table tbody th").getBoundingClientRect().right;
            const boxes = [...document.querySelectorAll("#table td :is(strong, span)")]
              .filter((text) => getComputedStyle(text).visibility === "visible")
              .map((text) => text.getBoundingClientRect());
            return [d3.sum(boxes, (box) => box.left < edge && box.right > edge),
                    d3.sum(boxes, (box) => box.left >= edge)]"""
        )
        assert cut_count == 0
        whole_counts.append(whole_count)
    assert whole_counts[-1] >= len(page.find_elements("#table tr:has(td)")) * 3


def test_time_series_follow_the_traffic(page, finished_sweep):
    run = finished_sweep / RANDOM_RUN
    losses = [
        (int(row["ended_ns"]), 100 * (row["outcome"] != "delivered"))
        for row in export_rows(run, "packets")
        if int(row["flow"]) < 30
    ]
    ping_rtts = [
        (int(row["sent_ns"]) + int(row["rtt_ns"]), int(row["rtt_ns"]) / 1e6)
        for row in export_rows(run, "rtt")
    ]
    tcp_rtts = [
        (int(row["time_ns"]), int(row["smoothed_rtt_ns"]) / 1e6) for row in export_rows(run, "tcp")
    ]
    for traffic, title, samples in [
        ("peer", "Loss", losses),
        (MARKUP_NAME, "Mean round-trip time", ping_rtts),
        (FORMULA_NAME, "Smoothed round-trip time", tcp_rtts),
    ]:
        page.select_option("nav", "Traffic", traffic)
        rows = page.download_rows(f"{title} over time", RANDOM_VARIANT)
        np.testing.assert_allclose(np.array(rows, float), average_by_epoch(samples), rtol=1e-4)


def test_flow_series_and_map_share_the_flow_and_the_time(page, finished_sweep):
    page.get_select("#flow", "Flow").select_by_index(1)
    assert page.get_selected_text("#map", "Flow") == page.get_selected_text("#flow", "Flow")
    flow = get_selected_flow(page)
    packet = export_rows(finished_sweep / RANDOM_RUN, "packets", "--flow", flow)[0]
    expected_times_s = {
        15 * int(row["epoch"])
        for row in export_rows(finished_sweep / RANDOM_RUN, "handovers")
        if row["terminal"] in (packet["source"], packet["destination"]) and all(row.values())
    }
    markers = page.download_rows("Throughput of one flow", f"Handover in {RANDOM_VARIANT}")
    assert expected_times_s and {int(row[0]) for row in markers} == expected_times_s

    page.select_option("#map", "Variant", RANDOM_VARIANT)
    for time_s in sorted(expected_times_s):
        page.click_button("Next handover")
        assert page.get_text("#map output").startswith(f"{time_s} s")
        assert re.search(rf"epoch {time_s // 15}: \d+ hops", page.get_text("#map .note"))
    chart = page.scroll_to_element("#flow canvas")
    ActionChains(page.browser).move_to_element(chart).move_by_offset(-30, 0).click().perform()
    wait_until(lambda: page.get_text("#map output") == "15 s, epoch 1")


def test_map_follows_the_slider(page, finished_sweep):
    page.select_option("#map", "Variant", RANDOM_VARIANT)
    page.select_option("nav", "Traffic", "peer")
    page.find_elements("#map input[type=range]")[0].send_keys(Keys.END)
    assert page.get_text("#map output") == "45 s, epoch 3"

    def download_points(layer):
        return [(float(row[0]), float(row[1])) for row in page.download_rows("World map", layer)]

    run = finished_sweep / RANDOM_RUN
    positions = [
        pytest.approx((float(row["longitude_deg"]), float(row["latitude_deg"])), abs=0.0051)
        for row in export_rows(run, "positions", "--from-s", 45)
    ]
    assert download_points("Satellite") == positions[:100]
    hops = export_rows(run, "hops", "--from-s", 46, "--flow", get_selected_flow(page))
    senders = {int(row["hop"]): int(row["from_node"]) for row in hops}
    assert len(senders) >= 2
    expected_points = [positions[senders[hop]] for hop in sorted(senders)]
    assert download_points("Path of a packet") == expected_points

    peak_bytes = max(
        int(row[column])
        for row in export_rows(run, "links", "--from-s", 45)
        for column in ("bytes_a_to_b", "bytes_b_to_a")
        if int(row["node_b"]) < 106
    )
    busiest_link = page.download_rows("World map", "Link utilization (%)")[0]
    assert float(busiest_link[-1]) == pytest.approx(100 * 8 * peak_bytes / 15 / 100e6, abs=0.0051)


def test_regional_loss_matches_the_packets_of_all_seeds(page, finished_sweep):
    drops = {}
    for run in finished_sweep.glob("03-*"):
        regions = {
            row["node"]: (float(row["longitude_deg"]) // 5 * 5, float(row["latitude_deg"]) // 5 * 5)
            for row in export_rows(run, "nodes")
            if row["kind"] == "terminal"
        }
        for row in export_rows(run, "packets"):
            for node in (row["source"], row["destination"]) if int(row["flow"]) < 30 else ():
                drops.setdefault(regions[node], []).append(row["outcome"] != "delivered")
    expected = {region: 100 * np.mean(values) for region, values in drops.items()}
    page.select_option("nav", "Traffic", "peer")
    page.select_option("#map", "Variant", RANDOM_VARIANT)
    rows = page.download_rows("World map", "Loss (%)")
    actual = {(int(row[0]), int(row[1])): float(row[-1]) for row in rows}
    assert actual == pytest.approx(expected, rel=1e-4)

    name, packet_count, drop_count, loss = page.download_rows("Worst regions")[0]
    worst = drops[max(expected, key=expected.get)]
    assert (int(packet_count), int(drop_count)) == (len(worst), sum(worst))
    assert float(loss) == pytest.approx(max(expected.values()), rel=1e-4)
    assert re.fullmatch(r"[^()]+ \(\d+–\d+°[NS], \d+–\d+°[EW]\)", name)
    tooltips = page.browser.execute_script(
        """const canvas = arguments[0];
        const { left, top, right, bottom } = canvas.getBoundingClientRect();
        const tooltip = document.querySelector(".tooltip");
        const points = d3.cross(d3.range(left, right, 8), d3.range(top, bottom, 8));
        return [...new Set(points.map(([clientX, clientY]) => {
          canvas.dispatchEvent(new MouseEvent("mousemove", { clientX, clientY }));
          return tooltip.hidden ? "" : tooltip.textContent;
        }))]""",
        page.scroll_to_element("#map canvas"),
    )
    assert len(tooltips) == len(expected) + 1
    counts = f"{sum(worst):,} drops in {len(worst):,} packets"
    assert f"{name}\nLoss (%): {float(loss):.4g}\n{counts}" in tooltips


def test_difference_layer_subtracts_another_variant(page):
    page.select_option("#map", "Variant", RANDOM_VARIANT)
    page.select_option("#map", "Regions", "Loss minus baseline (points)")
    assert re.search("C: .* minus A: ", page.get_text("#map figcaption"))
    rows = page.download_rows("World map", "Loss minus baseline (points)")
    assert any(float(row[-1]) != 0 for row in rows)


def test_worst_transmitters_match_the_export(page, finished_sweep):
    drops = {}
    for row in export_rows(finished_sweep / RANDOM_RUN, "transmitters"):
        ends = (row["from_node"], row["to_node"])
        drops[ends] = drops.get(ends, 0) + int(row["drops"])
    page.select_option("#map", "Variant", RANDOM_VARIANT)
    rows = page.download_rows("Worst transmitters")
    assert [int(row[1]) for row in rows] == sorted(drops.values(), reverse=True)[:10]
    assert drops[tuple(re.findall(r"\((\d+)\)", rows[0][0]))] == int(rows[0][1]) > 0


def test_path_without_hop_records_is_that_of_the_traced_flow(open_report, tmp_path):
    run_sweep(tmp_path, "--set=output.hop_sample=0", "--vary=output.trace_flows=[7],[]")
    page = open_report(tmp_path / "sweep")
    assert "Identical runs" in page.get_text("#summary")
    page.select_option("nav", "Traffic", "peer")
    assert get_selected_flow(page) == 7
    for _ in range(4):
        paths = []
        for index, layer in enumerate(["Path of a packet", "Least-delay path"]):
            page.get_select("#map", "Variant").select_by_index(index)
            paths.append(page.download_rows("World map", layer))
        assert paths[0] == paths[1] != []
        page.find_elements("#map input[type=range]")[0].send_keys(Keys.RIGHT)


def test_execution_has_percentages_and_a_conclusion(open_report, finished_sweep, tmp_path):
    run = shutil.copytree(finished_sweep / RANDOM_RUN, tmp_path / "run")
    execution = read_json(run / "run.json") | {"mode": "time_ranges", "work_ratio": 1.25}
    execution |= dict.fromkeys(["planning_s", "handoff_s", "output_s", "checkpoint_s"], 0)
    (run / "run.json").write_text(json.dumps(execution | {"events_s": 1, "waiting_s": 3}))
    text = open_report(run).get_text("#execution")
    assert "mode time_ranges · work ratio 1.25" in text and "75%, went to waiting" in text


def test_execution_shows_the_profile(open_report, finished_sweep):
    run = finished_sweep / RANDOM_RUN
    expected = run_orbitwarp("profile", run).stdout
    assert "limited by" in expected
    assert open_report(run).get_text("#execution .profile").split() == expected.split()


def test_summary_and_table_have_the_metrics_of_applications(open_report, tmp_path):
    options = ["--set=duration_s=5", "--set=output.warmup_s=0", "--vary=terminals.setup_ms=0,9"]
    scenario = REPOSITORY / "scenarios/applications.toml"
    run_orbitwarp("sweep", scenario, *options, "--seeds=2", "--output", tmp_path / "sweep")
    page = open_report(tmp_path / "sweep")
    for label in ("video: Stalled share", "web: Mean page load", "calls: Call quality"):
        assert label in page.get_text("#summary")
    page.select_option("nav", "Traffic", "calls")
    assert "video" not in page.get_text("#summary")
    assert "Call quality (MOS)" in page.get_text("#table") and "worst 5%" in page.get_text("#table")


def test_run_of_version_1_is_drawn(open_report):
    page = open_report(REPOSITORY / "tests/samples/tcp-sweep-v1")
    assert "no RTT distribution for TCP" in page.get_text("#warnings")
    assert "mode not recorded · work ratio not recorded" in page.get_text("#execution")


def test_unpaired_runs_have_a_warning_and_no_verdict(open_report, finished_sweep):
    page = open_report(*finished_sweep.glob("01-*-seed2"), finished_sweep / RANDOM_RUN)
    assert "seed" in page.get_text("#warnings")
    assert "no common seed" in page.get_text("#summary")
    assert "no seed has a value in both" in page.get_text("#effects")
    assert page.find_elements(".better, .worse, .best") == []
    assert "different seeds: 2 in A, 1 in B" in page.get_text("#series")
    assert "minus baseline" not in page.get_text("#map")


def test_qualified_verdicts_are_in_the_summary(open_report, tmp_path):
    options = ["--vary=lasers.topology=grid,none", "--set=gateways.relay=false", "--seeds=3"]
    run_sweep(tmp_path, *options)
    page = open_report(tmp_path / "sweep")
    page.select_option("nav", "Traffic", "peer")
    assert re.search("one-way delay −.*, but more loss", page.get_text("#summary"))
    assert "better, but more loss" in page.get_text("#table")


def test_idle_flow_is_not_the_default(open_report, tmp_path):
    run_sweep(tmp_path, "--set=traffic.peer.start_s=70", "--processes=1")
    page = open_report(tmp_path / "sweep")
    assert get_selected_flow(page) >= 30
    assert "The lookahead was unlimited" in page.get_text("#execution")
    page.select_option("#flow", "Flow", "peer, flow 0")
    assert "No packet of this flow" in page.get_text("#flow")


def test_table_has_more_variants_than_the_charts(open_report, tmp_path):
    run_sweep(tmp_path, "--vary=duration_s=" + ",".join(map(str, range(1, 15))))
    page = open_report(tmp_path / "sweep")
    assert "12 of the 14 variants" in page.get_text("#warnings")
    page.select_option("#map", "Regions", "Loss minus baseline (points)")
    page.get_select("nav", "Baseline").select_by_index(1)
    assert len({row[2] for row in page.download_rows("Comparison")}) == 14
    assert len({row[0] for row in page.download_rows("Loss difference")}) == 11


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["--set=traffic=[]"], "0 flows"),
        (["--set=output.hop_sample=0", "--set=output.series_flows=0"], "no time series"),
        (["--vary=terminals.min_elevation_deg=89.9,25"], "one seed: no interval"),
        (["--set=epoch_s=0.03", "--set=terminals.setup_ms=0"], "60 simulated seconds"),
        (["--set=output.warmup_s=15"], "15 s of warm-up"),
    ],
)
def test_unusual_runs_are_drawn(open_report, tmp_path, arguments, expected_text):
    run_sweep(tmp_path, *arguments)
    assert (tmp_path / "sweep/report.html").stat().st_size < 5e6
    assert expected_text in open_report(tmp_path / "sweep").get_text("body")
