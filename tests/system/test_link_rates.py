"""A link sends at its rate, and its counters and drop reasons describe its load."""

import json
import math
import random

import pytest
from equatorial_ring import PAIR, SECOND, TARGET, RingRun
from program import run_orbitwarp
from random_scenarios import format_assignments
from reference_comparison import compare_with_reference

RATE_KEYS = ["terminals.uplink_mbps", "lasers.rate_mbps", "terminals.downlink_mbps"]
MAX_RATE_MBPS = 10**7
MAX_RATE_PPS = 10**9


def run_bottleneck(directory, generator, load):
    """Offers `load` times its rate to a random link. Returns the run, that rate and the size."""
    rate_bps = round(10 ** generator.uniform(9, 13))
    size_bytes = round(40 * (9000 / 40) ** generator.random() ** 2)
    rate_pps = load * rate_bps / 8 / size_bytes
    flow_count = math.ceil(rate_pps / MAX_RATE_PPS)
    traffic = f"""
        pattern = "pairs"
        pairs = {json.dumps(flow_count * [["source", "target"]])}
        arrivals = "periodic"
        packet_bytes = {size_bytes}
        rate_pps = {rate_pps / flow_count}
        stop_s = {max(20_000 / rate_pps, 2e-5):.9f}
    """
    rates_mbps = dict.fromkeys(RATE_KEYS, MAX_RATE_MBPS)
    rates_mbps[generator.choice(RATE_KEYS)] = rate_bps / 10**6
    settings = [f"{key}={rate_mbps}" for key, rate_mbps in rates_mbps.items()]
    settings += generator.choice([[], ["beams.per_satellite=1"]])
    queue_bytes = 10**9 if load > 1 else 200 * size_bytes
    settings += [f"{table}.queue_bytes={queue_bytes}" for table in ("lasers", "terminals")]
    run = RingRun(directory, "output.hop_sample=100", *settings, traffic=traffic)
    return run, rate_bps, size_bytes


@pytest.mark.parametrize("seed", range(8))
def test_busy_link_sends_at_its_rate(tmp_path, seed):
    run, rate_bps, size_bytes = run_bottleneck(tmp_path, random.Random(seed), load=2)
    ended_ns = run.export_table("packets").query("outcome == 'delivered'").ended_ns
    ended_ns = ended_ns.sort_values().values[100:]
    sent_bits = 8 * size_bytes * (len(ended_ns) - 1)
    assert sent_bits * SECOND / (ended_ns[-1] - ended_ns[0]) == pytest.approx(rate_bps, rel=1e-4)
    run_orbitwarp("verify", run.output_directory)


@pytest.mark.parametrize("seed", range(8))
def test_constant_load_below_the_rate_loses_nothing(tmp_path, seed):
    summary = run_bottleneck(tmp_path, random.Random(seed), load=0.9999)[0].read_summary()
    assert summary["packets_delivered"] == summary["packets_created"] > 19_000


def test_link_counts_more_than_32_bits_of_bytes(tmp_path):
    traffic = PAIR + "packet_bytes = 9000\nrate_pps = 1e6\nstop_s = 0.95"
    settings = ["duration_s=1", "output.hop_sample=0", "output.packet_sample=0"]
    run = RingRun(tmp_path, *settings, *(f"{key}=100000" for key in RATE_KEYS), traffic=traffic)
    links = run.export_table("links").query(f"node_b == {TARGET}")
    assert links.bytes_a_to_b.tolist() == [9000 * run.read_summary()["packets_delivered"]]
    assert links.bytes_a_to_b.sum() > 2**32


def run_with_reference(directory, scenario):
    scenario_file = directory / "handovers.toml"
    scenario_file.write_text("\n".join(format_assignments(scenario)))
    run_orbitwarp("run", scenario_file, "--output", directory / "run", "--processes=2")
    compare_with_reference(scenario_file, directory / "run")
    return json.loads((directory / "run/stats/summary.json").read_text())


def run_handovers(directory, seed, load):
    """Sites choose a random satellite in each epoch, and one kind of them has a set-up."""
    generator = random.Random(seed)
    held_sites, slow_sites = (generator.choice(["terminals", "gateways"]) for _ in range(2))
    is_upload = generator.random() < 0.5
    terminal_count = 1 if slow_sites == "terminals" else generator.choice([1, 12])
    site_names = {"terminals": [f"t{index}" for index in range(terminal_count)], "gateways": ["g"]}
    rate_mbps = generator.randint(50, 150)
    traffic = {"name": "load", "pattern": "pairs", "arrivals": "periodic", "packet_bytes": 9000}
    traffic["pairs"] = [[name, "g"][:: 1 if is_upload else -1] for name in site_names["terminals"]]
    traffic["rate_pps"] = load * rate_mbps * 10**6 / (8 * 9000) / terminal_count
    shell = {"planes": 1, "satellites_per_plane": 90, "altitude_km": 1000, "inclination_deg": 0}
    scenario = {"seed": seed, "duration_s": 20, "epoch_s": 4, "shells": [shell]}
    scenario |= {"lasers": {"rate_mbps": 10000}, "handover": {"scheme": "random"}}
    scenario |= {"output": {"hop_sample": 1}, "traffic": [traffic]}
    for table, names in site_names.items():
        lines = ["name,latitude_deg,longitude_deg", *(f"{name},0,0" for name in names)]
        (directory / f"{table}.csv").write_text("\n".join(lines))
        link_mbps = rate_mbps if table == slow_sites else 2000
        scenario[table] = {"file": f"{table}.csv", "queue_bytes": 200_000, "antennas": 1}
        scenario[table] |= {"uplink_mbps": link_mbps, "downlink_mbps": link_mbps}
    scenario["gateways"]["handover"] = "random"
    scenario[held_sites]["setup_ms"] = 100
    return run_with_reference(directory, scenario)


