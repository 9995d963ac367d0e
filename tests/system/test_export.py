"""Checks export's filters, failures and captures, and stats/ against the exported packets."""

import hashlib
import io
import json
import shutil
import subprocess
from pathlib import Path

import pandas as pd
import pytest
from program import PROGRAM, REPOSITORY, run_orbitwarp

SCENARIO = Path(__file__).with_name("all_options.toml")
UDP_FLOW, PING_FLOW, TCP_FLOW = 0, 60, 70


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("export") / "run"
    run_orbitwarp("run", SCENARIO, "--output", directory, "--processes=2")
    return directory


def export_table(*arguments):
    return pd.read_csv(io.StringIO(run_orbitwarp("export", *arguments).stdout))


def decode_capture(run_directory, flow, *options):
    capture = subprocess.check_output([PROGRAM, "export", run_directory, "pcap", f"--flow={flow}"])
    checks = [f"-o{protocol}.check_checksum:TRUE" for protocol in ("ip", "udp", "tcp")]
    command = ["tshark", "-n", "-r-", "-Tfields", "-Eheader=y", *checks, *options]
    return pd.read_csv(io.BytesIO(subprocess.check_output(command, input=capture)), sep="\t")


@pytest.mark.parametrize(
    "table, time_column", [("packets", "ended_ns"), ("hops", "arrive_ns"), ("series", "time_ns")]
)
def test_filters_select_rows_of_the_full_table(run_directory, table, time_column):
    expected = export_table(run_directory, table).query(f"flow == 1 & 0.7e9 <= {time_column} < 2e9")
    actual = export_table(run_directory, table, "--flow=1", "--from-s=0.7", "--to-s=2")
    assert len(expected) > 0
    pd.testing.assert_frame_equal(actual, expected.reset_index(drop=True), check_dtype=False)


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("packet", "unknown table"),
        ("links --flow=0", "does not apply"),
        ("packets --flow=96", "does not exist"),
        ("packets --flow=-1", "expected a flow id"),
        ("packets --from-s=nan", "--from-s"),
        ("packets --from-s=2 --to-s=1", "less than"),
        ("nodes --binary", "does not apply"),
        ("pcap", "needs --flow"),
    ],
)
def test_bad_usage_is_refused_before_any_output(run_directory, arguments, message):
    result = run_orbitwarp("export", run_directory, *arguments.split(), expected_status=2)
    assert message in result.stderr
    assert result.stdout == ""


def test_closed_pipe_ends_quietly(run_directory):
    command = [PROGRAM, "export", run_directory, "hops"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdout.close()
        assert (process.stderr.read(), process.wait()) == (b"", 0)


def test_names_stay_text_and_need_no_input_files(tmp_path):
    sites = 'name,latitude_deg,longitude_deg\n=1+1,0.1,200\n"a,""b""",0,0\n'
    (tmp_path / "sites.csv").write_text(sites)
    (tmp_path / "names.toml").write_text(
        'duration_s = 1\nterminals.file = "sites.csv"\n'
        "shells = [{planes = 1, satellites_per_plane = 1, altitude_km = 500, inclination_deg = 0}]"
    )
    run_orbitwarp("run", tmp_path / "names.toml", "--output", tmp_path / "run")
    run_orbitwarp("verify", tmp_path / "run")
    shutil.rmtree(tmp_path / "run/input")
    nodes = export_table(tmp_path / "run", "nodes")[["name", "longitude_deg"]]
    assert nodes.values.tolist()[1:] == [["'=1+1", 200], ['a,"b"', 0]]


@pytest.mark.parametrize(
    "flow, protocol", [(UDP_FLOW, "udp"), (PING_FLOW, "icmp"), (TCP_FLOW, "tcp")]
)
def test_tshark_decodes_every_saved_packet(run_directory, flow, protocol):
    is_valid = f"-Yip.checksum.status == 1 && {protocol}.checksum.status == 1 && !_ws.malformed"
    frames = decode_capture(run_directory, flow, is_valid, "-eframe.time_epoch", "-eframe.len")
    packets = export_table(run_directory, "packets", f"--flow={flow}")
    assert list((frames["frame.time_epoch"] * 1e9).round()) == sorted(packets.created_ns)
    assert frames["frame.len"].sum() == packets.size_bytes.sum() > 0


def test_capture_has_contiguous_tcp_sequence_numbers(run_directory):
    frames = decode_capture(run_directory, TCP_FLOW, "-Ytcp.len > 0", "-etcp.seq")
    sequence_numbers = sorted(set(frames["tcp.seq"]))
    assert len(sequence_numbers) >= 10
    assert sequence_numbers == [1 + 1160 * index for index in range(len(sequence_numbers))]


def test_statistics_agree_with_the_packets(run_directory):
    delivered = export_table(run_directory, "packets").query("outcome == 'delivered'")
    tcp_flows = export_table(run_directory, "tcp").flow
    is_ack = delivered.flow.isin(tcp_flows) & (delivered.packet % 2 == 1)
    delivered = delivered[~is_ack].sort_values(["ended_ns", "packet"])
    delays = delivered.ended_ns - delivered.created_ns
    variations = delays.groupby([delivered.flow, delivered.source]).diff().abs()
    total = json.loads((run_directory / "stats/summary.json").read_text())["total"]
    assert total["delay_ns"]["mean"] == int(delays.mean())
    assert total["delay_ns"]["p50"] == pytest.approx(delays.median(), rel=0.004)
    assert total["jitter_ns"] == int(variations.mean())
    flows = pd.read_csv(run_directory / "stats/flows.csv").query("packets_delivered > 0")
    assert list(flows.max_delay_ns) == list(delays.groupby(delivered.flow).max())


def test_stored_sample_exports_the_same_tables():
    """Every release must pass this without regenerating the sample."""
    sample = REPOSITORY / "tests/samples/run-v1"
    for line in (sample / "export-sha256.txt").read_text().splitlines():
        table, expected = line.split()
        output = run_orbitwarp("export", sample, table).stdout
        assert hashlib.sha256(output.encode()).hexdigest() == expected, table
