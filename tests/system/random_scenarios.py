"""Small seeded scenarios that combine the model's options with its edge cases."""

import json
import random

from random_access_links import add_access_link
from random_queues import add_queue_disciplines

ROUTING_SCHEMES = ["shortest_delay", "min_hop", "multipath", "queue_aware", "load_aware"]
HANDOVER_SCHEMES = "highest_elevation nearest longest_visibility hysteresis least_loaded".split()
# Epochs are short, so most handovers come from `random`.
HANDOVER_SCHEMES += 4 * ["random"]
# The long ring has paths of more than 255 hops.
SHELL_SIZES = [(1, 1), (1, 2), (2, 2), (3, 5), (1, 1500)] + 3 * [(6, 8), (9, 11)]
ELEMENTS_HEADER = (
    "semi_major_axis_km,eccentricity,inclination_deg,raan_deg,argument_of_perigee_deg,"
    "mean_anomaly_deg"
)


def format_toml(value):
    """Omits the keys whose value is None."""
    if isinstance(value, dict):
        return "{" + ", ".join(format_assignments(value)) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def format_assignments(table):
    return [f"{key} = {format_toml(value)}" for key, value in table.items() if value is not None]


def count_satellites(shells):
    return sum(shell["planes"] * shell["satellites_per_plane"] for shell in shells)


