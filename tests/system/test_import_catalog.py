"""`python3 -m orbitwarp import-catalog`, on synthetic catalogs."""

import io
import json
import os
import random
import re
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
from catalog_import import compute_errors_km
from inspection import read_files, read_json
from program import REPOSITORY, run_orbitwarp
from sgp4.api import Satrec, SatrecArray, jday
from sgp4.io import fix_checksum

from orbitwarp._catalog.reader import read_catalog

pytestmark = pytest.mark.release_only

TIME = "2027-01-02T07:30:00+01:00"
JULIAN_DATE = jday(2027, 1, 2, 6, 30, 0)
EARTH_RADIUS_KM = 6378.137


def make_record(number, altitude_km, inclination_deg, **fields):
    generator = random.Random(number)
    mean_motion = (398600.8 / (EARTH_RADIUS_KM + altitude_km) ** 3) ** 0.5 * 43200 / np.pi
    return {
        "OBJECT_NAME": f"SAT-{number}",
        "NORAD_CAT_ID": number,
        "EPOCH": "2027-01-01T12:00:00",
        "MEAN_MOTION": round(mean_motion, 8),
        "ECCENTRICITY": 0.0002,
        "INCLINATION": inclination_deg,
        "RA_OF_ASC_NODE": generator.randrange(3600) / 10,
        "ARG_OF_PERICENTER": 90,
        "MEAN_ANOMALY": generator.randrange(3600) / 10,
        "BSTAR": 0,
    } | fields


def make_shell(first_number, count, *orbit, **fields):
    return [make_record(first_number + index, *orbit, **fields) for index in range(count)]


def format_tle_lines(record):
    number = f"{record['NORAD_CAT_ID']:05}"
    number = "A" + number[2:] if len(number) == 6 else number
    first = f"1 {number}U 26001A   27001.50000000  .00000000  00000+0  00000+0 0  999"
    second = (
        "2 {0} {INCLINATION:8.4f} {RA_OF_ASC_NODE:8.4f} {1:07.0f} {ARG_OF_PERICENTER:8.4f} "
        "{MEAN_ANOMALY:8.4f} {MEAN_MOTION:11.8f}    1"
    ).format(number, record["ECCENTRICITY"] * 1e7, **record)
    return [fix_checksum(first), fix_checksum(second)]


def format_tle(records):
    return "".join(
        "\r\n".join([record["OBJECT_NAME"].ljust(24), *format_tle_lines(record), ""])
        for record in records
    )


def format_omm_csv(records):
    return "\ufeff" + pd.DataFrame(records).to_csv(index=False)


def format_omm_xml(records):
    segments = ("".join(f"<{key}>{value}</{key}>" for key, value in row.items()) for row in records)
    messages = (f"<omm><body><segment>{segment}</segment></body></omm>" for segment in segments)
    return f'<?xml version="1.0"?><ndm xmlns="urn:ccsds:schema:ndmxml">{"".join(messages)}</ndm>'


def import_catalog(output_directory, text, *options, expected_status=0):
    catalog = output_directory.with_suffix(".txt")
    catalog.write_text(text)
    arguments = [catalog, "--time", TIME, "--output", output_directory, *options]
    return run_orbitwarp(
        *["-m", "orbitwarp", "import-catalog", *arguments],
        program=sys.executable,
        expected_status=expected_status,
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")},
        stdin=subprocess.DEVNULL,
    )


def run_imported_scenario(directory, *settings):
    options = ["--processes=1", *(f"--set={setting}" for setting in settings)]
    run_orbitwarp("run", directory / "scenario.toml", "--output", directory / "run", *options)
    return directory / "run"


def export_table(run_directory, table):
    return pd.read_csv(io.StringIO(run_orbitwarp("export", run_directory, table).stdout))


def test_all_formats_give_the_same_elements(tmp_path):
    records = make_shell(99_995, 12, 550, 53)
    tables = []
    formats = [format_tle, format_omm_csv, json.dumps, format_omm_xml]
    for index, format_catalog in enumerate(formats):
        import_catalog(tmp_path / str(index), format_catalog(records))
        tables.append(pd.read_csv(tmp_path / str(index) / "53_0deg-550km.csv"))
        pd.testing.assert_frame_equal(tables[0], tables[-1], atol=1e-4, rtol=0)
    assert tables[0].catalog_number.tolist() == list(range(99_995, 100_007))
    assert tables[0].name.tolist() == [record["OBJECT_NAME"] for record in records]


