"""Calls a function of a test module in new namespaces, as IsolatedCluster requires."""

import importlib
import json
import os
import subprocess
import sys
from pathlib import Path

from isolated_cluster import enter_namespaces


def call_in_namespaces(function, directory):
    """Returns `function(directory)`, which passes through JSON."""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, __file__, function.__module__, function.__name__, directory]
    return json.loads(subprocess.check_output(command, env=environment))


if __name__ == "__main__":
    enter_namespaces()
    module_name, function_name, path = sys.argv[1:]
    print(json.dumps(getattr(importlib.import_module(module_name), function_name)(Path(path))))
