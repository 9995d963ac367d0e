"""Names that look like formulas, and fields that look like a header or a summary row."""

import pytest
from program import run_orbitwarp
from small_runs import SMALL_SCENARIO, run_scenario

import orbitwarp


def check_gateways(directory, rows):
    path = directory / "sites.csv"
    path.write_text("\n".join(["demand,lat,lon", *rows.split()]))
    setting = f"--set=gateways={{file='{path}'}}"
    return run_orbitwarp("check", SMALL_SCENARIO, setting, expected_status=2)


def test_name_with_leading_apostrophe_is_preserved(tmp_path):
    names = ["=x", "'=x", "''=x"]
    settings = [f'traffic.{index}.name="{name}"' for index, name in enumerate(names)]
    run = run_scenario(tmp_path / "run", "duration_s=1", *settings)
    assert orbitwarp.Run(run).read_statistics("flows").traffic.unique().tolist() == names


@pytest.mark.parametrize(
    "rows, line",
    [
        ("Average,15,25 High,10,20 High,20,30 Average,55,65 Low,50,60 Low,60,70", 2),
        ("High,10,20 High,20,30 Average,15,25 Low,50,60 Average,50,60", 4),
        ("High,41.9N,12.5 demand,lat,lon Low,30,40", 2),
    ],
)
def test_group_averages_and_invalid_rows_above_a_second_header_are_refused(tmp_path, rows, line):
    assert f"sites.csv:{line}: " in check_gateways(tmp_path, rows).stderr
