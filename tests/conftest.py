"""Isolates the tests from the caller's settings, and removes the files of those that pass."""

import os
import re
import shutil

import pytest

pytest_plugins = ["isolation", "scheduling"]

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


@pytest.hookimpl(hookwrapper=True)
def pytest_fixture_setup(fixturedef, request):
    """Empties a fixture's temporary directories after its teardown, unless a test failed meanwhile.

    Each cluster leaves 400 MB, and the whole suite would leave 25 GB.
    """
    if "tmp_path_factory" not in fixturedef.argnames:
        yield
        return
    base_directory = request.getfixturevalue("tmp_path_factory").getbasetemp()
    earlier_paths = set(base_directory.iterdir())
    failure_count = request.session.testsfailed
    directories = []

    def empty_directories():
        if request.session.testsfailed == failure_count:
            for directory in directories:
                shutil.rmtree(directory, ignore_errors=True)
                # pytest would otherwise give the name to a later test.
                directory.mkdir(exist_ok=True)

    request.addfinalizer(empty_directories)
    yield
    new_paths = set(base_directory.iterdir()) - earlier_paths
    directories.extend(path for path in new_paths if not path.is_symlink())
