"""The properties that define goodput, on seeded random scenarios."""

import json
import random

import pytest
from program import run_orbitwarp
from random_scenarios import format_assignments

import orbitwarp

SHELL = {"altitude_km": 2000, "inclination_deg": 55, "planes": 10, "satellites_per_plane": 12}
SITE_COUNT = 6
FIRST_GATEWAY = 120
TCP_PAYLOAD_SHARE = 1160 / 1200


def write_scenario(directory, settings):
    directory.mkdir()
    scenario = directory / "scenario.toml"
    scenario.write_text("\n".join(format_assignments(settings)))
    return scenario


def run_scenario(directory, settings):
    scenario = write_scenario(directory, settings)
    return orbitwarp.run(scenario, directory / "run", processes=1, quiet=True).read_summary()


def make_terrestrial_network(links, gateway_count):
    """`links` has tuples of two gateway indices and the link's settings."""
    return {
        "shells": [SHELL],
        "outages": [{"satellite_fraction": 1}],
        "gateways": {"count": gateway_count},
        "terrestrial_links": [
            {"pairs": [[f"gateway-{a}", f"gateway-{b}"]], **link} for a, b, link in links
        ],
    }


def draw_bottleneck(generator, rate_mbps):
    """Returns a network, and pairs of sites whose packets all cross one link of `rate_mbps`."""
    link = {"queue_bytes": generator.choice([10_000, 150_000, 5_000_000])}
    kind = generator.choice(["uplink", "downlink", "middle", "middle"])
    if kind != "middle":
        network = {
            "shells": [SHELL],
            "gateways": {"count": SITE_COUNT, "min_elevation_deg": 10},
            "terminals": {"count": 1, f"{kind}_mbps": rate_mbps, "min_elevation_deg": 10, **link},
        }
        pairs = [["terminal-0", f"gateway-{index}"] for index in range(SITE_COUNT)]
        return network, pairs if kind == "uplink" else [pair[::-1] for pair in pairs]
    # Even gateways lie on one side of the link from gateway 0 to gateway 1.
    links = [(0, 1, {"rate_mbps": rate_mbps, "delay_ms": 5, **link})]
    for index in range(2, SITE_COUNT):
        access_link = {"rate_mbps": generator.choice([0.6 * rate_mbps, 100]), **link}
        links.append((index % 2, index, {"delay_ms": generator.choice([1, 300]), **access_link}))
    pairs = [[f"gateway-{a}", f"gateway-{b}"] for a in (2, 4) for b in (3, 5)]
    return make_terrestrial_network(links, SITE_COUNT), pairs


def draw_table(generator, name, pairs):
    start_s = generator.choice([0, generator.randrange(60) / 10])
    table = {
        "name": name,
        "pattern": "pairs",
        "pairs": generator.sample(pairs, generator.randint(1, 4)),
        "start_s": start_s,
        "stop_s": generator.choice([None, start_s + 0.05, start_s + 1, 7, 7]),
    }
    if generator.random() < 0.5:
        arrivals = generator.choice(["periodic", "poisson"])
        return table | {"arrivals": arrivals, "rate_pps": generator.choice([100, 300, 2000])}
    return table | {
        "protocol": "tcp",
        "congestion_control": generator.choice(["newreno", "cubic", "bbr"]),
        "transfer_bytes": generator.choice([None, 300_000]),
    }


@pytest.mark.parametrize("seed", range(40))
def test_goodput_never_exceeds_a_link_that_all_bytes_cross(tmp_path, seed):
    generator = random.Random(seed)
    rate_mbps = generator.choice([0.5, 2, 5])
    network, pairs = draw_bottleneck(generator, rate_mbps)
    tables = [draw_table(generator, f"t{index}", pairs) for index in range(generator.randint(1, 3))]
    duration_s, warmup_s = generator.choice([8, 10, 30]), generator.choice([0, 0, 2, 6])
    times = {"epoch_s": 2, "duration_s": duration_s, "output": {"warmup_s": warmup_s}}
    summary = run_scenario(tmp_path / "run", network | times | {"seed": seed, "traffic": tables})
    assert summary["packets_delivered"] > 0
    for table in [*summary["traffic"], summary["total"]]:
        assert (table["goodput_bps"] or 0) <= rate_mbps * 1e6
        assert 0 <= table["measured"]["active_ns"] <= (duration_s - warmup_s) * 1e9


