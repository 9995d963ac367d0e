"""Servers, terrestrial links, the access delay, laser rates by shell, and connectivity."""

import json
import tomllib

import numpy as np
import pytest
from equatorial_ring import MILLISECOND, PAIR, SCENARIO, TERMINALS, RingRun
from program import run_orbitwarp
from random_scenarios import count_satellites
from reference_comparison import compare_random_scenario

# The gateways are below satellites 1 and 3. The server has a node id before the terminals.
NEAR_GATEWAY, FAR_GATEWAY, SERVER, SOURCE, TARGET = range(24, 29)
SITE_FILES = {
    "gateways.csv": "name,latitude_deg,longitude_deg\nnear,0,15\nfar,0,45\n",
    "servers.csv": "name,latitude_deg,longitude_deg\nserver,0,50\n",
    "two-servers.csv": "name,latitude_deg,longitude_deg\neast,0,50\nwest,0,-10\n",
    "terminals.csv": TERMINALS,
    "neighbors.csv": TERMINALS.replace("source,0,0", "source,0,29"),
}
SITE_SETTINGS = ["gateways.file=gateways.csv", "gateways.antennas=1", "servers.file=servers.csv"]
PING = 'protocol = "ping"\ntiming_noise = false\nrate_pps = 10\n'
SERVER_PING = PING + PAIR.replace("target", "server")


@pytest.fixture(autouse=True)
def write_site_files(tmp_path):
    for name, text in SITE_FILES.items():
        (tmp_path / name).write_text(text)


def format_link(gateway, delay_ms, more_keys=""):
    pairs = f'pairs = [["{gateway}", "server"]]'
    return f"[[terrestrial_links]]\n{pairs}\ndelay_ms = {delay_ms}\n{more_keys}\n"


def list_request_paths(packets):
    return set(packets[(packets.packet % 2 == 0) & (packets.outcome == "delivered")].path)


def check_ring(directory, *arguments, expected_status=0):
    """`arguments` are options, or `--set` values."""
    scenario = directory / "ring.toml"
    scenario.write_text(SCENARIO + PING + PAIR)
    options = [text if text.startswith("--") else f"--set={text}" for text in arguments]
    return run_orbitwarp("check", scenario, *options, expected_status=expected_status)


# Two laser hops take 12.8 ms.
@pytest.mark.parametrize(
    "near_delay_ms, expected_path",
    [(13, (0, 1, NEAR_GATEWAY, SERVER)), (15, (0, 1, 2, 3, FAR_GATEWAY, SERVER))],
)
def test_route_takes_the_gateway_of_least_total_delay(tmp_path, near_delay_ms, expected_path):
    tables = format_link("near", near_delay_ms) + format_link("far", 1)
    run = RingRun(tmp_path, *SITE_SETTINGS, traffic=SERVER_PING, tables=tables)
    assert list_request_paths(run.export_packets()) == {expected_path}
    assert len(run.export_table("rtt")) == 40
    kinds = run.export_table("nodes").kind[NEAR_GATEWAY:].tolist()
    assert kinds == ["gateway", "gateway", "server", "terminal", "terminal"]


def test_default_links_have_the_fiber_delay_and_survive_a_gateway_outage(tmp_path):
    outage = f"[[outages]]\nnodes = [{FAR_GATEWAY}]\nstart_s = 2"
    run = RingRun(tmp_path, *SITE_SETTINGS, traffic=SERVER_PING, tables=outage)
    hops = run.export_table("hops").query(f"to_node == {SERVER}")
    assert hops.from_node.tolist() == 20 * [FAR_GATEWAY] + 20 * [NEAR_GATEWAY]
    distances_km = 6371.0088 * np.radians(np.repeat([5, 35], 20))
    assert (hops.arrive_ns - hops.send_ns).tolist() == np.round(1.5 * 5000 * distances_km).tolist()
    run_orbitwarp("verify", run.output_directory)


@pytest.mark.parametrize(
    "relay, expected_path",
    [
        ("false", (0, 1, 2, 3, TARGET)),
        ("true", (0, 1, NEAR_GATEWAY, SERVER, FAR_GATEWAY, 3, TARGET)),
    ],
)
def test_server_forwards_packets_only_as_a_relay(tmp_path, relay, expected_path):
    tables = format_link("near", 1) + format_link("far", 1)
    settings = [*SITE_SETTINGS, f"servers.relay={relay}", "duration_s=1"]
    run = RingRun(tmp_path, *settings, traffic=PING + PAIR, tables=tables)
    assert list_request_paths(run.export_packets()) == {expected_path}


def test_terrestrial_rate_limits_a_flow(tmp_path):
    traffic = PAIR.replace("target", "server") + "rate_pps = 500\n"
    tables = format_link("near", 2, "rate_mbps = 0.96\nqueue_bytes = 6000")
    run = RingRun(tmp_path, *SITE_SETTINGS, traffic=traffic, tables=tables)
    assert run.read_summary()["packets_delivered"] == pytest.approx(400, abs=3)
    congested = run.export_table("transmitters").query("drops > 0")
    assert congested[["from_node", "to_node", "rate_bps"]].values.tolist() == 4 * [
        [NEAR_GATEWAY, SERVER, 960_000]
    ]


