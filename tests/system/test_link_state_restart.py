"""A link_state router that restarts before its neighbors have detected its failure."""

import pytest
from equatorial_ring import SECOND, RingRun

TERMINALS = "name,latitude_deg,longitude_deg\nsource,0,0\ntarget,0,30\n"


@pytest.mark.parametrize("seed", [1, 2])
def test_router_gets_its_routes_despite_lost_requests(tmp_path, seed):
    # Each restart loses both requests of satellite 0 with a probability of 25%.
    starts_s = range(2, 20, 2)
    failures = [f"{{nodes=[0], start_s={s}, stop_s={s}.1, detection_s=1}}" for s in starts_s]
    run = RingRun(
        tmp_path,
        f"seed={seed}",
        f"failures=[{', '.join(failures)}]",
        "duration_s=20",
        "epoch_s=20",
        "lasers.loss_probability=0.5",
        "routing.scheme=link_state",
        "routing.link_state.retransmission_ms=50",
        terminals=TERMINALS,
    )
    packets = run.export_table("packets").query(f"ended_ns > {2 * SECOND}")
    is_late = packets.ended_ns % (2 * SECOND) > 1.5 * SECOND
    assert "no_route" in set(packets.outcome[~is_late])
    assert set(packets.outcome[is_late]) == {"delivered", "link_loss"}
