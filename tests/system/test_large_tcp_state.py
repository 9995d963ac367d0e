"""The TCP state of one site exceeds an inbox."""

import pytest

import orbitwarp

# At the boundary, each flow has 36,000 unacknowledged segments, with 32 bytes of state for each.
SCENARIO = f"""
duration_s = 3.001
epoch_s = 3
shells = [{{ planes = 1, satellites_per_plane = 1, altitude_km = 500, inclination_deg = 0 }}]
outages = [{{ satellite_fraction = 1 }}]
gateways.count = 2
output = {{ packet_sample = 0, hop_sample = 0 }}
terrestrial_links = [{{ pairs = [["gateway-0", "gateway-1"]], delay_ms = 100, rate_mbps = 1e6 }}]
[[traffic]]
name = "bulk"
protocol = "tcp"
congestion_control = "bbr"
packet_bytes = 140
receive_window_bytes = 3600000
pattern = "pairs"
pairs = {[["gateway-0", "gateway-1"]] * 50}
"""


@pytest.mark.release_only
def test_statistics_do_not_depend_on_a_checkpoint(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    totals = []
    # The first epoch always ends with a checkpoint. The jitter would depend on the epoch length.
    for epoch_s in (3, 4):
        settings = {"epoch_s": epoch_s, "traffic.bulk.send_jitter_ms": 0}
        output = tmp_path / str(epoch_s)
        run = orbitwarp.run(tmp_path / "scenario.toml", output, settings=settings, processes=1)
        totals.append(run.read_summary()["total"])
    assert totals[0] == totals[1]
