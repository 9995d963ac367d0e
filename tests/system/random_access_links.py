"""Adds the keys of docs/access-link.md to a scenario of random_scenarios.py."""

import random


class AccessLinkGenerator:
    def __init__(self, scenario, files, generator: random.Random):
        self.scenario = scenario
        self.files = files
        self.generator = generator
        self.epoch_ms = 1000 * scenario["epoch_s"]

    def choose(self, *values):
        return self.generator.choice(values)

    def draw_epoch_part_ms(self, *shares):
        return round(self.epoch_ms * self.choose(*shares), 6)

    def draw_rate_mbps(self):
        """Between 3 and 10,000 packets of 1,000 bytes in an epoch."""
        return self.choose(24, 100, 800, 80000) / self.epoch_ms

    def draw_quantiles(self, key, values):
        row_count = self.choose(1, 2, 3)
        quantiles = sorted(self.generator.sample([0, 0.3, 0.5, 0.9, 1], row_count))
        values = sorted(self.generator.choices(values, k=row_count))
        return [{"quantile": quantile, key: value} for quantile, value in zip(quantiles, values)]

    def draw_conditions(self):
        bursts = {
            "gap_ms": self.draw_epoch_part_ms(0.05, 1, 3),
            "length_ms": self.draw_epoch_part_ms(0.01, 0.2),
            "probability": self.choose(None, 0.5),
        }
        rates = self.draw_quantiles("fraction", [0.05, 0.3, 0.77, 1])
        return {
            "rate_quantiles": self.choose(None, rates),
            "burst_loss": self.choose(None, None, bursts),
        }

    def draw_terminal_direction(self, limit_key):
        lengths_ms = [self.epoch_ms * share for share in (0, 0.01, 0.1, 0.5)]
        table = self.draw_conditions()
        lengths = self.draw_quantiles("length_ms", lengths_ms)
        table |= {
            "interruption_quantiles": self.choose(None, lengths),
            "interruption_buffer_bytes": self.choose(None, None, 0, 2500),
            "interruption_loss_probability": self.choose(None, 0.3),
        }
        if self.generator.random() < 0.6:
            table["frame_ms"] = min(10000, self.draw_epoch_part_ms(0.01, 0.1, 0.13, 1.5))
            table["grant_delay_ms"] = min(10000, self.draw_epoch_part_ms(0, 0.02, 0.3))
            table[limit_key] = self.choose(None, self.draw_rate_mbps(), self.draw_rate_mbps())
        return table

    def draw_fade(self):
        shares = (0, 0.5, 1, 1.3, 2, 3.7, 9)
        start_ms, stop_ms = sorted(self.draw_epoch_part_ms(*shares) for _ in range(2))
        region = {"latitude_deg": 0, "longitude_deg": 5, "radius_km": self.choose(1000, 4000)}
        return {
            "region": self.choose(None, region),
            "start_s": start_ms / 1000,
            "stop_s": stop_ms / 1000,
            "fraction": self.choose(0.02, 0.5),
            "uplink_fraction": self.choose(None, 0.3, 1),
        }

    def draw_failure(self):
        start_s = self.draw_epoch_part_ms(0, 0.3, 1, 1.2, 2.1, 2.95) / 1000
        return {
            "satellite_fraction": self.choose(0.1, 0.4),
            "start_s": start_s,
            "stop_s": start_s + self.draw_epoch_part_ms(0.2, 0.6, 3) / 1000,
            "detection_s": self.draw_epoch_part_ms(0, 0.05, 0.3) / 1000,
        }

    def draw_trace(self, index):
        table = {
            "terminal": f"terminal-{index}",
            "direction": self.choose(None, "uplink", "downlink"),
            "offset_s": self.draw_epoch_part_ms(0, 0.7) / 1000,
        }
        delays_ms = [self.choose(0, 3, 25, 80) for _ in range(6)]
        if self.generator.random() < 0.5:
            rates_mbps = [self.draw_rate_mbps()]
            rates_mbps += [self.choose(0, self.draw_rate_mbps()) for _ in range(5)]
            rows = [("time_s", "rate_mbps", "delay_ms")]
            rows += zip([step * self.epoch_ms / 3000 for step in range(6)], rates_mbps, delays_ms)
            columns = self.choose([0, 1], [0, 2], [0, 1, 2])
            lines = [",".join(str(row[column]) for column in columns) for row in rows]
            self.files[f"trace{index}.csv"] = lines
            return table | {"file": f"trace{index}.csv"}
        times_ms = self.generator.choices(range(round(self.epoch_ms)), k=self.choose(3, 50))
        self.files[f"rates{index}.txt"] = map(str, [*sorted(times_ms), round(self.epoch_ms)])
        self.files[f"delays{index}.txt"] = map(str, delays_ms)
        delay_file = self.choose(None, f"delays{index}.txt")
        return table | {"rate_file": f"rates{index}.txt", "delay_file": delay_file}


def add_access_link(scenario, files, generator):
    access = AccessLinkGenerator(scenario, files, generator)
    terminals = scenario["terminals"]
    terminals["interruption"] = access.choose(None, "every_epoch")
    if generator.random() < 0.3:
        terminals["handover_failure_probability"] = 0.4
        terminals["handover_recovery_ms"] = access.draw_epoch_part_ms(0.05)
    for direction, limit_key in (("uplink", "shared_mbps"), ("downlink", "peak_mbps")):
        terminals[direction] = access.choose(None, *3 * [access.draw_terminal_direction(limit_key)])
        scenario["gateways"][direction] = access.choose(None, None, access.draw_conditions())
    if generator.random() < 0.6:
        # Links that last, and enough uploads and downloads to fill them.
        terminals["min_elevation_deg"] = scenario["gateways"]["min_elevation_deg"] = 0
        scenario["handover"]["scheme"] = access.choose("highest_elevation", "random")
        for pattern in ("to_gateway", "from_gateway"):
            table = {"name": pattern, "protocol": "udp", "pattern": pattern, "flows": 8}
            table |= {"packet_bytes": 1000, "rate_pps": 10 / scenario["epoch_s"]}
            scenario["traffic"].append(table)
    if generator.random() < 0.5:
        scenario["handover"]["reacquire"] = True
        scenario["failures"] += [access.draw_failure() for _ in range(access.choose(1, 4))]
    scenario["fades"] = [access.draw_fade() for _ in range(access.choose(0, 0, 1, 3))]
    if terminals.get("antennas", 1) == 1:
        scenario["traces"] = [access.draw_trace(index) for index in range(access.choose(0, 1, 2))]
