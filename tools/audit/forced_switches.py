"""Keeps the runs of an IsolatedCluster switching between its nodes."""

import random
import threading
import time

from isolated_cluster import IsolatedCluster

SWITCH_INTERVAL_S = 2


def start_forced_switches(cluster: IsolatedCluster, seed: int) -> None:
    """Until the program ends, all runs move to other seeded nodes every few seconds."""

    def write_failpoints() -> None:
        generator = random.Random(seed)
        while True:
            indices = generator.sample(range(len(cluster.nodes)), generator.randint(1, 3))
            for node in cluster.nodes.values():
                path = node.failpoint_directory / "switch_to_nodes"
                path.write_text(str(sum(1 << index for index in indices)))
            time.sleep(SWITCH_INTERVAL_S)

    threading.Thread(target=write_failpoints, daemon=True).start()
