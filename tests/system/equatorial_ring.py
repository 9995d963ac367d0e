"""A network that is simple enough to work out each packet's path from the model.

24 satellites circle the equator at 1,000 km. Satellite `s` starts at longitude `15 * s` and drifts
east by 0.0529 degrees per second. A site sees the satellites within 13 degrees of its longitude.
The terminal "source" stays on satellite 0. The terminal "target" starts just east of the midpoint
between satellites 2 and 3, so it has one handover, from 3 to 2, at 1 s. Epochs last 1 s.
"""

import io
import json

import pandas as pd
from program import run_orbitwarp

SECOND = 10**9
MILLISECOND = 10**6
SOURCE = 24
TARGET = 25

TERMINALS = "name,latitude_deg,longitude_deg\nsource,0,0\ntarget,0,37.526\n"
PAIR = 'pattern = "pairs"\npairs = [["source", "target"]]\n'
# One packet every 2 ms.
PERIODIC_TRAFFIC = PAIR + 'arrivals = "periodic"\ntiming_noise = false\nrate_pps = 500\n'
SCENARIO = """
duration_s = 4
epoch_s = 1
output.hop_sample = 1
terminals.file = "terminals.csv"
shells = [{ planes = 1, satellites_per_plane = 24, altitude_km = 1000, inclination_deg = 0 }]
[[traffic]]
name = "flow"
"""


class RingRun:
    """A finished run. `settings` are `--set` values, and `tables` is more TOML."""

    def __init__(
        self, directory, *settings, traffic=PERIODIC_TRAFFIC, tables="", terminals=TERMINALS
    ):
        scenario = directory / "ring.toml"
        scenario.write_text(f"{SCENARIO}{traffic}\n{tables}")
        (directory / "terminals.csv").write_text(terminals)
        self.output_directory = directory / "output"
        options = ["--processes=2", *(f"--set={setting}" for setting in settings)]
        run_orbitwarp("run", scenario, "--output", self.output_directory, *options)

    def export_table(self, table):
        text = run_orbitwarp("export", self.output_directory, table).stdout
        return pd.read_csv(io.StringIO(text))

    def read_summary(self):
        return json.loads((self.output_directory / "stats/summary.json").read_text())

    def export_packets(self):
        """Returns the packets, with a `path` column of the nodes at which each one arrived."""
        paths = self.export_table("hops").groupby(["flow", "packet"]).to_node.agg(tuple)
        return self.export_table("packets").join(paths.rename("path"), on=["flow", "packet"])
