"""A small scenario and helpers for the tests of sweeps, comparisons and reports."""

import json
import subprocess

from program import PROGRAM, run_orbitwarp, wait_until

MARKUP_NAME = "</script><img src=x onerror=\"document.title='injected'\"><!--"
FORMULA_NAME = '=SUM(1,2)&"x"'
SCENARIO = f"""
name = {json.dumps(MARKUP_NAME)}
duration_s = 60
epoch_s = 15

[[shells]]
altitude_km = 2000
inclination_deg = 55
planes = 10
satellites_per_plane = 10

[lasers]
loss_probability = 0.002

[gateways]
count = 6

[terminals]
count = 60
setup_ms = 50

[[traffic]]
name = "peer"
pattern = "terminal_pairs"
flows = 30
rate_pps = 4

[[traffic]]
name = {json.dumps(MARKUP_NAME)}
protocol = "ping"
pattern = "terminal_pairs"
flows = 5
rate_pps = 2

[[traffic]]
name = {json.dumps(FORMULA_NAME)}
protocol = "tcp"
pattern = "from_gateway"
flows = 5
transfer_bytes = 20000
think_s = 5

[output]
hop_sample = 5
"""


def write_scenario(directory):
    path = directory / "study.toml"
    path.write_text(SCENARIO)
    return path


def run_sweep(directory, *arguments, **options):
    """Sweeps SCENARIO into `directory / "sweep"`, and returns the completed process."""
    output = directory / "sweep"
    return run_orbitwarp(
        "sweep", write_scenario(directory), "--output", output, *arguments, **options
    )


def read_summary(run_directory):
    return json.loads((run_directory / "stats/summary.json").read_text())


def compare_as_json(*arguments):
    return json.loads(run_orbitwarp("compare", *arguments, "--format", "json").stdout)


def read_report_data(report_file):
    text = report_file.read_text().partition('id="report-data">')[2]
    return json.loads(text.partition("</script>")[0])


def run_alone(directory, *settings):
    """Returns the summary that `orbitwarp run` gives for SCENARIO."""
    overrides = [f"--set={setting}" for setting in settings]
    run_orbitwarp("run", write_scenario(directory), "--output", directory / "alone", *overrides)
    return read_summary(directory / "alone")


def interrupt_sweep(directory, arguments, condition, signal_number):
    """Starts a sweep, and sends it a signal once `condition` holds."""
    command = [PROGRAM, "sweep", write_scenario(directory), "--output", directory / "sweep"]
    with subprocess.Popen([*command, *arguments]) as process:
        try:
            wait_until(condition)
        finally:
            process.send_signal(signal_number)
    assert process.returncode != 0