class ScenarioGenerator(random.Random):
    def __init__(self, seed):
        super().__init__(seed)
        self.files = {}
        self.epoch_ms = self.choice([10, 10, 50, 400, 5000, 60000])
        epoch_count = self.randint(15, 30) if self.epoch_ms == 10 else self.randint(4, 12)
        self.duration_ms = self.epoch_ms * (epoch_count + self.choice([0, 0.3]))
        self.terminal_count = self.randint(2, 10)
        self.warmup_ms = self.epoch_ms * (seed % 3)

    def draw_optional(self, value, probability=0.3):
        return value if self.random() < probability else None

    def draw_time_s(self):
        """Often a boundary or a whole millisecond, so that events coincide."""
        unit_ms = self.choice([self.epoch_ms, 1, 0.001])
        return round(self.uniform(0, self.duration_ms) // unit_ms * unit_ms / 1000, 9)

    def draw_epoch_part_ms(self, *shares):
        return self.draw_optional(self.epoch_ms * self.choice(shares), 0.4)

    def draw_rate_mbps(self):
        """The slowest sends three packets of 1,000 bytes in an epoch."""
        return self.choice([24 / self.epoch_ms, 800 / self.epoch_ms, 8, 80, 100, 1000, 100000])

    def draw_link_settings(self):
        return {
            "queue_bytes": self.choice([0, 3000, 20000, 150000, None]),
            "loss_probability": self.draw_optional(0.02),
        }

    def draw_shell(self, index):
        planes, slots = self.choice(SHELL_SIZES)
        shell = {
            "planes": planes,
            "satellites_per_plane": slots,
            "phasing": self.randrange(planes),
            "pattern": self.draw_optional("star"),
        }
        if self.random() < 0.2:
            # A formation above the sites. The smaller spacing gives links of 1 microsecond.
            spacing_deg = self.choice([0.0001, 0.05])
            rows = [f"9000,0.01,10,0,0,{spacing_deg * slot:f}" for slot in range(planes * slots)]
            self.files[f"shell{index}.csv"] = [ELEMENTS_HEADER, *rows]
            return {**shell, "elements_file": f"shell{index}.csv"}
        return {
            **shell,
            "altitude_km": self.choice([1500, 2500, 6000]),
            "inclination_deg": self.choice([0, 40, 87]),
        }

    def draw_site_settings(self):
        return {
            **self.draw_link_settings(),
            "min_elevation_deg": self.choice([0, 0, 5, 25]),
            "uplink_mbps": self.draw_rate_mbps(),
            "downlink_mbps": self.draw_rate_mbps(),
            "setup_ms": self.draw_epoch_part_ms(0.1, 0.5, 0.9),
            "during_setup": self.draw_optional("drop"),
        }

    def draw_site_file(self, kind, count):
        spread_deg = self.choice([10, 40, 40, 180])
        is_moving = kind == "terminal"
        rows = ["name,latitude_deg,longitude_deg" + is_moving * ",heading_deg,speed_kmh"]
        for index in range(count):
            latitude, longitude = (self.uniform(-1, 1) * spread_deg / part for part in (4, 1))
            motion = f",{self.randrange(360)},{self.choice([0, 900])}"
            rows.append(f"{kind}-{index},{latitude:f},{longitude:f}{is_moving * motion}")
        self.files[f"{kind}s.csv"] = rows
        return f"{kind}s.csv"

    def draw_traffic(self, index):
        pattern = self.choice("to_gateway from_gateway terminal_pairs gateway_pairs pairs".split())
        table = {
            "name": f"traffic{index}",
            "protocol": self.choice(["udp", "ping", "tcp"]),
            "pattern": pattern,
            "packet_bytes": self.choice([64, 1000, 1000, 9000]),
            **(self.draw_optional(self.draw_interval()) or {}),
        }
        if pattern == "pairs":
            sites = ["terminal-0", "terminal-1", "gateway-0"]
            table["pairs"] = [self.sample(sites, 2) for _ in range(4)]
        else:
            table["flows"] = self.randint(2, 10)
        if table["protocol"] == "tcp":
            return {**table, **self.draw_tcp_settings()}
        table["arrivals"] = self.choice(["periodic", "periodic", "poisson", "on_off"])
        if table["arrivals"] == "on_off":
            table["on_s"] = table["off_s"] = self.epoch_ms / 1000
        table["rate_pps"] = self.choice([2, 10, 40]) * 1000 / self.epoch_ms
        return {**table, "rate_skew": self.draw_optional(1.2)}

    def draw_tcp_settings(self):
        return {
            "congestion_control": self.choice(["newreno", "cubic", "bbr"]),
            "packet_bytes": self.choice([500, 1000]),
            "transfer_bytes": self.choice([1, 20000, 100000]),
            "think_s": self.draw_optional(self.duration_ms / 3000, 0.6),
            "delayed_ack": self.draw_optional(False),
            "sack": self.draw_optional(False),
            "min_rto_ms": self.draw_optional(10),
            "receive_window_bytes": self.draw_optional(4000),
        }

    def draw_interval(self):
        start_s, stop_s = sorted([self.draw_time_s(), self.draw_time_s()])
        return {"start_s": start_s, "stop_s": stop_s}

    def draw_downtime(self, node_count):
        if self.random() < 0.5:
            return {**self.draw_interval(), "satellite_fraction": self.choice([0.1, 0.5])}
        return {**self.draw_interval(), "nodes": self.sample(range(node_count), node_count // 3)}

    def draw_scenario(self):
        shells = [self.draw_shell(index) for index in range(self.randint(1, 2))]
        gateway_count = self.randint(2, 4)
        node_count = count_satellites(shells) + gateway_count + self.terminal_count
        return {
            "seed": self.randrange(2**32),
            "duration_s": self.duration_ms / 1000,
            "epoch_s": self.epoch_ms / 1000,
            "output": {"hop_sample": 1, "warmup_s": self.warmup_ms / 1000},
            "shells": shells,
            "lasers": {
                **self.draw_link_settings(),
                "topology": self.choice(3 * ["grid", "nearest", "random"] + ["none"]),
                "rate_mbps": self.draw_rate_mbps(),
                "max_range_km": self.choice([6000, 30000, 30000]),
                "max_latitude_deg": self.draw_optional(50),
                "acquisition_s": self.draw_optional(self.epoch_ms / 1000, 0.15),
            },
            "gateways": {
                **self.draw_site_settings(),
                "file": self.draw_site_file("gateway", gateway_count),
                "antennas": self.choice([1, 3, 300]),
                "relay": self.draw_optional(False),
                "handover": self.choice(HANDOVER_SCHEMES),
            },
            "terminals": {
                **self.draw_site_settings(),
                "file": self.draw_site_file("terminal", self.terminal_count),
            },
            "routing": {
                "scheme": self.choice(ROUTING_SCHEMES),
                "multipath": {"stretch": 2, "per_packet": self.draw_optional(True)},
                "update_delay_ms": self.draw_epoch_part_ms(0.1, 0.5),
                "update_jitter_ms": self.draw_epoch_part_ms(0.1, 0.5),
            },
            "handover": {
                "scheme": self.choice(HANDOVER_SCHEMES),
                "location_update_ms": self.draw_epoch_part_ms(0.2, 1),
                "forward": self.draw_optional(True, 0.5),
                "max_terminals_per_satellite": self.draw_optional(2, 0.2),
            },
            "traffic": [self.draw_traffic(index) for index in range(self.randint(2, 5))],
            "outages": [self.draw_downtime(node_count) for _ in range(self.choice([0, 0, 1]))],
            "failures": [
                {**self.draw_downtime(node_count), "detection_s": self.draw_time_s() / 4}
                for _ in range(self.choice([0, 0, 1, 3]))
            ],
        }


class DenseScenarioGenerator(ScenarioGenerator):
    """Thousands of flows, and few of the rules that take a packet off its source route."""

    def draw_traffic(self, index):
        table = super().draw_traffic(index)
        if index == 0 and table["protocol"] != "tcp" and "flows" in table:
            table |= {"flows": self.randint(1000, 3000), "rate_pps": 3000 / self.duration_ms}
        return table

    def draw_scenario(self):
        scenario = super().draw_scenario()
        if self.random() < 0.7:
            scenario["failures"] = []
            scenario["routing"] = {"multipath": {"stretch": 2}}
            scenario["handover"]["location_update_ms"] = None
        scenario["routing"]["scheme"] = self.choice(["shortest_delay", "multipath", "load_aware"])
        return scenario


def add_ground_link_options(scenario, generator):
    """Gives terminals a second antenna, and ground links rates that depend on the elevation."""
    if generator.random() < 0.5:
        scenario["terminals"]["antennas"] = 2
        scenario["handover"]["make_before_break"] = generator.random() < 0.7
    for table in ("gateways", "terminals"):
        step_count = generator.choice([0, 0, 1, 16])
        scenario[table]["rate_by_elevation"] = [
            {"elevation_deg": elevation_deg, "fraction": generator.choice([0.1, 0.37, 0.9, 1])}
            for elevation_deg in sorted(generator.sample(range(90), step_count))
        ]


def add_timing_options(scenario, generator):
    """Varies TCP's send jitter, and the start of the handover schemes."""
    for table in scenario["traffic"]:
        if table["protocol"] == "tcp":
            table["send_jitter_ms"] = generator.choice([None, None, 0, 0.000003, 20])
    scenario["handover"]["steady_start"] = generator.choice([None, None, False])


def add_periodic_and_boundary_options(scenario, generator):
    """Evenly spaced packets and equal delays make events coincide, so both are frequent."""
    for table in scenario["traffic"]:
        if table.get("arrivals") == "periodic":
            table["timing_noise"] = generator.choice([None, False, False])
    routing = scenario["routing"]
    for part in ("delay", "jitter"):
        update_ms = routing.get(f"update_{part}_ms")
        other_ms = scenario["epoch_s"] * generator.choice([0, 0, 200]) if update_ms else None
        routing[f"boundary_{part}_ms"] = generator.choice([update_ms, update_ms, other_ms])


def add_ground_segment(scenario, generator):
    """Adds servers, terrestrial links and an access delay, and varies the orbits and lasers."""
    delays_ms = [0, 0.3, 4, 35]
    relay = generator.random() < 0.5
    scenario["servers"] = {"file": generator.draw_site_file("server", 2), "relay": relay}
    backbone = [["gateway-0", "gateway-1"]] + relay * [["server-0", "server-1"]]
    scenario["terrestrial_links"] = [
        {
            **generator.draw_link_settings(),
            "pairs": pairs,
            "delay_ms": generator.choice([None, *delays_ms]),
            "rate_mbps": generator.draw_rate_mbps(),
        }
        for pairs in (None, backbone)
    ]
    scenario["gateways"]["relay"] = True
    scenario["terminals"]["access_delay_ms"] = generator.choice(delays_ms)
    for table in scenario["traffic"][::2]:
        if "flows" in table:
            table["pattern"] = generator.choice(["to_server", "from_server"])
    for shell in scenario["shells"]:
        shell["laser_rate_mbps"] = generator.draw_optional(generator.draw_rate_mbps(), 0.5)
    scenario["earth"] = {"j2": generator.random() < 0.5}
    if generator.random() < 0.6:
        scenario["lasers"] |= {"topology": "mesh", "mesh": {"across_shells": True}}


def add_beams(scenario, generator):
    """Cells are large and beams are few, so that a few terminals compete for them."""
    scenario["beams"] = {
        "per_satellite": generator.choice([1, 1, 2, 3, None]),
        "cell_diameter_km": generator.choice([1, None, 1500, 1500, 4000, 10000]),
        "per_cell": generator.choice([1, 2, None]),
    }
    if generator.random() < 0.7:
        # Downloads congest the beams, each of which sends 10 or 50 packets in an epoch.
        epoch_s = scenario["epoch_s"]
        downlink_mbps = generator.choice([0.08, 0.4]) / epoch_s
        scenario["terminals"] |= {"downlink_mbps": downlink_mbps, "min_elevation_deg": 0}
        scenario["gateways"] |= {"uplink_mbps": 1000, "min_elevation_deg": 0}
        table = {"name": "cells", "protocol": "udp", "pattern": "from_gateway", "flows": 10}
        scenario["traffic"].append(table | {"packet_bytes": 1000, "rate_pps": 10 / epoch_s})
    if generator.random() < 0.3:
        scenario["handover"]["scheme"] = "cell_capacity"
        scenario["handover"]["cell_capacity"] = {"terminals_per_beam": generator.choice([1, 3])}
    if generator.random() < 0.4:
        scenario["routing"]["scheme"] = "gateway_spread"


def add_link_failures(scenario, generator):
    """Fails a share of the lasers, and many ground links of the first sites."""
    satellite_count = count_satellites(scenario["shells"])
    links = [
        [satellite_count + generator.randrange(4), generator.randrange(satellite_count)]
        for _ in range(satellite_count)
    ]
    if "terrestrial_links" in scenario:
        links.append([satellite_count, satellite_count + 1])
    unit_s = scenario["epoch_s"] / 4
    for subject in ({"links": links}, {"laser_fraction": 0.1}, {"laser_fraction": 0.3}):
        start_s, stop_s = sorted(unit_s * generator.randrange(20) for _ in range(2))
        times = {"start_s": start_s, "stop_s": stop_s}
        scenario["failures"].append(
            {**subject, **times, "detection_s": unit_s * generator.choice([0, 0.1, 1, 6])}
        )


def add_route_revisions(scenario, generator):
    """Adds short failures around one boundary, at times more than an epoch has route tables."""
    add_link_failures(scenario, generator)
    epoch_s = scenario["epoch_s"]
    router_count = count_satellites(scenario["shells"]) + 2
    boundary_s = epoch_s * generator.randint(1, 3)
    for _ in range(generator.choice([3, 10, 90])):
        start_s = boundary_s + epoch_s * (1.2 * generator.random() ** 2 - 1)
        subjects = [{"laser_fraction": 0.03}, {"nodes": [generator.randrange(router_count)]}]
        times = {
            "start_s": round(start_s, 6),
            "stop_s": round(start_s + epoch_s * generator.choice([0.05, 0.1, 0.1, 1.5]), 6),
            "detection_s": epoch_s * generator.choice([0, 0.02, 0.1]),
        }
        scenario["failures"].append(generator.choice(subjects) | times)
    scenario["routing"]["replan"] = generator.random() < 0.9


def write_random_scenario(
    directory,
    seed,
    is_dense=False,
    varies_ground_links=False,
    has_servers=False,
    avoids_gso=False,
    has_beams=False,
    revises_routes=False,
    has_access_link=False,
    has_disciplines=False,
    edit_settings=lambda settings: None,
):
    """Returns the path of the scenario and its settings."""
    generator = (DenseScenarioGenerator if is_dense else ScenarioGenerator)(seed)
    scenario = generator.draw_scenario()
    add_timing_options(scenario, random.Random(f"timing {seed}"))
    add_periodic_and_boundary_options(scenario, random.Random(f"boundaries {seed}"))
    if varies_ground_links:
        add_ground_link_options(scenario, random.Random(f"ground links {seed}"))
    if has_servers:
        add_ground_segment(scenario, generator)
    if avoids_gso:
        for table in ("gateways", "terminals"):
            scenario[table]["gso_avoidance_deg"] = generator.choice([2, 10, 18])
    if has_beams:
        add_beams(scenario, random.Random(f"beams {seed}"))
    if revises_routes:
        add_route_revisions(scenario, random.Random(f"revisions {seed}"))
    if has_access_link:
        add_access_link(scenario, generator.files, random.Random(f"access {seed}"))
    if has_disciplines:
        add_queue_disciplines(scenario, random.Random(f"queues {seed}"))
    edit_settings(scenario)
    for name, lines in {**generator.files, "random.toml": format_assignments(scenario)}.items():
        (directory / name).write_text("\n".join(lines) + "\n")
    return directory / "random.toml", scenario
