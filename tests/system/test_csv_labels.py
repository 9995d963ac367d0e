"""Names that look like formulas, and fields that look like a header or a summary row."""

import json

import pytest
from program import run_orbitwarp
from small_runs import SMALL_SCENARIO, run_scenario

import orbitwarp


def check_gateways(directory, rows, expected_status):
    path = directory / "sites.csv"
    path.write_text("\n".join(["demand,lat,lon", *rows.split()]))
    setting = f"--set=gateways={{file='{path}'}}"
    return run_orbitwarp(
        "check", SMALL_SCENARIO, setting, "--json", expected_status=expected_status
    )


def test_name_with_leading_apostrophe_is_preserved(tmp_path):
    names = ["=x", "'=x", "''=x"]
    settings = [f'traffic.{index}.name="{name}"' for index, name in enumerate(names)]
    run = run_scenario(tmp_path / "run", "duration_s=1", *settings)
    assert orbitwarp.Run(run).read_statistics("flows").traffic.unique().tolist() == names


@pytest.mark.parametrize(
    "rows",
    [
        "High,48.85,2.35 Average,41.9,12.5 Low,59.9,10.7",
        "High,48.85,2.35 Low,59.9,10.7 Average,41.9,12.5",
        "Average,12,12 High,10,10 Low,30,30 Average,20,20",
        "Minimum,10,20 Average,20,30 Maximum,30,10",
    ],
)
def test_category_in_unread_first_column_is_data(tmp_path, rows):
    assert json.loads(check_gateways(tmp_path, rows, 0).stdout)["gateways"] == len(rows.split())


@pytest.mark.parametrize(
    "rows, line",
    [
        ("Average,13.3,26.7 High,10,20 High,10,30 Low,20,30", 2),
        ("High,10,20 Maximum,20,30 Zero,20,30", 3),
        ("High,10,20 High,20,30 Average,15,25 Low,50,60 Low,60,70 Average,55,65", 4),
        # A weighted mean.
        ("High,10,20 Low,30,40 Average,12,22", 4),
    ],
)
def test_summary_in_unread_first_column_is_refused(tmp_path, rows, line):
    assert f"sites.csv:{line}: first column" in check_gateways(tmp_path, rows, 2).stderr


@pytest.mark.parametrize("title", ["Sites with name, latitude, longitude", "longitude, latitude"])
def test_title_that_mentions_columns_is_not_the_header(tmp_path, title):
    path = tmp_path / "sites.csv"
    path.write_text(f"{title}\nlat,lon\n48.5,2\n12.75,10\n")
    run = run_scenario(tmp_path / "run", "duration_s=0.1", f"gateways={{file='{path}'}}")
    gateways = orbitwarp.Run(run).read_table("nodes").query("kind == 'gateway'")
    assert gateways.latitude_deg.tolist() == [48.5, 12.75]
    run_orbitwarp("verify", run)