@pytest.mark.parametrize("seed", range(6))
def test_one_delayed_flow_of_200_has_little_effect(tmp_path, seed):
    generator = random.Random(seed)
    stop_s = generator.choice([1, 10])
    load = [
        {"protocol": "tcp", "transfer_bytes": 100_000},
        {"protocol": "tcp", "transfer_bytes": 20_000, "think_s": 0.5},
        {"rate_pps": 20},
    ][seed % 3]
    pairs = [["gateway-0", "gateway-1"]] * 199 + [["gateway-0", "gateway-2"]]
    table = {"name": "load", "pattern": "pairs", "pairs": pairs, "stop_s": stop_s, **load}
    link = {"rate_mbps": generator.choice([20, 100]), "delay_ms": 20, "queue_bytes": 50_000_000}
    goodputs_bps = []
    for index, delay_ms in enumerate([20, generator.randint(3000, 10_000)]):
        links = [(0, 1, link), (0, 2, link | {"delay_ms": delay_ms})]
        settings = make_terrestrial_network(links, 3) | {"duration_s": 120, "traffic": [table]}
        goodputs_bps.append(run_scenario(tmp_path / str(index), settings)["total"]["goodput_bps"])
    assert goodputs_bps[1] == pytest.approx(goodputs_bps[0], rel=0.05)


@pytest.mark.parametrize("seed", range(6))
def test_faster_bottleneck_gives_a_greater_goodput(tmp_path, seed):
    generator = random.Random(seed)
    load = {"protocol": "tcp", "transfer_bytes": 2_000_000} if seed % 2 else {"rate_pps": 500}
    tables = [
        {"name": name, "pattern": "pairs", "pairs": [["gateway-0", "gateway-1"]], **load}
        | {"start_s": start_s, "stop_s": 6}
        for name, start_s in [("first", 0), ("second", generator.uniform(3, 5.5))]
    ]
    link = {"delay_ms": generator.randint(1, 50), "queue_bytes": 10_000_000}
    for rate_mbps in (2, 2.4):
        network = make_terrestrial_network([(0, 1, link | {"rate_mbps": rate_mbps})], 2)
        settings = network | {"duration_s": 60, "traffic": tables}
        total = run_scenario(tmp_path / str(rate_mbps), settings)["total"]
        assert 0.9 * rate_mbps < total["goodput_bps"] / 1e6 <= rate_mbps


def make_tcp_uploads(uplink_mbps, epoch_s, algorithm):
    uploads = {"name": "uploads", "protocol": "tcp", "pattern": "to_gateway", "flows": 4}
    return {
        "epoch_s": epoch_s,
        "duration_s": 2 * epoch_s,
        "shells": [SHELL],
        "gateways": {"count": SITE_COUNT, "min_elevation_deg": 10},
        "terminals": {"count": 1, "uplink_mbps": uplink_mbps, "min_elevation_deg": 10},
        "traffic": [uploads | {"congestion_control": algorithm}],
    }


TCP_UPLOADS = [(0.5, 15, "cubic"), (0.5, 5, "newreno"), (2, 2, "newreno")]


@pytest.mark.parametrize("uplink_mbps, epoch_s, algorithm", TCP_UPLOADS)
def test_segments_behind_a_gap_belong_to_the_warmup(tmp_path, uplink_mbps, epoch_s, algorithm):
    settings = make_tcp_uploads(uplink_mbps, epoch_s, algorithm) | {"output": {"warmup_s": epoch_s}}
    measured = run_scenario(tmp_path / "run", settings)["total"]["measured"]
    assert 0 < measured["goodput_bytes"] <= 1160 * measured["packets_delivered"]


@pytest.mark.parametrize("uplink_mbps, epoch_s, algorithm", TCP_UPLOADS)
def test_step_counts_the_segments_that_arrive_in_it(tmp_path, uplink_mbps, epoch_s, algorithm):
    scenario = write_scenario(tmp_path / "run", make_tcp_uploads(uplink_mbps, epoch_s, algorithm))
    environment = orbitwarp.Environment(scenario, "routing")
    try:
        observation, _ = environment.reset()
        for _ in range(2):
            observation, _, _, _, info = environment.step(observation["delay_ms"])
            share = info["goodput_bps"] / (uplink_mbps * 1e6 * TCP_PAYLOAD_SHARE)
            assert 0.8 < share <= 1.01
    finally:
        environment.close()


