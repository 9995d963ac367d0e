"""Statistics of delay probes around the boundaries of 15 s epochs."""

import csv
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

EPOCH_S = 15
PROBE_INTERVAL_MS = 10
# A probe is at a boundary if it is sent this near to it.
BOUNDARY_WINDOW_S = 0.3
# Nearly all windows of that length between the boundaries have a lower peak.
MIN_SPIKE_MS = 40
# Starlink reconfigures at 12, 27, 42 and 57 s of each minute.
IRTT_BOUNDARY_S = 12
LEOCC_BOUNDARY_S = 8.687


class ProbeSeries(NamedTuple):
    """The boundaries are at the multiples of EPOCH_S. The delay of a lost probe is NaN."""

    times_s: Array
    delays_ms: Array

    def get_half(self, index: int) -> "ProbeSeries":
        return ProbeSeries(*(np.array_split(column, 2)[index] for column in self))

    def find_boundary_probes(self) -> NDArray[np.bool_]:
        phases_s: Array = (self.times_s + BOUNDARY_WINDOW_S) % EPOCH_S
        return phases_s < 2 * BOUNDARY_WINDOW_S

    def list_spikes_ms(self) -> Array:
        """By boundary: its greatest delay, less the higher median of the seconds beside it."""
        spikes_ms = []
        first_s = np.ceil((self.times_s[0] + 2) / EPOCH_S) * EPOCH_S
        for boundary_s in np.arange(first_s, self.times_s[-1] - 2, EPOCH_S):
            edges_s = boundary_s + np.array([-2, -BOUNDARY_WINDOW_S, BOUNDARY_WINDOW_S, 2])
            _, *parts, _ = np.split(self.delays_ms, np.searchsorted(self.times_s, edges_s))
            before, peak, after = (part[~np.isnan(part)] for part in parts)
            if min(len(before), len(peak), len(after)) > 0:
                spikes_ms.append(peak.max() - max(np.median(before), np.median(after)))
        return np.array(spikes_ms)

    def compute_loss(self, is_at_boundary: bool) -> float:
        return float(np.isnan(self.delays_ms[self.find_boundary_probes() == is_at_boundary]).mean())

    def compute_mean_change_ms(self) -> float:
        """Between consecutive probes, away from the boundaries."""
        changes_ms = np.abs(np.diff(self.delays_ms))[~self.find_boundary_probes()[1:]]
        return float(np.nanmean(changes_ms))

    def compute_loss_persistence(self) -> float:
        """The chance that a loss away from the boundaries is followed by another."""
        is_lost = np.isnan(self.delays_ms)
        return float(is_lost[1:][(is_lost & ~self.find_boundary_probes())[:-1]].mean())


class PingSeries(NamedTuple):
    round_trip: ProbeSeries
    uplink: ProbeSeries
    # Only the probes that the uplink delivered.
    downlink: ProbeSeries

    def get_half(self, index: int) -> "PingSeries":
        return PingSeries(*(series.get_half(index) for series in self))


def make_ping_series(times_s: Array, uplink_ms: Array, downlink_ms: Array) -> PingSeries:
    has_echo = ~np.isnan(uplink_ms)
    return PingSeries(
        ProbeSeries(times_s, uplink_ms + downlink_ms),
        ProbeSeries(times_s, uplink_ms),
        ProbeSeries(times_s[has_echo], downlink_ms[has_echo]),
    )


def read_irtt_trace(path: Path) -> PingSeries:
    """The direction that lost a probe has the delay -1, and the other one has 0."""
    rows = np.loadtxt(path, delimiter=",", skiprows=1)
    times_s = rows[:, 0] / 1e9 - IRTT_BOUNDARY_S
    uplink_ms, downlink_ms = (np.where(rows[:, i] > 0, rows[:, i], np.nan) for i in (2, 3))
    # The uplink delay of a lost echo is unknown, so it takes that of its neighbors.
    is_known = rows[:, 2] > 0
    estimates_ms = np.interp(times_s, times_s[is_known], uplink_ms[is_known])
    return make_ping_series(times_s, np.where(rows[:, 3] < 0, estimates_ms, uplink_ms), downlink_ms)


def read_leocc_delays(path: Path) -> ProbeSeries:
    """Each line is half of a round-trip time."""
    delays_ms = 2 * np.loadtxt(path)
    times_s = np.arange(len(delays_ms)) * PROBE_INTERVAL_MS / 1000 - LEOCC_BOUNDARY_S
    return ProbeSeries(times_s, delays_ms)


def read_leocc_rates_mbps(path: Path) -> Array:
    """By epoch: the median rate of its whole seconds in a Mahimahi trace."""
    times_s = np.loadtxt(path) / 1000 + EPOCH_S - LEOCC_BOUNDARY_S
    counts = np.bincount(times_s.astype(int))
    rates_mbps = np.where(counts > 0, counts * 1500 * 8e-6, np.nan)
    epochs = np.split(rates_mbps, range(EPOCH_S, len(counts), EPOCH_S))
    return np.array([np.nanmedian(epoch) for epoch in epochs])


def read_wetlinks_rates_mbps(path: Path) -> Array:
    """The mean download rate of each measurement of 15 s."""
    with path.open() as file:
        fields = [row["download"] for row in csv.DictReader(file)]
    return np.array([float(field) / 1e6 for field in fields if field])