def test_simulated_positions_follow_sgp4_for_a_day(tmp_path):
    orbits = [(550, 53), (480, 97.3), (1200, 87.9), (700, 0), (8062, 0.05), (35786, 0.02)]
    records = [make_record(number, *orbit) for number, orbit in enumerate(orbits, 1)]
    records.append(make_record(7, 1500, 63.4, ECCENTRICITY=0.1))
    import_catalog(tmp_path / "out", format_tle(records), "--duration-s=86400", "--keep-all")
    run = run_imported_scenario(tmp_path / "out", "epoch_s=3600", "traffic=[]", "terminals.count=0")
    names = export_table(run, "nodes").name[: len(records)]
    assert names.tolist() == [record["OBJECT_NAME"] for record in records]

    models = SatrecArray([Satrec.twoline2rv(*format_tle_lines(record)) for record in records])
    positions = export_table(run, "positions").query(f"node < {len(records)}")
    for hour in range(24):
        date = (JULIAN_DATE[0], JULIAN_DATE[1] + hour / 24)
        assert compute_errors_km(positions[positions.epoch == hour], models, date).max() < 3


def test_exclusions_are_listed_with_their_reasons(tmp_path):
    shells = make_shell(1000, 40, 550, 53) + make_shell(400_000, 12, 350, 53)
    metadata = {"REF_FRAME": "TEME", "EPHEMERIS_TYPE": 0, "DECAY_DATE": "2027-06-01"}
    shells += make_shell(3000, 15, 550, 70, **metadata)
    excluded_records = {
        "below_shell": [make_record(1, 450, 53), *make_shell(10, 20, 300, 53, RA_OF_ASC_NODE=7)],
        "above_shell": [make_record(2, 600, 70)],
        "no_shell": [make_record(3, 550, 20, OBJECT_NAME='=HYPERLINK("a", "b")')],
        "decayed": [
            make_record(4, 160, 53, BSTAR=0.01),
            make_record(40, 550, 53, DECAY_DATE="2027-01-02"),
        ],
        "debris": [
            make_record(5, 550, 53, OBJECT_NAME="FALCON 9 DEB"),
            make_record(41, 550, 53, OBJECT_TYPE="DEBRIS"),
            make_record(42, 550, 53, OBJECT_TYPE="ROCKET BODY"),
        ],
        "stale": [make_record(43, 550, 53, EPOCH="2021-01-01T00:00:00")],
        "not_sgp4": [
            make_record(44, 550, 53, EPHEMERIS_TYPE=4),
            make_record(45, 550, 53, MEAN_ELEMENT_THEORY="SGP4-XP", BSTAR=None),
            make_record(46, 550, 53, REF_FRAME="GCRF"),
        ],
        "direct_to_cell": [make_record(47, 550, 53, OBJECT_NAME="STARLINK-11000 [DTC]")],
        "excluded_name": [make_record(48, 550, 53), make_record(49, 550, 53, OBJECT_NAME="A TEST")],
        "duplicate": [make_record(1000, 550, 53, EPOCH="2026-12-30T00:00:00Z")],
        "too_high": [make_record(6, 70_000, 10, ECCENTRICITY=0.5)],
    }
    catalog = json.dumps(sum(excluded_records.values(), []) + shells)
    options = ["--exclude-name=-48$", "--exclude-name=TEST"]
    summary = import_catalog(tmp_path / "out", catalog, *options).stdout
    assert "Left out 37" in summary and "1  such as 'STARLINK-11000 [DTC]'" in summary
    tables = {path.stem: pd.read_csv(path) for path in (tmp_path / "out").glob("*.csv")}
    excluded = tables.pop("excluded")
    assert {name: len(table) for name, table in tables.items()} == {
        "53_0deg-550km": 40,
        "53_0deg-350km": 12,
        "70_0deg-550km": 15,
    }
    assert excluded.groupby("reason").catalog_number.agg(list).to_dict() == {
        reason: [record["NORAD_CAT_ID"] for record in records]
        for reason, records in excluded_records.items()
    }
    assert """'=HYPERLINK("a", "b")""" in excluded.name.tolist()

    import_catalog(tmp_path / "all", catalog, "--keep-all", "--keep-direct-to-cell")
    assert 47 in pd.read_csv(tmp_path / "all/53_0deg-550km.csv").catalog_number.tolist()
    assert len(pd.read_csv(tmp_path / "all/other.csv")) == 23


