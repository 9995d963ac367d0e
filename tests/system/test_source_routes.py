"""Long routes, ties and bursts agree with the reference simulator.

240 satellites circle the equator. The gateway is below satellite 0, and terminal `i` below `i`.
"""

import io

import pandas as pd
import pytest
from program import run_orbitwarp
from random_scenarios import format_assignments
from reference_comparison import compare_with_reference

SHELL = {"planes": 1, "satellites_per_plane": 240, "altitude_km": 1000, "inclination_deg": 0}
GATEWAY = 240
SITE_HEADER = "name,latitude_deg,longitude_deg\n"


def compare_flows(directory, terminal_indices, table, antenna_count=1, traffic=None, **lasers):
    """Connects the gateway and terminal 0 with the given terminals, and returns `table`."""
    terminals = [f"t{index},0,{1.5 * index}\n" for index in (0, *terminal_indices)]
    (directory / "terminals.csv").write_text(SITE_HEADER + "".join(terminals))
    (directory / "gateways.csv").write_text(SITE_HEADER + "gateway,0,0\n")
    pairs = [[site, f"t{index}"] for site in ("gateway", "t0") for index in terminal_indices]
    pairs += [pair[::-1] for pair in pairs]
    traffic = traffic or {"rate_pps": 10}
    settings = {
        "duration_s": 2,
        "epoch_s": 1,
        "output": {"hop_sample": 1},
        "shells": [SHELL],
        "lasers": lasers,
        "gateways": {"file": "gateways.csv", "antennas": antenna_count, "min_elevation_deg": 0},
        "terminals": {"file": "terminals.csv"},
        "traffic": [{"name": "flow", "pattern": "pairs", "pairs": pairs, **traffic}],
    }
    scenario, output = directory / "ring.toml", directory / "run"
    scenario.write_text("\n".join(format_assignments(settings)))
    run_orbitwarp("run", scenario, "--output", output, "--processes=3")
    compare_with_reference(scenario, output)
    return pd.read_csv(io.StringIO(run_orbitwarp("export", output, table).stdout))


def test_paths_around_the_maximum_route_length(tmp_path):
    packets = compare_flows(tmp_path, range(42, 50), "packets")
    assert set(packets.outcome) == {"delivered"}
    assert set(packets.hop_count) == set(range(44, 52))


def test_router_with_more_ports_than_route_codes(tmp_path):
    hops = compare_flows(tmp_path, range(1, 20), "hops", antenna_count=50, topology="none")
    # Ports are sorted by neighbor, so port `i` of the gateway leads to satellite `i`.
    assert set(hops[hops.from_node == GATEWAY].to_node) == set(range(20))


def test_drops_and_queues_longer_than_the_calendar_ring(tmp_path):
    packets = compare_flows(tmp_path, [2, 3], "packets", rate_mbps=0.2, loss_probability=0.2)
    assert set(packets.outcome) == {"delivered", "link_loss"}
    assert (packets.ended_ns - packets.created_ns).max() > 2**29


@pytest.mark.parametrize("traffic", [{"protocol": "ping", "rate_pps": 10},
                                     {"protocol": "tcp", "transfer_bytes": 20000}])
def test_responses_around_the_length_of_a_route_word(tmp_path, traffic):
    packets = compare_flows(tmp_path, range(11, 18), "packets", traffic=traffic)
    assert set(packets[packets.outcome == "delivered"].hop_count) == set(range(13, 20))


def test_simultaneous_packets_for_one_transmitter(tmp_path):
    """Evenly spaced flows of `pairs` have phase 0, so the 70 flows of a site send together."""
    traffic = {"rate_pps": 2, "arrivals": "periodic", "packet_bytes": 3000}
    traffic["timing_noise"] = False
    packets = compare_flows(tmp_path, [*range(1, 36), *range(205, 240)], "packets", traffic=traffic)
    assert packets.groupby(["source", "created_ns"]).size().max() == 70
    assert set(packets.outcome) == {"delivered", "queue_full"}


def test_simultaneous_arrivals_from_both_sides_of_the_ring(tmp_path):
    """The paths of mirrored terminals have equal lasers, and cross different workers."""
    traffic = {"rate_pps": 4000, "arrivals": "periodic", "packet_bytes": 40, "stop_s": 0.01}
    traffic["timing_noise"] = False
    hops = compare_flows(tmp_path, [100, 140], "hops", traffic=traffic)
    arrivals = hops[(hops.to_node == 0) & hops.from_node.isin([1, 239])]
    assert arrivals.groupby("arrive_ns").from_node.nunique().max() == 2
