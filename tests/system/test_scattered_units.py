"""Results do not depend on where the units of a router run."""

import pytest
from unit_comparison import compare_scattered_units

FEATURES = {
    "plain": {},
    "servers": {"has_servers": True},
    "beams": {"has_beams": True, "varies_ground_links": True},
    "revisions": {"revises_routes": True, "has_servers": True},
}


@pytest.mark.parametrize("features", FEATURES)
@pytest.mark.parametrize("seed", [4, 16, 17, 48])
def test_engine_agrees_with_reference_simulator(tmp_path, seed, features):
    assert compare_scattered_units(tmp_path, seed, **FEATURES[features])["hops"]