def test_scenario_without_regular_planes_delivers_its_traffic(tmp_path):
    records = make_shell(1, 700, 1100, 53) + make_shell(1000, 200, 1200, 88)
    import_catalog(tmp_path / "out", format_tle(records), "--duration-s=30")
    summary = read_json(run_imported_scenario(tmp_path / "out") / "stats/summary.json")
    assert summary["packets_delivered"] > 0.99 * summary["packets_created"] > 0

    arguments = ["check", tmp_path / "out/scenario.toml", "--set=lasers.topology=grid"]
    assert 'set lasers.topology = "mesh"' in run_orbitwarp(*arguments, expected_status=2).stderr


RECORD = make_record(1, 550, 53)
TLE = format_tle([RECORD])
SHELL = make_shell(0, 3, 550, 53)


def read_entries(directory, text):
    (directory / "catalog").write_text(text)
    return [
        (entry.name, entry.model.mo, entry.model.nodeo, entry.defect)
        for entry in read_catalog(directory / "catalog")
    ]


@pytest.mark.parametrize(
    "format_catalog, convert_text",
    [
        (format_tle, lambda text: "3\n" + text),
        (format_tle, lambda text: "1 3\n" + text),
        (format_tle, lambda text: text.replace("SAT", "0 SAT")),
        (format_tle, lambda text: "3\n" + re.sub(r"SAT-(\d)", r"\1 \g<0>", text)),
        (format_tle, lambda text: text.replace(" ", "\u00a0")),
        (format_omm_csv, lambda text: "Title\n" + text[1:].replace(",", ";") + ";;;\n"),
    ],
)
def test_equivalent_form_gives_the_same_entries(tmp_path, format_catalog, convert_text):
    text = format_catalog(SHELL)
    assert read_entries(tmp_path, convert_text(text)) == read_entries(tmp_path, text)


def test_metadata_of_tle_and_xml_marks_an_entry(tmp_path):
    first, second = format_tle_lines(RECORD)
    text = f"{fix_checksum(first[:62] + '4' + first[63:])}\n{second}"
    assert read_entries(tmp_path, text)[0][-1][0] == "not_sgp4"
    parameter = '<USER_DEFINED parameter="OBJECT_TYPE">DEBRIS</USER_DEFINED>'
    text = format_omm_xml([RECORD | {"userDefinedParameters": parameter}])
    assert read_entries(tmp_path, text)[0][-1][0] == "debris"


@pytest.mark.parametrize(
    "text, option, expected",
    [
        ("", "--keep-all", "out.txt: the catalog is empty"),
        (TLE[:-20], "--keep-all", "out.txt:3: expected line 2 of a TLE"),
        (TLE.replace("53.0000", "54.0000"), "--keep-all", "out.txt:3: TLE line gives its checksum"),
        (TLE.replace("53.0000", "53.OOOO"), "--keep-all", "out.txt:3: columns 9 to 16"),
        (format_omm_xml([RECORD])[:-3], "--keep-all", "out.txt: unclosed token"),
        (json.dumps([RECORD, {}]), "--keep-all", "record 2: EPOCH is missing"),
        (format_omm_csv([RECORD | {"MEAN_MOTION": "inf"}]), "--keep-all", "txt:2: MEAN_MOTION"),
        (json.dumps(make_record(1, 160, 53, BSTAR=0.01)), "--keep-all", "usable at 2027-01-02T06"),
        (TLE, "--time=tomorrow", "expected an ISO 8601 time"),
        (TLE, "--duration-s=nan", "--duration-s must be above 0"),
    ],
    ids=range(10),
)
def test_invalid_input_is_refused(tmp_path, text, option, expected):
    assert expected in import_catalog(tmp_path / "out", text, option, expected_status=2).stderr
    assert not (tmp_path / "out").exists()