def test_goodput_does_not_depend_on_the_rate_of_absent_lasers(tmp_path):
    ground = {"count": 20, "uplink_mbps": 1000, "downlink_mbps": 1000, "min_elevation_deg": 5}
    burst = {"name": "burst", "pattern": "from_gateway", "flows": 50, "rate_pps": 25, "stop_s": 1}
    shell = {"altitude_km": 35786, "inclination_deg": 0, "planes": 1, "satellites_per_plane": 6}
    settings = {"duration_s": 15, "shells": [shell], "gateways": ground, "terminals": ground}
    goodputs_bps = []
    for rate_mbps in (1000, 10.5):
        lasers = {"topology": "none", "rate_mbps": rate_mbps}
        traffic = [burst | {"arrivals": "periodic"}]
        summary = run_scenario(
            tmp_path / str(rate_mbps), settings | {"lasers": lasers, "traffic": traffic}
        )
        goodputs_bps.append(summary["total"]["goodput_bps"])
    assert goodputs_bps[1] == goodputs_bps[0] > 10.5e6


def measure_burst_goodput_bps(directory, other_links, other_pairs, settings):
    """A burst of 12 Mbit/s takes 300 ms from gateway 0 to 1, while other traffic fills a link."""
    burst_link = (0, 1, {"rate_mbps": 1000, "delay_ms": 300})
    load = {"pattern": "pairs", "arrivals": "periodic", "rate_pps": 1250}
    pairs = [[f"gateway-{a}", f"gateway-{b}"] for a, b in [(0, 1), *other_pairs]]
    traffic = [
        load | {"name": "burst", "pairs": pairs[:1], "stop_s": 1},
        load | {"name": "other", "pairs": pairs[1:]},
    ]
    network = make_terrestrial_network([burst_link, *other_links], 4) | settings
    summary = run_scenario(directory, network | {"duration_s": 5, "traffic": traffic})
    return summary["traffic"][0]["goodput_bps"]


@pytest.mark.parametrize("pairs", [[(2, 3)], [(0, 2)], [(1, 2), (2, 1)], [(0, 2), (2, 1)]])
def test_goodput_does_not_depend_on_a_busy_link_off_its_path(tmp_path, pairs):
    link = {"rate_mbps": 10.5, "delay_ms": 160}
    links = [(a, b, link) for a, b in sorted({tuple(sorted(pair)) for pair in pairs})]
    goodput_bps = measure_burst_goodput_bps(tmp_path / "run", links, pairs, {})
    assert goodput_bps == pytest.approx(12e6, rel=1e-3)


def test_goodput_does_not_depend_on_a_busy_link_of_a_shorter_path(tmp_path):
    link = {"rate_mbps": 10.5, "delay_ms": 100}
    goodput_bps = measure_burst_goodput_bps(
        tmp_path / "run",
        [(0, 2, link), (1, 2, link)],
        [(0, 2), (2, 1)],
        {"routing": {"scheme": "min_hop"}},
    )
    assert goodput_bps == pytest.approx(12e6, rel=1e-3)


def make_triangle(first_mbps, second_mbps, table):
    """Three tables offer 12 Mbit/s to a link each. The last two links bypass the first one."""
    links = [
        (0, 1, {"rate_mbps": 1000, "delay_ms": 300}),
        (0, 2, {"rate_mbps": first_mbps, "delay_ms": 100, "queue_bytes": 10**7}),
        (2, 1, {"rate_mbps": second_mbps, "delay_ms": 100}),
    ]
    load = {"pattern": "pairs", "arrivals": "periodic", "rate_pps": 1250, **table}
    traffic = [
        load | {"name": f"t{a}{b}", "pairs": [[f"gateway-{a}", f"gateway-{b}"]]}
        for a, b, _ in links
    ]
    settings = {"duration_s": 4, "epoch_s": 1, "routing": {"scheme": "min_hop"}}
    return make_terrestrial_network(links, 5) | settings | {"traffic": traffic}


def test_goodput_after_a_warmup_does_not_depend_on_a_busy_link_of_a_shorter_path(tmp_path):
    settings = make_triangle(11.5, 11.5, {}) | {"output": {"warmup_s": 1}}
    table = run_scenario(tmp_path / "run", settings)["traffic"][0]
    assert table["goodput_bps"] == pytest.approx(12e6, rel=1e-3)