@pytest.mark.parametrize("seed", range(10))
def test_handover_loss_on_a_half_used_link_is_not_queue_full(tmp_path, seed):
    drops = run_handovers(tmp_path, seed, load=0.5)["packets_dropped"]
    assert drops["queue_full"] == 0 < drops["setup_overflow"]
    explanation = json.loads(run_orbitwarp("explain", tmp_path / "run", "--json").stdout)
    assert explanation["drops_by_reason"] == {name: n for name, n in drops.items() if n > 0}
    locations = [row for row in explanation["drop_locations"] if row["reason"] == "setup_overflow"]
    assert locations and all(row["transmitter"] for row in locations)


def run_relayed_handovers(directory, far_table, is_upload, load, backbone_length):
    """Only a gateway between the terminal and a far site has set-ups. The last link is slowest."""
    rates_mbps = [100, 2000] if is_upload else [2000, 100]
    rows = {"terminals": "t,0,0\n", "gateways": "relay,0,0\n"}
    rows[far_table] = rows.get(far_table, "") + "far,80,0\n"
    backbone = ["relay", *(f"middle{index}" for index in range(backbone_length - 1)), "far"]
    rows["gateways"] += "".join(f"{name},70,0\n" for name in backbone[1:-1])
    shell = {"planes": 1, "satellites_per_plane": 90, "altitude_km": 1000, "inclination_deg": 0}
    scenario = {"duration_s": 20, "epoch_s": 4, "shells": [shell], "lasers": {"rate_mbps": 10000}}
    for table, text in rows.items():
        (directory / f"{table}.csv").write_text("name,latitude_deg,longitude_deg\n" + text)
        scenario[table] = {"file": f"{table}.csv"}
    scenario["gateways"] |= {"antennas": 1, "handover": "random", "setup_ms": 100}
    scenario["gateways"] |= {"uplink_mbps": 2000, "downlink_mbps": 2000, "queue_bytes": 10**7}
    link = {"queue_bytes": 200_000}
    scenario["terminals"] |= {"uplink_mbps": 2000, "downlink_mbps": rates_mbps[1], **link}
    link |= {"pairs": [backbone[-2:]], "rate_mbps": rates_mbps[0], "delay_ms": 1}
    fast_link = {"rate_mbps": 2000, "queue_bytes": 10**7, "delay_ms": 1}
    links = [fast_link | {"pairs": [list(pair)]} for pair in zip(backbone, backbone[1:-1])]
    traffic = {"name": "load", "pattern": "pairs", "arrivals": "periodic", "packet_bytes": 9000}
    traffic["pairs"] = [["t", "far"] if is_upload else ["far", "t"]]
    traffic["rate_pps"] = load * 100 * 10**6 / (8 * 9000)
    scenario |= {"terrestrial_links": [*links, link], "traffic": [traffic]}
    scenario["output"] = {"hop_sample": 1}
    return run_with_reference(directory, scenario)


@pytest.mark.parametrize("far_table", ["gateways", "servers"])
@pytest.mark.parametrize("is_upload", [False, True])
@pytest.mark.parametrize("backbone_length", [1, 3])
def test_loss_behind_a_relaying_gateway_has_its_cause(
    tmp_path_factory, far_table, is_upload, backbone_length
):
    def run_load(load):
        directory = tmp_path_factory.mktemp("load")
        return run_relayed_handovers(directory, far_table, is_upload, load, backbone_length)

    drops = run_load(0.5)["packets_dropped"]
    assert drops["queue_full"] == 0 < drops["setup_overflow"]
    summary = run_load(2)
    excess_count = summary["packets_created"] / 2
    assert summary["packets_dropped"]["queue_full"] == pytest.approx(excess_count, rel=0.06)


@pytest.mark.parametrize("seed", range(4))
def test_congestion_stays_queue_full_despite_handovers(tmp_path, seed):
    summary = run_handovers(tmp_path, seed, load=2)
    excess_count = summary["packets_created"] / 2
    assert summary["packets_dropped"]["queue_full"] == pytest.approx(excess_count, rel=0.06)


@pytest.mark.parametrize("laser_mbps", [0.01, 1_000_000])
def test_links_count_control_packets(tmp_path, laser_mbps):
    settings = ["routing.scheme=link_state", f"lasers.rate_mbps={laser_mbps}"]
    run = RingRun(tmp_path, *settings, traffic=PAIR + "rate_pps = 1e-9")
    summary = run.read_summary()
    link_bytes = run.export_table("transmitters").bytes.sum()
    if laser_mbps < 1:
        assert summary["peak_link_utilization"] > 0.9
        assert 0 < link_bytes < summary["control_bytes"]
    else:
        assert link_bytes == summary["control_bytes"] > 0
    run_orbitwarp("verify", run.output_directory)