def test_old_catalog_gives_a_warning_and_no_file_is_overwritten(tmp_path):
    assert "is 58 days from" in import_catalog(tmp_path / "out", TLE, "--time=2027-03-01").stderr
    files = read_files(tmp_path / "out")
    assert "already exists" in import_catalog(tmp_path / "out", TLE, expected_status=2).stderr
    assert read_files(tmp_path / "out") == files


def replace_columns(line, start_index, text):
    end_index = start_index + len(text)
    return fix_checksum(line[:start_index] + text + line[end_index:])


@pytest.mark.parametrize(
    "second_derivative, bstar, expected",
    [
        (" 00000+0", "-42000-4", -0.42e-4),
        (" 00000+0", "42000-10", 0.42e-10),
        (" 00000+0", "-4200-10", -0.42e-10),
        (" 00000+0", "        ", 0),
        ("12345-10", " 42000-4", 0.42e-4),
        ("        ", " 42000 0", 0.42),
    ],
)
def test_tle_exponent_forms_are_parsed(tmp_path, second_derivative, bstar, expected):
    first, second = format_tle_lines(RECORD)
    first = replace_columns(first, 44, f"{second_derivative} {bstar}")
    (tmp_path / "catalog").write_text(f"{first}\n{second}")
    assert read_catalog(tmp_path / "catalog")[0].model.bstar == pytest.approx(expected, abs=0)


@pytest.mark.parametrize("format_catalog", [format_tle, json.dumps])
def test_zero_mean_motion_excludes_only_its_entry(tmp_path, format_catalog):
    catalog = format_catalog([*SHELL, make_record(9, 550, 53, MEAN_MOTION=0)])
    import_catalog(tmp_path / "out", catalog)
    excluded = pd.read_csv(tmp_path / "out/excluded.csv")
    assert excluded[["catalog_number", "reason"]].values.tolist() == [[9, "too_high"]]


@pytest.mark.parametrize(
    "nearest_fields, other_fields, expected_reasons",
    [
        ({"DECAY_DATE": "2027-01-02"}, {}, {"decayed", "duplicate"}),
        ({}, {"DECAY_DATE": "2027-01-02"}, {"decayed", "duplicate"}),
        ({"OBJECT_TYPE": "DEBRIS"}, {}, {"debris", "duplicate"}),
        ({"OBJECT_NAME": "SAT [DTC]"}, {}, {"direct_to_cell", "duplicate"}),
        ({}, {"OBJECT_NAME": "SAT [DTC]"}, {"duplicate"}),
        ({"EPHEMERIS_TYPE": 4}, {}, {"not_sgp4"}),
    ],
)
def test_exclusion_of_an_object_covers_all_its_entries(
    tmp_path, nearest_fields, other_fields, expected_reasons
):
    records = [
        make_record(9, 550, 53, EPOCH="2026-12-30T00:00:00", **other_fields),
        make_record(9, 550, 53, **nearest_fields),
    ]
    import_catalog(tmp_path / "out", json.dumps(SHELL + records))
    excluded = pd.read_csv(tmp_path / "out/excluded.csv")
    assert sorted(excluded.reason) == sorted(expected_reasons)


def test_name_of_a_summary_row_is_imported(tmp_path):
    names = ["MEAN", "Total (2)", "SUB-TOTALS", "Average", "MEAN 2"]
    records = [make_record(index + 1, 550, 53, OBJECT_NAME=names[index]) for index in range(5)]
    import_catalog(tmp_path / "out", format_tle(records), "--keep-all", "--duration-s=1")
    run = run_imported_scenario(tmp_path / "out", "traffic=[]", "terminals.count=0")
    expected_names = ["1 MEAN", "2 Total (2)", "3 SUB-TOTALS", "4 Average", "MEAN 2"]
    assert export_table(run, "nodes").name[:5].tolist() == expected_names
