"""Congestion control as a scheme: bbr3, plugins, their options and notices of handovers."""

import json

import pytest
from congestion_comparison import add_congestion_control, compare_random_congestion
from equatorial_ring import MILLISECOND, PAIR, SECOND, RingRun
from plugin_comparison import build_arbitrary_library
from plugin_projects import build_library, build_new_plugin
from program import run_orbitwarp
from reference_comparison import compare_random_scenario
from small_runs import SMALL_SCENARIO, format_settings

# Its window is 2 segments, and from a notice on it encodes that notice.
NOTICE_PLUGIN = """
#include <orbitwarp/congestion.h>
using namespace orbitwarp;
struct Control : CongestionControl {
  void finish_handshake(TimeNs, TimeNs, std::int32_t) override { window_ = 2; }
  void begin_reduction(TimeNs, CongestionSignal) override {}
  void handle_timeout(TimeNs, std::int32_t, std::int32_t, bool) override {}
  void handle_handover(const HandoverNotice& notice) override {
    window_ = 10 * notice.handover_ns / kSecond;
    window_ += notice.affects_sender + 2 * notice.affects_receiver;
  }
};
struct Probe : CongestionScheme {
  static SchemeDescription describe_scheme() { return {.name = "probe"}; }
  CongestionProfile get_profile() const override { return {.handover_lead_ns = 300'000'000}; }
  std::unique_ptr<CongestionControl> create_control(CongestionConnection&) const override {
    return std::make_unique<Control>();
  }
};
ORBITWARP_REGISTER_SCHEME(Probe);
"""


@pytest.fixture(scope="module")
def arbitrary_library(tmp_path_factory):
    return build_arbitrary_library(tmp_path_factory.mktemp("arbitrary"), "congestion")


@pytest.fixture(scope="module")
def notice_library(tmp_path_factory):
    return build_library(tmp_path_factory.mktemp("probe"), "probe", NOTICE_PLUGIN)


@pytest.mark.parametrize("seed", [19, 29, 33, 39])
def test_engine_agrees_with_reference_simulator(arbitrary_library, tmp_path, seed):
    compare_random_congestion(arbitrary_library, tmp_path, seed)
    summary = json.loads((tmp_path / "run/stats/summary.json").read_text())
    assert summary["handovers"] > 0 and summary["packet_events"] > 5000


def test_notices_agree_with_reference_simulator_across_a_schedule(arbitrary_library, tmp_path):
    def add_schedule(settings):
        add_congestion_control(arbitrary_library, settings)
        settings["handover"]["scheme"] = "random"
        settings["schedule"] = [{"at_s": settings["epoch_s"], "handover": {"scheme": "nearest"}}]

    compare_random_scenario(tmp_path, 19, edit_settings=add_schedule)


@pytest.mark.parametrize(
    "settings, expected_windows",
    [
        ([], {700: 12}),
        (['traffic.flow.pairs=[["target", "source"]]'], {700: 11}),
        (["terminals.interruption=every_epoch", "terminals.setup_ms=1"], {700: 13, 1700: 23}),
    ],
)
def test_notice_precedes_the_handover(notice_library, tmp_path, settings, expected_windows):
    """The target has one handover, at 1 s."""
    common = [f'plugins=["{notice_library}"]', "duration_s=2", "output.series_interval_ms=0.001"]
    traffic = f'{PAIR}protocol = "tcp"\ncongestion_control = "probe"'
    samples = RingRun(tmp_path, *common, *settings, traffic=traffic).export_table("tcp")
    changes = samples.drop_duplicates("cwnd_bytes")[1:]
    assert dict(zip(changes.time_ns / MILLISECOND, changes.cwnd_bytes / 1160)) == expected_windows
    assert samples.time_ns.max() > 1.9 * SECOND


def test_notice_is_refused_under_a_policy(notice_library):
    settings = [f'plugins=["{notice_library}"]', "handover.scheme=replay"]
    settings += ["traffic.download.protocol=tcp", "traffic.download.congestion_control=probe"]
    options = format_settings(settings)
    error = run_orbitwarp("check", SMALL_SCENARIO, *options, expected_status=2).stderr
    assert "'probe' asks for notice of handovers" in error


@pytest.mark.parametrize(
    "settings, expected_message",
    [
        ("congestion_control=bbr4", "(available: newreno, cubic, bbr, bbr3)"),
        ("congestion_control=bbr3 bbr3.loss_threshold=1", "float from 0 to 0.5"),
        ("congestion_control=bbr3 bbr3.los_threshold=0.1", "has no option 'los_threshold'"),
        ("congestion_control=bbr3 regoin.radius_km=1", "regoin"),
        ("congestion_control=cubic cubic.beta=0.5", "cubic"),
        ("ecn=2", "expected true or false"),
    ],
)
def test_invalid_keys_are_refused(settings, expected_message):
    options = [f"--set=traffic.download.{setting}" for setting in settings.split()]
    error = run_orbitwarp("check", SMALL_SCENARIO, *options, expected_status=2).stderr
    assert "traffic.download" in error and expected_message in error


def test_plugin_is_deterministic_and_can_be_compared_with_built_in_algorithms(tmp_path):
    scenario = build_new_plugin(tmp_path, "congestion")
    run_orbitwarp("plugin", "test", scenario, "--epochs=2", "--set=epoch_s=5")
    options = ["--vary=traffic.downloads.congestion_control=cubic,bbr3,custom", "--seeds=2"]
    options += format_settings(["duration_s=10", "traffic.downloads.custom.min_factor=0.6"])
    study = tmp_path / "study"
    run_orbitwarp("sweep", scenario, *options, "--output", study)
    results = json.loads(run_orbitwarp("compare", study, "--json").stdout)["results"]
    assert len({row["mean"] for row in results if row["metric"] == "goodput_mbps"}) == 3
    run_orbitwarp("verify", max(path for path in study.iterdir() if path.is_dir()))


def test_undeclared_state_fails_plugin_test(tmp_path):
    scenario = build_new_plugin(tmp_path, "congestion", [("archive(max_rtt_ns_);", "")])
    options = ["--epochs=4", "--set=epoch_s=5"]
    error = run_orbitwarp("plugin", "test", scenario, *options, expected_status=1).stderr
    assert "must keep its state in declare_state" in error


@pytest.mark.parametrize(
    "old_text, new_text, expected_status, expected_message",
    [
        ("LossBasedControl::handle_ack(ack);", "window_ = 0;", 1, "the window is 0 segments"),
        ("LossBasedControl::handle_ack(ack);", "throw 5;", 1, "handle_ack"),
        ("return std::make", "connection.set_pacing_rate(-1); return std::make", 1, "is -1"),
        ("handover_lead_ns = 0", "handover_lead_ns = -1", 2, "handover_lead_ns is -1"),
    ],
)
def test_faulty_plugin_is_named(tmp_path, old_text, new_text, expected_status, expected_message):
    scenario = build_new_plugin(tmp_path, "congestion", [(old_text, new_text)])
    options = ["--processes=1", "--output", tmp_path / "run"]
    error = run_orbitwarp("run", scenario, *options, expected_status=expected_status).stderr
    assert "'custom'" in error and expected_message in error


def test_name_of_an_algorithm_of_the_engine_is_refused(tmp_path):
    arguments = ["plugin", "new", "congestion", "cubic", "--output", tmp_path]
    assert "built-in" in run_orbitwarp(*arguments, expected_status=2).stderr
    scenario = build_new_plugin(tmp_path, "congestion", [('.name = "custom"', '.name = "bbr"')])
    assert "already exists" in run_orbitwarp("check", scenario, expected_status=2).stderr
