#!/usr/bin/python3
"""Compares routing schemes with the greatest deliverable traffic, which HiGHS computes.

The gateways and the distribution of the users are those of github.com/SpaceNetLab/SKYFALL.
The gateways form groups by longitude, each with one server, and a user sends to the server of
the nearest gateway. With one server, any gateway will do, as in SKYFALL.
"""

import argparse
import io
import json
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import]
from numpy.typing import NDArray
from scipy import sparse  # type: ignore[import]
from scipy.optimize import linprog  # type: ignore[import]
from validation_runs import ORBITWARP, run_command

SATELLITE_COUNT = 72 * 22
GROUND_LINK_MBPS = 4096
UNLIMITED_MBPS = 1e7
# All rates are divided by this, which shortens the runs.
RATE_DIVISOR = 400
PACKET_BYTES = 1200
FLOW_COUNT = 200_000
# Earlier epochs have no measured demand.
MEASURED_EPOCHS = range(2, 4)
TOLERANCE = 0.03
SCENARIO = """
duration_s = 60
epoch_s = 15
shells = [
  {{ altitude_km = 550, inclination_deg = 53, planes = 72, satellites_per_plane = 22, phasing = 1 }}
]
lasers = {{ rate_mbps = {laser}, queue_bytes = 60000 }}
servers.file = "servers.csv"
terrestrial_links = [{{ pairs = {pairs}, rate_mbps = {unlimited}, delay_ms = 1 }}]
terminals = {{ file = "terminals.csv", uplink_mbps = {unlimited} }}
traffic = [{{ name = "users", pattern = "file", file = "flows.csv" }}]
output = {{ warmup_s = 30, packet_sample = 0, hop_sample = 0 }}

[gateways]
file = "gateways.csv"
uplink_mbps = {ground}
downlink_mbps = {ground}
queue_bytes = 60000
"""


def compute_unit_vectors(sites: Any) -> NDArray[Any]:
    latitudes, longitudes = np.radians(sites.latitude_deg), np.radians(sites.longitude_deg)
    return np.column_stack(
        [
            np.cos(latitudes) * np.cos(longitudes),
            np.cos(latitudes) * np.sin(longitudes),
            np.sin(latitudes),
        ]
    )


def write_scenario(directory: Path, arguments: argparse.Namespace) -> Any:
    """Returns the flows, with the indices of their terminals and servers."""
    stations = json.loads((arguments.checkout / "skyfall/GS.json").read_text()).values()
    columns = ["latitude_deg", "longitude_deg"]
    gateways = pd.DataFrame([(site["lat"], site["lng"]) for site in stations], columns=columns)
    gateways = gateways.sort_values("longitude_deg")
    # One value per square degree, from the north and the west.
    counts = np.loadtxt(arguments.checkout / "skyfall/starlink_count.txt")[90 - 53:90 + 53]
    rows, cells = np.nonzero(counts)
    terminals = pd.DataFrame({"latitude_deg": 52.5 - rows, "longitude_deg": cells - 179.5})
    groups = np.arange(len(gateways)) * arguments.servers // len(gateways)
    nearest = (compute_unit_vectors(terminals) @ compute_unit_vectors(gateways).T).argmax(axis=1)
    shares = counts[rows, cells] / counts.sum()
    sources = np.random.default_rng(arguments.seed).choice(len(terminals), FLOW_COUNT, p=shares)
    flows = pd.DataFrame({"terminal": sources, "server": groups[nearest[sources]]})
    rate_pps = arguments.demand_gbps * 1e9 / RATE_DIVISOR / FLOW_COUNT / (8 * PACKET_BYTES)
    tables = {
        "gateways": gateways,
        "terminals": terminals,
        "servers": gateways.groupby(groups).first(),
        "flows": pd.DataFrame(
            {
                "source": "terminal-" + flows.terminal.astype(str),
                "destination": "server-" + flows.server.astype(str),
                "rate_pps": rate_pps,
            }
        ),
    }
    for name, table in tables.items():
        table.to_csv(directory / f"{name}.csv", index=False)
    pairs = [[f"gateway-{index}", f"server-{group}"] for index, group in enumerate(groups)]
    (directory / "skyfall.toml").write_text(
        SCENARIO.format(
            laser=arguments.laser_mbps / RATE_DIVISOR,
            ground=GROUND_LINK_MBPS / RATE_DIVISOR,
            unlimited=UNLIMITED_MBPS / RATE_DIVISOR,
            pairs=json.dumps(pairs),
        )
    )
    return flows