def make_triangle_with_downstream_loss():
    settings = make_triangle(11, 0.1, {"stop_s": 1})
    settings["terrestrial_links"] += [
        {"pairs": [["gateway-2", "gateway-3"]], "delay_ms": 200, "loss_probability": 0.95},
        {"pairs": [["gateway-1", "gateway-4"]], "delay_ms": 5000},
    ]
    settings["traffic"][1] |= {"pairs": [["gateway-0", "gateway-3"]], "rate_pps": 2000}
    settings["traffic"][2] |= {"pairs": [["gateway-2", "gateway-4"]], "start_s": 0.5}
    return settings


def test_total_goodput_can_exceed_a_link_that_only_one_table_crosses(tmp_path):
    summary = run_scenario(tmp_path / "run", make_triangle_with_downstream_loss())
    assert summary["total"]["goodput_bps"] > 12e6


@pytest.mark.xfail(
    reason="a link that a table filled with packets that were lost later can lower its goodput",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_goodput_can_exceed_a_link_that_only_some_flows_of_the_table_cross(tmp_path):
    settings = make_triangle_with_downstream_loss()
    direct, lossy, undelivered = settings["traffic"]
    pairs = direct["pairs"] + 2 * lossy["pairs"] + undelivered["pairs"]
    settings["traffic"] = [direct | {"pairs": pairs}]
    goodput_bps = run_scenario(tmp_path / "run", settings)["total"]["goodput_bps"]
    if goodput_bps <= 12e6:
        pytest.fail(f"goodput_bps is {goodput_bps}, expected over 12e6")


@pytest.mark.parametrize(
    "options",
    [
        "--processes=1 --set=output.packet_sample=0 --set=output.hop_sample=0",
        "--processes=3 --partition=random --checkpoint-interval-s=0",
        "--processes=3 --halo-ms=1000",
        "--processes=2 --time-ranges=2",
    ],
)
def test_link_that_sent_exactly_the_bytes_of_a_table_bounds_it_on_any_layout(tmp_path, options):
    links = [(0, 1, {"rate_mbps": 10, "delay_ms": 5, "queue_bytes": 10**7})]
    links += [(a, b, {"rate_mbps": 100, "delay_ms": 300}) for a, b in [(0, 2), (1, 3)]]
    pairs = [["gateway-2", "gateway-1"], ["gateway-0", "gateway-3"]]
    load = {"pattern": "pairs", "pairs": pairs, "arrivals": "periodic"}
    traffic = [
        load | {"name": "other", "rate_pps": 1},
        load | {"name": "burst", "rate_pps": 625, "start_s": 9.1, "stop_s": 10.1},
    ]
    settings = {"duration_s": 20, "epoch_s": 1, "traffic": traffic}
    scenario = write_scenario(tmp_path / "input", make_terrestrial_network(links, 4) | settings)
    run_orbitwarp("run", scenario, "--output", tmp_path / "run", *options.split())
    assert orbitwarp.Run(tmp_path / "run").read_summary()["traffic"][1]["goodput_bps"] == 10e6


def measure_rerouted_goodput_bps(directory, links, settings):
    """12 Mbit/s go from gateway 0 to gateway 2."""
    load = {"name": "load", "pattern": "pairs", "arrivals": "periodic", "rate_pps": 1250}
    traffic = [load | {"pairs": [["gateway-0", "gateway-2"]]}]
    network = make_terrestrial_network(links, 4)
    summary = run_scenario(directory, network | settings | {"traffic": traffic})
    return summary["total"]["goodput_bps"]


def make_link_failure(a, b, **times):
    return {"links": [[FIRST_GATEWAY + a, FIRST_GATEWAY + b]], **times}


def test_faster_path_in_the_warmup_does_not_lift_goodput_above_the_link(tmp_path):
    fast = {"rate_mbps": 100, "delay_ms": 1}
    links = [(0, 1, fast | {"rate_mbps": 10}), (1, 3, fast | {"delay_ms": 300})]
    links += [(a, 2, fast) for a in (0, 1, 3)]
    failures = [make_link_failure(0, 2, start_s=2), make_link_failure(1, 2, stop_s=5)]
    settings = {"duration_s": 6, "epoch_s": 1, "output": {"warmup_s": 4}, "failures": failures}
    assert measure_rerouted_goodput_bps(tmp_path / "run", links, settings) == 10e6


def test_link_that_only_the_warmup_used_does_not_lower_goodput(tmp_path):
    fast = {"rate_mbps": 100, "delay_ms": 150}
    links = [(0, 2, {"rate_mbps": 10.5, "delay_ms": 5}), (0, 1, fast), (1, 2, fast)]
    failures = [make_link_failure(0, 2, start_s=10, detection_s=1)]
    settings = {"duration_s": 17, "output": {"warmup_s": 15}, "failures": failures}
    assert measure_rerouted_goodput_bps(tmp_path / "run", links, settings) == 12e6


def test_access_delay_leaves_no_time_for_a_detour_over_a_slower_link(tmp_path):
    (tmp_path / "gateways.csv").write_text("lat,lon\n30,20\n30,21\n")
    (tmp_path / "terminals.csv").write_text("lat,lon\n31,20\n")
    pair = ["gateway-0", "gateway-1"]
    load = {"pattern": "pairs", "arrivals": "periodic"}
    burst = {"pairs": [["gateway-0", "terminal-0"]], "rate_pps": 1250, "stop_s": 0.1}
    settings = {
        "duration_s": 4,
        "shells": [SHELL],
        "gateways": {"file": str(tmp_path / "gateways.csv")},
        "terminals": {"file": str(tmp_path / "terminals.csv"), "access_delay_ms": 50},
        "terrestrial_links": [{"pairs": [pair], "rate_mbps": 9, "delay_ms": 10}],
        "traffic": [
            load | burst | {"name": "burst"},
            load | {"name": "other", "pairs": [pair, pair[::-1]], "rate_pps": 300, "start_s": 2},
        ],
    }
    goodput_bps = run_scenario(tmp_path / "run", settings)["traffic"][0]["goodput_bps"]
    assert goodput_bps == pytest.approx(12e6, rel=1e-3)


def test_goodput_does_not_depend_on_busy_lasers_that_only_some_flows_cross(tmp_path):
    ground = {"count": 20, "uplink_mbps": 1000, "downlink_mbps": 1000, "min_elevation_deg": 10}
    load = {"pattern": "terminal_pairs", "arrivals": "periodic"}
    burst = load | {"name": "burst", "flows": 50, "rate_pps": 25, "stop_s": 0.08}
    other = load | {"name": "other", "flows": 5, "rate_pps": 2000, "start_s": 1}
    network = {"duration_s": 3, "shells": [SHELL], "terminals": ground}
    goodputs_bps = [
        run_scenario(
            tmp_path / str(len(traffic)),
            network | {"lasers": {"rate_mbps": 5}, "traffic": traffic},
        )["traffic"][0]["goodput_bps"]
        for traffic in ([burst], [burst, other])
    ]
    assert goodputs_bps[1] == goodputs_bps[0] > 5e6


def test_goodput_of_requests_and_replies_can_exceed_one_uplink(tmp_path):
    probe = {"name": "probe", "protocol": "ping", "pattern": "to_gateway", "flows": 1}
    probe["packet_bytes"] = 1200
    settings = {
        "duration_s": 4,
        "epoch_s": 1,
        "shells": [SHELL],
        "gateways": {"count": SITE_COUNT, "min_elevation_deg": 10},
        "terminals": {"count": 1, "uplink_mbps": 1, "queue_bytes": 10**7, "min_elevation_deg": 10},
        "traffic": [
            probe | {"rate_pps": 2000, "stop_s": 0.001, "arrivals": "periodic"},
            {"name": "other", "pattern": "to_gateway", "flows": 1, "rate_pps": 500, "start_s": 0.5},
        ],
    }
    assert run_scenario(tmp_path / "run", settings)["traffic"][0]["goodput_bps"] > 1e6


def test_disk_estimate_covers_the_link_bytes_of_many_tables(tmp_path):
    load = {"pattern": "terminal_pairs", "flows": 100, "rate_pps": 1}
    settings = {
        "duration_s": 30,
        "epoch_s": 1,
        "shells": [SHELL],
        "terminals": {"count": 200},
        "output": {"warmup_s": 1, "packet_sample": 0, "hop_sample": 0, "series_flows": 0},
        "traffic": [load | {"name": f"t{index}"} for index in range(50)],
    }
    scenario = write_scenario(tmp_path / "input", settings)
    run_orbitwarp("run", scenario, "--output", tmp_path / "run", "--processes=1")
    trace_bytes = sum(path.stat().st_size for path in tmp_path.glob("run/objects/*.trace"))
    estimate = json.loads(run_orbitwarp("check", scenario, "--json").stdout)
    assert trace_bytes < estimate["disk_bytes"] < 4 * trace_bytes
