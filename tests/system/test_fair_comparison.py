"""Studies whose plain verdicts would mislead, and defaults that would bias them."""

import tomllib

import pytest
from program import REPOSITORY, SCENARIOS, run_orbitwarp
from studies import FORMULA_NAME, SCENARIO, compare_as_json, run_sweep

import orbitwarp

GATEWAY_SCENARIO = (
    SCENARIO.partition("[terminals]")[0]
    + """
[[traffic]]
name = "trunk"
pattern = "gateway_pairs"
flows = 1
rate_pps = 10
"""
)


def get_results(sweep_directory, traffic, variant="B"):
    results = compare_as_json(sweep_directory, "--traffic", traffic)["results"]
    return {row["metric"]: row for row in results if row["variant"] == variant}


def sweep_text(directory, text, *arguments, **options):
    (directory / "scenario.toml").write_text(text)
    output = directory / "sweep"
    return run_orbitwarp(
        "sweep", directory / "scenario.toml", "--output", output, *arguments, **options
    )


def test_shorter_transfer_time_is_qualified_if_fewer_transfers_finish(tmp_path):
    text = SCENARIO.replace('"from_gateway"\nflows = 5', '"terminal_pairs"\nflows = 100')
    arguments = ["--vary=lasers.topology=grid,none", "--set=start_time_s=0", "--seeds=3"]
    table = sweep_text(tmp_path, text, *arguments).stdout
    assert "transfers_unfinished" in table and "finishes fewer transfers" in table
    results = get_results(tmp_path / "sweep", FORMULA_NAME)
    assert results["transfer_p50_ms"]["verdict"] == "better_but_fewer_finished"
    assert results["transfers_unfinished"]["difference"] > 20


def test_lower_loss_is_qualified_if_the_packets_are_still_queued(tmp_path):
    arguments = ["--set=lasers.rate_mbps=0.02", "--vary=lasers.queue_bytes=3000,1000000000"]
    warnings = run_sweep(tmp_path, *arguments, "--seeds=3").stderr
    results = get_results(tmp_path / "sweep", "peer")
    assert results["loss_percent"]["verdict"] == "better_but_more_in_flight"
    percent = results["in_flight_percent"]["mean"]
    assert percent > 40 and f"{percent:.0f}% of peer still in flight" in warnings


def test_run_prints_the_share_in_flight_and_the_rtt(tmp_path):
    settings = ["--set=lasers.rate_mbps=0.05", "--set=lasers.queue_bytes=1000000000"]
    output = run_orbitwarp("run", SCENARIOS / "small.toml", *settings, "--output", tmp_path).stdout
    heading, _, peer, probe = output.split("\n\n")[1].splitlines()
    assert peer[: heading.index("p50 one-way ms")].split()[-1] == "71.03"
    rtt_ms = orbitwarp.Run(tmp_path).read_summary()["total"]["rtt_ns"]["p50"] / 1e6
    assert probe[heading.index("p50 RTT ms"):].split()[0] == f"{rtt_ms:.2f}"


@pytest.mark.parametrize(
    "text, variation, cause",
    [
        (SCENARIO, "routing.scheme=shortest_delay,load_aware", "duration_s must exceed 30"),
        (GATEWAY_SCENARIO, "handover.scheme=nearest,random", "the scenario has no terminals"),
        (GATEWAY_SCENARIO, "routing.load_aware.gain=1,2", "a scheme that is not in use"),
        (GATEWAY_SCENARIO, "lasers.queue_bytes=50000,60000", "changed no packet"),
    ],
    ids=["short_run", "no_terminals", "unused_scheme", "idle_queues"],
)
def test_identical_runs_are_named_with_their_cause(tmp_path, text, variation, cause):
    result = sweep_text(tmp_path, text, f"--vary={variation}", "--set=duration_s=30", "--seeds=2")
    assert "identical runs" in result.stdout and "not significant" not in result.stdout
    comparison = compare_as_json(tmp_path / "sweep")
    assert {row["verdict"] for row in comparison["results"]} == {"baseline", "identical_runs"}
    assert cause in comparison["warnings"][0]


@pytest.mark.parametrize("warmup_s", [15, 30])
def test_load_aware_scheme_needs_a_warmup(tmp_path, warmup_s):
    run_sweep(tmp_path, "--set=handover.scheme=least_loaded", f"--set=output.warmup_s={warmup_s}")
    warnings = "".join(compare_as_json(tmp_path / "sweep")["warnings"])
    assert ("output.warmup_s = 30" in warnings) == (warmup_s < 30)


BRANCH_OPTIONS = ["--set=epoch_s=0.25", "--at-s=0.5"]


@pytest.mark.parametrize(
    "table, arguments",
    [
        ("terminals", ["--vary=handover.scheme=nearest,random"]),
        ("gateways", ["--vary=gateways.handover=nearest,random"]),
        (
            "terminals",
            ["--set=handover.scheme=hysteresis", "--vary=handover.hysteresis.margin_deg=0,20"],
        ),
        ("terminals", [*BRANCH_OPTIONS, "--vary=handover.scheme=nearest,random"]),
        ("gateways", [*BRANCH_OPTIONS, "--vary=gateways.handover=nearest,random"]),
        (
            "terminals",
            [
                *BRANCH_OPTIONS,
                "--set=handover.scheme=hysteresis",
                "--vary=handover.hysteresis.margin_deg=0,20",
            ],
        ),
    ],
)
def test_sweep_of_handover_schemes_must_state_their_cost(tmp_path, table, arguments):
    text = SCENARIO.replace("setup_ms = 50", "")
    assert f"{table}.setup_ms" in sweep_text(tmp_path, text, *arguments, expected_status=2).stderr
    assert not (tmp_path / "sweep").exists()
    sweep_text(tmp_path, text, *arguments, f"--set={table}.setup_ms=0", "--set=duration_s=1")


def test_presets_and_scenarios_state_the_cost_of_a_handover():
    for path in [*REPOSITORY.glob("data/presets/*.toml"), *SCENARIOS.glob("*.toml")]:
        scenario = tomllib.loads(path.read_text())
        for table in {"gateways", "terminals"} & set(scenario):
            directions = [scenario[table].get(key, {}) for key in ("uplink", "downlink")]
            has_quantiles = all("interruption_quantiles" in keys for keys in directions)
            assert "setup_ms" in scenario[table] or has_quantiles, path


@pytest.mark.parametrize(
    "key, rate_mbps, queue_ms",
    [
        ("lasers.rate_mbps", 50, 24),
        ("lasers.rate_mbps", 400, 12),
        ("gateways.uplink_mbps", 50, 24),
        ("gateways.downlink_mbps", 400, 12),
    ],
)
def test_default_queue_scales_with_the_rate_of_its_transmitter(tmp_path, key, rate_mbps, queue_ms):
    (tmp_path / "scenario.toml").write_text(GATEWAY_SCENARIO)
    rate_keys = ["lasers.rate_mbps", "gateways.uplink_mbps", "gateways.downlink_mbps"]
    settings = dict.fromkeys(rate_keys, 2000) | {key: rate_mbps}
    settings |= {"duration_s": 0.3, "traffic.trunk.rate_pps": 100_000, "gateways.antennas": 1}
    run = orbitwarp.run(tmp_path / "scenario.toml", tmp_path / "run", settings=settings)
    assert run.read_table("links").max_queue_ns.max() == pytest.approx(queue_ms * 1e6, rel=0.01)
    run_orbitwarp("verify", run.directory)
