"""Runs variations of small.toml, and reads their results."""

import io
import json

import pandas as pd
from program import SCENARIOS, run_orbitwarp

SMALL_SCENARIO = SCENARIOS / "small.toml"


def format_settings(settings):
    return [f"--set={setting}" for setting in settings]


def run_scenario(directory, *settings):
    options = ["--processes=1", "--output", directory, *format_settings(settings)]
    run_orbitwarp("run", SMALL_SCENARIO, *options)
    return directory


def explain_run(directory, *options):
    return json.loads(run_orbitwarp("explain", directory, "--json", "--top=1000", *options).stdout)


def export_table(directory, table, *options):
    return pd.read_csv(io.StringIO(run_orbitwarp("export", directory, table, *options).stdout))
