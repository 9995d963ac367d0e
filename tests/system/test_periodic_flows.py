"""The loss of a periodic flow depends neither on its phase nor on its position in the scenario."""

import json
import random

import pytest
from equatorial_ring import PAIR, SECOND, RingRun
from reference_comparison import compare_random_scenario

# The uplink of "source" sends 1,000 packets of 1,200 bytes per second.
UPLINK = ["terminals.uplink_mbps=9.6", "terminals.queue_bytes=12000", "output.hop_sample=0"]


def format_table(name, rate_pps, protocol="udp", start_s=0, source="source"):
    return (
        f'[[traffic]]\nname = "{name}"\nprotocol = "{protocol}"\nstart_s = {start_s}\n'
        f'pattern = "pairs"\npairs = {json.dumps([[source, "target"]])}\n'
        f'arrivals = "periodic"\nrate_pps = {rate_pps}\n'
    )


def compute_loss_shares(directory, tables, *settings):
    """By element of `tables`: the lost share of the packets from its source."""
    directory.mkdir(exist_ok=True)
    run = RingRun(directory, *settings, traffic=PAIR + "rate_pps = 1e-9", tables="".join(tables))
    packets = run.export_table("packets").query("packet % 2 == 0")
    return (packets.outcome != "delivered").groupby(packets.flow).mean().tolist()


@pytest.mark.parametrize("seed", range(8))
def test_identical_flows_lose_equal_shares(tmp_path, seed):
    generator = random.Random(seed)
    rate_pps = generator.choice([1000, 1000, 2000, 1500])
    flow_count = generator.choice([2, 2, 3, 5])
    tables = [
        format_table(f"load{index}", rate_pps, start_s=generator.randrange(4) / 4000)
        for index in range(flow_count)
    ]
    shares = compute_loss_shares(tmp_path, tables, f"seed={seed}", "duration_s=15", *UPLINK)
    assert shares == pytest.approx(flow_count * [1 - 1000 / rate_pps / flow_count], abs=0.02)


@pytest.mark.parametrize("seed", range(3))
def test_order_of_tables_does_not_change_the_loss_of_a_ping(tmp_path, seed):
    tables = [format_table("load", 2000), format_table("probe", 100, protocol="ping")]
    settings = [f"seed={seed}", "duration_s=40", *UPLINK]
    last_share = compute_loss_shares(tmp_path / "last", tables, *settings)[1]
    first_share = compute_loss_shares(tmp_path / "first", tables[::-1], *settings)[0]
    # Four standard deviations of the difference, for 4,000 requests each.
    assert 0.2 < first_share == pytest.approx(last_share, abs=0.045)


def test_order_of_tables_does_not_change_the_loss_at_a_handover(tmp_path):
    tables = [format_table(f"load{index}", 300) for index in range(3)]
    settings = ["terminals.setup_ms=900", "terminals.queue_bytes=120000", "duration_s=2.5"]
    shares = compute_loss_shares(tmp_path, tables, *settings)
    assert 0.2 < min(shares) == pytest.approx(max(shares), abs=0.01)


@pytest.mark.parametrize("seed", range(6))
def test_identical_flows_lose_equal_shares_at_any_rate(tmp_path, seed):
    """Many packets share their nanosecond here. In the order of the ids, shares differ by 10%."""
    generator = random.Random(seed)
    link_pps = generator.choice([2e8, 6e8, 1.3e9])
    flow_count = generator.choice([2, 3, 5])
    arrivals = generator.choice(["periodic", "poisson"])
    table = format_table("load{}", 1.5 * link_pps / flow_count).replace("periodic", arrivals)
    settings = [f"seed={seed}", f"duration_s={2e5 / link_pps}", "output.packet_sample=0", *UPLINK]
    run = RingRun(
        tmp_path,
        *settings,
        f"terminals.uplink_mbps={link_pps * 8 * 64 / 1e6}",
        traffic=PAIR + "rate_pps = 1e-9",
        tables="".join(table.format(index) + "packet_bytes = 64\n" for index in range(flow_count)),
    )
    tables = run.read_summary()["traffic"][1:]
    shares = [table["packets_dropped"]["queue_full"] / table["packets_created"] for table in tables]
    assert shares == pytest.approx(flow_count * [1 / 3], abs=0.01)


@pytest.mark.parametrize("seed", range(6))
def test_shuffled_ties_agree_with_the_reference_simulator(tmp_path, seed):
    def shuffle_ties(settings):
        settings["shuffle_ties"] = True

    features = {"has_access_link": seed % 3 == 0, "has_disciplines": seed % 3 == 1}
    compare_random_scenario(tmp_path, seed, seed % 2 == 1, edit_settings=shuffle_ties, **features)


@pytest.mark.parametrize("has_noise", [False, True])
def test_each_packet_stays_near_its_own_period(tmp_path, has_noise):
    traffic = PAIR + 'arrivals = "periodic"\nrate_pps = 1000\n'
    traffic += "" if has_noise else "timing_noise = false"
    packets = RingRun(tmp_path, traffic=traffic).export_table("packets").sort_values("packet")
    offsets = packets.created_ns * 1000 / SECOND - packets.packet // 2
    assert packets.created_ns.is_monotonic_increasing
    if has_noise:
        assert -0.5 <= offsets.min() < -0.3 and 1.3 < offsets.max() <= 1.5
    else:
        assert (offsets == 0).all()
