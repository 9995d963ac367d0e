"""Fits the simulator's orbits, which are ellipses with J2 drift, to sampled positions.

An orbit is a row of six parameters that stay defined for a circle: the semi-major axis in km, the
two components of the eccentricity vector, and in radians the inclination, the right ascension of
the ascending node (RAAN) and the mean argument of latitude.
"""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

FloatArray: TypeAlias = NDArray[np.float64]

EARTH_RADIUS_KM = 6378.137
GRAVITATIONAL_PARAMETER = 398600.4418
_J2 = 1.08262668e-3

ELEMENT_COLUMNS = (
    "semi_major_axis_km",
    "eccentricity",
    "inclination_deg",
    "raan_deg",
    "argument_of_perigee_deg",
    "mean_anomaly_deg",
)

_MAX_ECCENTRICITY = 0.95
_MAX_KEPLER_ITERATIONS = 30
_FIT_ITERATIONS = 4
# By parameter: a change that moves a low satellite by about a metre.
_DIFFERENCE_STEPS = np.array([1e-3, 1e-7, 1e-7, 1e-7, 1e-7, 1e-7])


def _solve_kepler_equation(mean_anomaly: FloatArray, eccentricity: FloatArray) -> FloatArray:
    anomaly: FloatArray = mean_anomaly + 0.85 * eccentricity * np.sign(np.sin(mean_anomaly))
    for _ in range(_MAX_KEPLER_ITERATIONS):
        residual = anomaly - eccentricity * np.sin(anomaly) - mean_anomaly
        if np.abs(residual).max() < 1e-11:
            break
        anomaly -= residual / (1 - eccentricity * np.cos(anomaly))
    return anomaly


def compute_positions(orbits: FloatArray, times_s: FloatArray) -> FloatArray:
    """Returns inertial positions in km, indexed by orbit, time and axis."""
    axis_km, eccentricity_x, eccentricity_y, inclination, raan, latitude = orbits.T[:, :, None]
    # The limits keep a diverging fit finite.
    axis_km = np.maximum(axis_km, EARTH_RADIUS_KM)
    eccentricity = np.minimum(np.hypot(eccentricity_x, eccentricity_y), _MAX_ECCENTRICITY)
    perigee = np.arctan2(eccentricity_y, eccentricity_x)
    axis_ratio = np.sqrt(1 - eccentricity**2)
    angle = np.sqrt(GRAVITATIONAL_PARAMETER / axis_km**3) * times_s
    drift = 1.5 * _J2 * (EARTH_RADIUS_KM / (axis_km * axis_ratio**2)) ** 2 * angle
    sine, cosine = np.sin(inclination), np.cos(inclination)
    anomaly = _solve_kepler_equation(
        latitude - perigee + angle - drift * axis_ratio * (0.5 - 0.75 * sine**2), eccentricity
    )
    in_plane = axis_km * (np.cos(anomaly) - eccentricity + 1j * axis_ratio * np.sin(anomaly))
    in_plane *= np.exp(1j * (perigee + drift * (2 - 2.5 * sine**2)))
    equatorial = (in_plane.real + 1j * cosine * in_plane.imag) * np.exp(
        1j * (raan - drift * cosine)
    )
    return np.stack([equatorial.real, equatorial.imag, sine * in_plane.imag], axis=-1)


def compute_osculating_orbits(positions_km: FloatArray, velocities: FloatArray) -> FloatArray:
    """Returns the two-body orbit of each position and velocity, which is in km/s."""
    momentum = np.cross(positions_km, velocities)
    normal = momentum / np.linalg.norm(momentum, axis=1, keepdims=True)
    raan = np.arctan2(normal[:, 0], -normal[:, 1])
    node = np.stack([np.cos(raan), np.sin(raan), np.zeros_like(raan)], axis=1)
    # The dot product with this gives a complex coordinate in the orbital plane.
    plane_basis = node + 1j * np.cross(normal, node)
    position = (positions_km * plane_basis).sum(axis=1)
    eccentricity_vector = (np.cross(velocities, momentum) * plane_basis).sum(
        axis=1
    ) / GRAVITATIONAL_PARAMETER - position / np.abs(position)
    eccentricity = np.minimum(np.abs(eccentricity_vector), _MAX_ECCENTRICITY)
    perigee = np.angle(eccentricity_vector)
    true_anomaly = np.angle(position) - perigee
    anomaly = np.arctan2(
        np.sqrt(1 - eccentricity**2) * np.sin(true_anomaly), eccentricity + np.cos(true_anomaly)
    )
    inverse_axis = 2 / np.abs(position) - (velocities**2).sum(axis=1) / GRAVITATIONAL_PARAMETER
    return np.column_stack(
        [
            1 / inverse_axis,
            eccentricity_vector.real,
            eccentricity_vector.imag,
            np.arccos(normal[:, 2]),
            raan,
            perigee + anomaly - eccentricity * np.sin(anomaly),
        ]
    )


def fit_orbits(
    initial_orbits: FloatArray, times_s: FloatArray, positions_km: FloatArray
) -> FloatArray:
    """Minimizes each orbit's squared position error, with Gauss-Newton steps on all at once."""
    orbits = initial_orbits.copy()
    for _ in range(_FIT_ITERATIONS):
        fitted_km = compute_positions(orbits, times_s)
        differences = [
            compute_positions(orbits + step, times_s) - fitted_km
            for step in np.diag(_DIFFERENCE_STEPS)
        ]
        jacobians = np.stack(differences, axis=-1).reshape(len(orbits), -1, 6)
        residuals = (positions_km - fitted_km).reshape(len(orbits), -1, 1)
        # An equatorial orbit has no node, so its Jacobian is singular.
        orbits += (np.linalg.pinv(jacobians, rcond=1e-7) @ residuals)[:, :, 0] * _DIFFERENCE_STEPS
    return orbits


def convert_to_elements(orbits: FloatArray) -> FloatArray:
    """Returns one row of ELEMENT_COLUMNS per orbit."""
    axis_km, eccentricity_x, eccentricity_y, inclination, raan, latitude = orbits.T
    perigee = np.arctan2(eccentricity_y, eccentricity_x)
    # A negative inclination is a positive one with the two nodes exchanged.
    node_offset = np.where(np.sin(inclination) < 0, np.pi, 0)
    angles = [
        np.arccos(np.cos(inclination)),
        raan + node_offset,
        perigee + node_offset,
        latitude - perigee,
    ]
    return np.column_stack(
        [axis_km, np.hypot(eccentricity_x, eccentricity_y), *(np.degrees(angles) % 360)]
    )
