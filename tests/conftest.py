"""Removes the caller's settings from the environment of every test and of its subprocesses."""

import os
import re

# These configure the program, or a tool that the tests run.
CALLER_SETTING = re.compile(
    r"(ORBITWARP|ETCD|ETCDCTL|CMAKE|GIT|PIP)_.*|(C|CXX|LD|MAKE)FLAGS|(HTTPS?|ALL)_PROXY",
    re.IGNORECASE,
)


def remove_caller_settings():
    for name in list(os.environ):
        if CALLER_SETTING.fullmatch(name) and name != "ORBITWARP_BUILD_DIRECTORY":
            del os.environ[name]
    os.environ["PIP_CONFIG_FILE"] = os.devnull


# On import, because the conftest.py of a subdirectory then sets variables of its own.
remove_caller_settings()