def test_terminal_is_paired_with_its_nearest_server(tmp_path):
    traffic = PING + 'pattern = "from_server"\nflows = 20\n'
    run = RingRun(tmp_path, *SITE_SETTINGS, "servers.file=two-servers.csv", traffic=traffic)
    names = run.export_table("nodes").name
    requests = run.export_table("packets").query("packet == 0 and outcome == 'delivered'")
    pairs = set(zip(names[requests.source], names[requests.destination]))
    assert pairs == {("west", "source"), ("east", "target")}


# An epoch of 200 s is too long for a fitted delay curve.
@pytest.mark.parametrize("epoch_s", [1, 200])
def test_access_delay_applies_to_each_terminal_hop(tmp_path, epoch_s):
    rtts_ns = []
    for delay_ms in (0, 6):
        directory = tmp_path / str(delay_ms)
        directory.mkdir()
        settings = [f"terminals.access_delay_ms={delay_ms}", f"epoch_s={epoch_s}"]
        run = RingRun(directory, *settings, traffic=PING + PAIR)
        rtts_ns.append(run.export_table("rtt").rtt_ns.to_numpy())
        run_orbitwarp("verify", run.output_directory)
    assert rtts_ns[1] - rtts_ns[0] == pytest.approx(40 * [4 * 6 * MILLISECOND], abs=1000)


def test_laser_rate_of_a_shell_replaces_the_default(tmp_path):
    shell = "planes=1, satellites_per_plane=24, inclination_deg=0"
    shells = f"[{{{shell}, altitude_km=1000, laser_rate_mbps=8}}, {{{shell}, altitude_km=200}}]"
    run = RingRun(tmp_path, f"shells={shells}", "terminals.min_elevation_deg=30", "epoch_s=100")
    hops = run.export_table("hops").query("from_node == 1")
    assert set(hops.send_ns - hops.enqueue_ns) == {1_200_000}
    assert run.export_table("transmitters").query("from_node == 1").rate_bps.tolist() == [8_000_000]


@pytest.mark.parametrize(
    "settings, expected",
    [
        (["gateways.relay=false"], "gateways.relay: must be true"),
        (['terrestrial_links=[{pairs=[["near", "source"]]}]'], '"source" is a terminal'),
        (['terrestrial_links=[{pairs=[["near", "sever"]]}]'], 'did you mean "server"'),
        (['terrestrial_links=[{pairs=[["near", "near"]]}]'], "both ends"),
        (
            ["servers.file=two-servers.csv", 'terrestrial_links=[{pairs=[["east", "west"]]}]'],
            "requires servers.relay = true",
        ),
        (["terrestrial_links=[{delay_ms=-1}]"], "delay_ms"),
        (["terrestrial_links=[" + 300 * "{}," + "]"], "305 link classes"),
        (["gateways.access_delay_ms=5"], "access_delay_ms"),
    ],
)
def test_invalid_ground_segment_is_refused(tmp_path, settings, expected):
    assert expected in check_ring(tmp_path, *SITE_SETTINGS, *settings, expected_status=2).stderr


def test_server_traffic_requires_a_server(tmp_path):
    settings = ["traffic.0.pattern=to_server", "traffic.0.flows=1"]
    assert "needs servers" in check_ring(tmp_path, *settings, expected_status=2).stderr


@pytest.mark.parametrize("seed", range(3000, 3008))
def test_engine_agrees_with_reference_simulator(tmp_path, seed):
    tables = compare_random_scenario(tmp_path, seed, varies_ground_links=True, has_servers=True)
    first_site = count_satellites(tomllib.loads((tmp_path / "random.toml").read_text())["shells"])
    assert any(min(map(int, row.split(",")[3:5])) >= first_site for row in tables["hops"])


BENT_PIPE = ["lasers.topology=none", "gateways.file=gateways.csv", "gateways.min_elevation_deg=15"]


@pytest.mark.parametrize(
    "settings, expected",
    [
        ([], [24, 1, 1, 0, 0]),
        (["outages=[{nodes=[1, 10]}]"], [20, 4, 4, 0, 1]),
        # The source reaches only the target's secondary satellite, 2.
        (
            ["lasers.topology=none", "terminals.file=neighbors.csv", "terminals.antennas=2"],
            [0, 24, 24, 0, 1],
        ),
        (["terminals.min_elevation_deg=80"], [24, 1, 1, 1, 1]),
        # Each gateway sees three satellites, and both see satellite 2.
        (BENT_PIPE, [0, 24, 20, 0, 0]),
        ([*BENT_PIPE, "gateways.relay=false"], [0, 24, 24, 0, 1]),
        (
            [*BENT_PIPE, "gateways.relay=false", 'traffic.0.pairs=[["near", "far"]]'],
            [0, 24, 24, 0, 0],
        ),
        ([*SITE_SETTINGS, "terrestrial_links=[{max_distance_km=500}]"], [24, 1, 1, 1, 0]),
    ],
)
def test_check_counts_components_sites_and_flows(tmp_path, settings, expected):
    report = json.loads(check_ring(tmp_path, "--json", *settings).stdout)
    keys = "laser_links laser_components connected_components uncovered_sites flows_without_route"
    assert [report[key] for key in keys.split()] == expected


def test_check_names_uncovered_sites_and_their_flows(tmp_path):
    text = check_ring(tmp_path, "terminals.min_elevation_deg=80").stdout
    assert "is valid, but 1 of 1 flows have no route" in text
    assert "1: target\n" in text and "flow 0 (source to target)" in text
