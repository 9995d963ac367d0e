"""The definition of goodput, on seeded random scenarios."""

import random

import pytest
from bottlenecks import (
    SHELL,
    SITE_COUNT,
    draw_bottleneck,
    draw_table,
    read_first_arrivals,
    run_scenario,
    write_scenario,
)

import orbitwarp

TCP_PAYLOAD_SHARE = 1160 / 1200


@pytest.mark.parametrize("seed", range(30))
def test_goodput_is_the_first_arrivals_in_the_interval_of_the_scenario(tmp_path, seed):
    generator = random.Random(seed)
    network, pairs = draw_bottleneck(generator, generator.choice([0.5, 2, 5]))
    tables = [draw_table(generator, f"t{index}", pairs) for index in range(generator.randint(1, 3))]
    duration_s, warmup_s = generator.choice([6.5, 8, 10]), generator.choice([0, 0, 2, 6])
    times = {"epoch_s": 2, "duration_s": duration_s, "output": {"warmup_s": warmup_s}}
    settings = network | times | {"seed": seed, "traffic": tables}
    run = run_scenario(tmp_path / "run", settings, generator.randint(1, 3))
    summary, arrivals = run.read_summary(), read_first_arrivals(run)
    assert summary["packets_delivered"] > 0
    selections = [*([table] for table in tables), tables]
    for selection, result in zip(selections, [*summary["traffic"], summary["total"]], strict=True):
        start_s = max(warmup_s, min(table["start_s"] for table in selection))
        stop_s = min(duration_s, max(table["stop_s"] or duration_s for table in selection))
        start_ns, end_ns = round(start_s * 1e9), round(max(start_s, stop_s) * 1e9)
        assert (result["goodput_start_ns"], result["goodput_end_ns"]) == (start_ns, end_ns)
        packets = arrivals[arrivals.traffic.isin([table["name"] for table in selection])]
        expected_bytes = packets.query("@start_ns <= ended_ns < @end_ns").payload_bytes.sum()
        assert result["measured"]["goodput_bytes"] == expected_bytes
        assert result["measured"]["active_ns"] == end_ns - start_ns
        expected_bps = 8e9 * expected_bytes / (end_ns - start_ns) if end_ns > start_ns else None
        assert result["goodput_bps"] == pytest.approx(expected_bps)
        warmup_packets = packets[packets.ended_ns < warmup_s * 1e9]
        assert result["warmup_goodput_bytes"] == warmup_packets.payload_bytes.sum()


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
    measured = run_scenario(tmp_path / "run", settings).read_summary()["total"]["measured"]
    assert 0 < measured["goodput_bytes"] <= 1160 * measured["packets_delivered"]


@pytest.mark.parametrize("uplink_mbps, epoch_s, algorithm", TCP_UPLOADS)
def test_step_counts_the_segments_that_arrive_in_it(tmp_path, uplink_mbps, epoch_s, algorithm):
    scenario = write_scenario(tmp_path / "run", make_tcp_uploads(uplink_mbps, epoch_s, algorithm))
    environment = orbitwarp.Environment(scenario, "routing")
    try:
        for seed in range(1, 6):
            # In a few other seeds, a handover drops the full queue, and the uplink then idles.
            observation, _ = environment.reset(seed=seed)
            for _ in range(2):
                observation, _, _, _, info = environment.step(observation["delay_ms"])
                share = info["goodput_bps"] / (uplink_mbps * 1e6 * TCP_PAYLOAD_SHARE)
                assert 0.8 < share <= 1.01, seed
    finally:
        environment.close()
