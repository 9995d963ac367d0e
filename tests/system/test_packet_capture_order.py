"""The order of the packets in `export pcap`."""

import struct
import subprocess

import pytest
from program import PROGRAM
from small_runs import export_table, run_scenario


def read_timestamps_ns(run, *options):
    capture = subprocess.check_output([PROGRAM, "export", run, "pcap", *options])
    offset, timestamps_ns = 24, []
    while offset < len(capture):
        seconds, nanoseconds, size_bytes = struct.unpack_from("<3I", capture, offset)
        timestamps_ns.append(seconds * 10**9 + nanoseconds)
        offset += 16 + size_bytes
    return timestamps_ns


@pytest.mark.parametrize(
    "protocol, packet_sample",
    [
        ('protocol="ping", rate_pps=500, packet_bytes=100', 1),
        ('protocol="ping", rate_pps=500, packet_bytes=100', 2),
        ('protocol="tcp", send_jitter_ms=20', 1),
    ],
)
def test_capture_has_every_saved_packet_in_time_order(tmp_path, protocol, packet_sample):
    settings = ["duration_s=50", "gateways.count=0", "terminals={count=20, uplink_mbps=1}"]
    settings.append(f'traffic=[{{name="a", pattern="terminal_pairs", flows=6, {protocol}}}]')
    run = run_scenario(tmp_path / "run", *settings, f"output.packet_sample={packet_sample}")
    for flow in range(6):
        options = [f"--flow={flow}", "--from-s=14"]
        expected_ns = sorted(export_table(run, "packets", *options).created_ns)
        assert read_timestamps_ns(run, *options) == expected_ns
