"""A known issue of `load_aware` with extreme weights."""

import pytest
from program import run_orbitwarp

# A packet on each slow link gives both a weight of 8 * 10^17 in epoch 82, when the fast link fails.
SCENARIO = """
duration_s = 84
epoch_s = 1
shells = [{ planes = 1, satellites_per_plane = 1, altitude_km = 600, inclination_deg = 0 }]
gateways = { count = 3 }
routing = { scheme = "load_aware", load_aware = { gain = 1e6, smoothing = 1 } }
failures = [{ links = [[1, 3]], start_s = 82.5 }]

[[terrestrial_links]]
pairs = [["gateway-0", "gateway-2"]]

[[terrestrial_links]]
pairs = [["gateway-0", "gateway-1"], ["gateway-1", "gateway-2"]]
delay_ms = 10000
rate_mbps = 4e-6

[[traffic]]
name = "slow"
pattern = "pairs"
pairs = [["gateway-0", "gateway-1"], ["gateway-1", "gateway-2"]]
arrivals = "periodic"
packet_bytes = 40
rate_pps = 0.01
"""


@pytest.mark.xfail(
    reason="a run fails if only the detour around a failure weighs more than 2^60",
    raises=AssertionError,
    strict=True,
)
def test_detour_may_exceed_the_greatest_path_weight(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    run_orbitwarp("run", tmp_path / "scenario.toml", "--output", tmp_path / "run")