def solve_max_delivery(links: Any, flows: Any, first_server: int, arguments: Any) -> float:
    """Returns the greatest deliverable share. The linear program has one commodity per server."""
    router_count = first_server + arguments.servers
    satellites = links[links.node_b >= router_count].set_index("node_b").node_a
    ingresses = (flows.terminal + router_count).map(satellites)
    demands_mbps = np.zeros((arguments.servers, first_server))
    is_served = ingresses.notna()
    indices = flows.server[is_served], ingresses[is_served].astype(int)
    np.add.at(demands_mbps, indices, arguments.demand_gbps * 1000 / FLOW_COUNT)

    shared = links[links.node_b < first_server]
    tails, heads = np.r_[shared.node_a, shared.node_b], np.r_[shared.node_b, shared.node_a]
    is_laser = np.maximum(tails, heads) < SATELLITE_COUNT
    arcs = np.arange(len(tails))
    incidence = sparse.coo_matrix(
        (np.repeat([-1, 1], len(arcs)), (np.r_[tails, heads], np.r_[arcs, arcs]))
    )
    # The variables of a commodity: its flow by arc, and what enters and leaves it by node.
    identity = sparse.identity(first_server)
    conservation = sparse.hstack([incidence, identity, -identity])
    arc_loads = sparse.eye(len(arcs), conservation.shape[1])
    upper_bounds = []
    for server, demand_mbps in enumerate(demands_mbps):
        exit_mbps = np.zeros(first_server)
        gateways = links.node_a[links.node_b == first_server + server]
        exit_mbps[gateways] = UNLIMITED_MBPS
        upper_bounds += [np.full(len(arcs), np.inf), demand_mbps, exit_mbps]
    bounds = np.concatenate(upper_bounds)
    costs = np.repeat([0, -1, 0], [len(arcs), first_server, first_server])
    result = linprog(
        np.tile(costs, arguments.servers),
        A_ub=sparse.hstack([arc_loads] * arguments.servers),
        b_ub=np.where(is_laser, arguments.laser_mbps, GROUND_LINK_MBPS),
        A_eq=sparse.block_diag([conservation] * arguments.servers),
        b_eq=np.zeros(arguments.servers * first_server),
        bounds=np.column_stack([np.zeros_like(bounds), bounds]),
        method="highs-ipm",
    )
    if not result.success:
        raise RuntimeError(f"HiGHS failed: {result.message}")
    return float(-result.fun / (arguments.demand_gbps * 1000))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="a checkout of SpaceNetLab/SKYFALL")
    parser.add_argument("--demand-gbps", type=float, default=2000)
    parser.add_argument("--laser-mbps", type=float, default=20480)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--baselines", nargs="*", default=["shortest_delay", "load_aware"])
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    shares = {}
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        flows = write_scenario(directory, arguments)
        print("| routing | delivered | mean delay, ms |\n|---|---|---|")
        for scheme in [*arguments.baselines, "min_max_utilization"]:
            output = directory / scheme
            settings = [f"--set=routing.scheme={scheme}", f"--set=seed={arguments.seed}"]
            run_command(ORBITWARP, "run", directory / "skyfall.toml", "--output", output, *settings)
            total = json.loads((output / "stats/summary.json").read_text())["total"]
            shares[scheme] = 1 - total["loss"]
            delay_ms = total["delay_ns"]["mean"] / 1e6
            print(f"| `{scheme}` | {shares[scheme]:.2%} | {delay_ms:.1f} |", flush=True)
        links = pd.read_csv(io.StringIO(run_command(ORBITWARP, "export", output, "links")))
        first_server = SATELLITE_COUNT + len(pd.read_csv(directory / "gateways.csv"))
    optimum = np.mean(
        [
            solve_max_delivery(links[links.epoch == epoch], flows, first_server, arguments)
            for epoch in MEASURED_EPOCHS
        ]
    )
    print(f"| linear program | {optimum:.2%} | |")
    return int(shares["min_max_utilization"] < (1 - TOLERANCE) * optimum)


if __name__ == "__main__":
    sys.exit(main())
