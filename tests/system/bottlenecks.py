"""Random scenarios whose packets all cross one link, and their arrivals."""

import struct
import subprocess

import pandas
from program import PROGRAM
from random_scenarios import format_assignments

import orbitwarp

SHELL = {"altitude_km": 2000, "inclination_deg": 55, "planes": 10, "satellites_per_plane": 12}
SITE_COUNT = 6


def write_scenario(directory, settings):
    directory.mkdir()
    scenario = directory / "scenario.toml"
    scenario.write_text("\n".join(format_assignments(settings)))
    return scenario


def run_scenario(directory, settings, processes=1):
    scenario = write_scenario(directory, settings)
    return orbitwarp.run(scenario, directory / "run", processes=processes, quiet=True)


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


def read_sequence_numbers(run, flow):
    """Those of the packets from the source of a TCP flow, in the order of their creation."""
    command = [PROGRAM, "export", run.directory, "pcap", f"--flow={flow}"]
    capture, offset, headers = subprocess.check_output(command), 24, []
    while offset < len(capture):
        headers.append(struct.unpack_from(">12xI8xI", capture, offset + 16))
        offset += 16 + struct.unpack_from("<8xI", capture, offset)[0]
    return [sequence for source, sequence in headers if source == headers[0][0]]


def read_first_arrivals(run):
    """The deliveries of new payload, with the columns `traffic` and `payload_bytes`."""
    protocols = {table["name"]: table["protocol"] for table in run.read_summary()["traffic"]}
    packets = run.read_table("packets")
    packets["traffic"] = packets.flow.map(run.read_statistics("flows").traffic.astype(str))
    is_tcp = packets.traffic.map(protocols) == "tcp"
    parts = [packets[~is_tcp].assign(payload_bytes=packets.size_bytes)]
    for flow, segments in packets[is_tcp & (packets.packet % 2 == 0)].groupby("flow"):
        segments = segments.sort_values("packet").assign(
            sequence=read_sequence_numbers(run, flow), payload_bytes=segments.size_bytes - 40
        )
        segments = segments.query("outcome == 'delivered' & payload_bytes > 0")
        parts.append(segments.sort_values("ended_ns").drop_duplicates("sequence"))
    return pandas.concat(parts).query("outcome == 'delivered'")
