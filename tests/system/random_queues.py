"""Adds the keys of docs/queue-disciplines.md to a scenario of random_scenarios.py."""

import random

DISCIPLINES = ["drop_tail", "drop_front", "priority", "codel", "codel", "fq_codel", "fq_codel"]


def draw_queue(generator, epoch_ms):
    """CoDel's times are parts of an epoch, since a congested link sends few packets in one."""
    return {
        "queue": generator.choice([None, *DISCIPLINES]),
        "queue_target_ms": generator.choice([None, 0.001, min(10000, epoch_ms / 20)]),
        "queue_interval_ms": min(10000, epoch_ms * generator.choice([0.01, 0.1, 0.3, 1])),
        "queue_ecn": generator.choice([None, None, False]),
        "queue_flows": generator.choice([None, None, 1, 3]),
        "queue_quantum_bytes": generator.choice([None, None, 300, 4000]),
    }


def add_congestion(scenario, generator):
    """Makes one kind of link slow, and lets links last."""
    epoch_s = scenario["epoch_s"]
    terminals, gateways = scenario["terminals"], scenario["gateways"]
    terminals["min_elevation_deg"] = gateways["min_elevation_deg"] = 0
    rates = [(scenario["lasers"], "rate_mbps")]
    rates += [(sites, f"{d}link_mbps") for sites in (terminals, gateways) for d in ("up", "down")]
    for table, key in rates:
        table[key] = max(table[key], 8 / epoch_s)
    for table, key in generator.sample(rates, 2):
        # Odd rates give times with fractions of a nanosecond.
        table[key] = generator.choice([0.08, 0.21, 0.4]) / epoch_s
        table["queue_bytes"] = generator.choice([5000, 20000, 150000])
    for pattern in ("to_gateway", "from_gateway"):
        table = {"name": f"load_{pattern}", "pattern": pattern, "flows": 8, "packet_bytes": 1000}
        if generator.random() < 0.7:
            table |= {"protocol": "udp", "rate_pps": 15 / epoch_s, "rate_skew": 1}
            table |= {"arrivals": generator.choice(["poisson", "periodic"])}
        else:
            table |= {"protocol": "tcp", "transfer_bytes": 200000}
        scenario["traffic"].append(table)


def add_queue_disciplines(scenario, generator):
    epoch_ms = 1000 * scenario["epoch_s"]
    tables = [scenario["lasers"], *scenario.get("terrestrial_links", [])]
    for sites in (scenario["terminals"], scenario["gateways"]):
        tables.append(sites)
        for direction in ("uplink", "downlink"):
            if generator.random() < 0.4:
                sites[direction] = sites.get(direction) or {}
                tables.append(sites[direction])
    for table in tables:
        table |= draw_queue(generator, epoch_ms)
    if generator.random() < 0.7:
        add_congestion(scenario, generator)
    marking_generator = random.Random(scenario["seed"])
    for table in scenario["traffic"]:
        table["priority"] = generator.choice([None, 1, 7])
        if table.get("protocol") == "tcp":
            table["ecn"] = marking_generator.random() < 0.6
