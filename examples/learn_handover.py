#!/usr/bin/env python3
"""Learns a handover policy with REINFORCE, and compares it with built-in schemes on new seeds.

All terminals share one linear score of a candidate's features. A terminal's reward is minus the
loss of its own flows. A new link drops packets for half a second, so handovers have a cost.
"""

import argparse
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import orbitwarp

Array = NDArray[Any]

SETTINGS: dict[str, orbitwarp.SettingValue] = {
    "start_time_s": "random",
    "terminals.setup_ms": 500,
    "terminals.during_setup": "drop",
}
FEATURE_NAMES = ["elevation", "remaining visibility", "load", "is current"]
FIRST_TRAINING_SEED = 1000
STEP_LENGTH = 0.5
DISCOUNT = 0.7


def compute_features(observation: dict[str, Array]) -> Array:
    """Returns an array by terminal, candidate and feature."""
    columns = np.arange(observation["mask"].shape[1])
    features = [
        observation["elevation_deg"] / 90,
        observation["remaining_visibility_s"] / 300,
        observation["load"],
        columns == observation["current"][:, None],
    ]
    return np.stack(features, axis=2)


def compute_rewards(info: dict[str, Any], first_terminal: int, terminal_count: int) -> Array:
    flows = info["flows"]
    sites = np.concatenate([flows["source"], flows["destination"]])
    dropped, delivered = (
        np.bincount(sites, np.tile(flows[name], 2), first_terminal + terminal_count)
        for name in ("packets_dropped", "packets_delivered")
    )
    losses: Array = dropped / np.maximum(dropped + delivered, 1)
    return -losses[first_terminal:]


def estimate_gradient(environment: orbitwarp.Environment, weights: Array, seed: int) -> Array:
    """Runs one episode with actions drawn from the softmax of the scores."""
    generator = np.random.default_rng(seed)
    observation, _ = environment.reset(seed=seed)
    score_gradients, rewards = [], []
    for _ in range(environment.epoch_count):
        features = compute_features(observation)
        scores = np.where(observation["mask"], features @ weights, -np.inf)
        scores[~observation["mask"][:, 0], 0] = 0  # A terminal without candidates takes column 0.
        probabilities = np.exp(scores - scores.max(axis=1, keepdims=True))
        probabilities /= probabilities.sum(axis=1, keepdims=True)
        action = (scores + generator.gumbel(size=scores.shape)).argmax(axis=1)
        mean_features = np.einsum("tc,tcf->tf", probabilities, features)
        score_gradients.append(features[np.arange(len(action)), action] - mean_features)
        observation, _, _, _, info = environment.step(action)
        rewards.append(compute_rewards(info, environment.first_terminal, len(action)))

    returns = np.array(rewards)
    print(f"seed {seed}: mean loss of a terminal {-100 * returns.mean():.2f}%")
    for epoch in reversed(range(len(returns) - 1)):
        returns[epoch] += DISCOUNT * returns[epoch + 1]
    advantages = (returns - returns.mean(axis=1, keepdims=True)) / (returns.std() + 1e-12)
    return np.asarray((advantages[..., None] * np.array(score_gradients)).mean(axis=(0, 1)))


def run_greedy_episode(environment: orbitwarp.Environment, weights: Array, seed: int) -> None:
    observation, _ = environment.reset(seed=seed)
    for _ in range(environment.epoch_count):
        scores = np.where(observation["mask"], compute_features(observation) @ weights, -np.inf)
        observation = environment.step(scores.argmax(axis=1))[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output", type=Path, help="the directory for the runs and the report")
    parser.add_argument("--episodes", type=int, default=30, help="the length of the training")
    options = parser.parse_args()

    weights = np.zeros(len(FEATURE_NAMES))
    with orbitwarp.Environment(options.scenario, settings=SETTINGS) as environment:
        for seed in range(FIRST_TRAINING_SEED, FIRST_TRAINING_SEED + options.episodes):
            gradient = estimate_gradient(environment, weights, seed)
            weights += STEP_LENGTH * gradient / (np.linalg.norm(gradient) + 1e-12)
    print("weights:", dict(zip(FEATURE_NAMES, weights.round(2).tolist())))

    baselines = orbitwarp.sweep(
        options.scenario,
        options.output / "built-in",
        vary={"handover.scheme": ["random", "highest_elevation"]},
        seeds=5,
        settings=SETTINGS,
        quiet=True,
    )
    with orbitwarp.Environment(
        options.scenario, output=options.output / "learned", settings=SETTINGS
    ) as environment:
        for seed in baselines.list_runs()["seed"].unique().tolist():
            run_greedy_episode(environment, weights, seed)
    results = orbitwarp.compare(baselines, *environment.runs, report=options.output / "report.html")
    losses = results.query("traffic == '(all)' and metric == 'loss_percent'")
    print(losses[["label", "metric", "mean", "verdict"]].to_string(index=False))


if __name__ == "__main__":
    main()
