"""The installed product works outside the checkout."""

import gzip
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from markdown_links import list_broken_links
from program import PROGRAM, REPOSITORY, run_orbitwarp

pytestmark = pytest.mark.release_only

UNSHARE = "unshare --map-root-user --mount --net --pid --kill-child --mount-proc".split()
LIBRARY_DIRECTORY = Path("/lib/x86_64-linux-gnu")
BASE_LIBRARIES = ["libc.so.6", "libm.so.6"]
# With glibc 2.28, its headers or those of libstdc++ replace these symbols by others.
REPLACED_SYMBOL = re.compile(r"[fl]?stat(at)?(64)?|__libc_single_threaded|pthread_\w+_clock\w+")


def run_command(*arguments, **options):
    subprocess.run(arguments, check=True, timeout=3600, **options)


def use_installed_copy(prefix, working_directory, *other_checkouts):
    script = shutil.copy(Path(__file__).with_name("use_installed_copy.sh"), working_directory)
    run_command(*UNSHARE, script, prefix, REPOSITORY, *other_checkouts, cwd=working_directory)


def unpack_tarball(package_directory, prefix):
    prefix.mkdir(parents=True)
    (tarball,) = package_directory.glob("*.tar.gz")
    run_command("tar", "--strip-components=1", "-C", prefix, "-xf", tarball)


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("dist")
    run_command(REPOSITORY / "scripts/package", "--skip-build", directory)
    return directory


def test_tarball_works_at_any_path(package_directory, tmp_path):
    prefix = tmp_path / "moved prefix"
    unpack_tarball(package_directory, prefix)
    use_installed_copy(prefix, tmp_path, package_directory)
    licenses = {path.name for path in (prefix / "share/doc/orbitwarp/third-party").iterdir()}
    assert {"etcd-server.copyright", "libssl3.copyright", "cities.md"} <= licenses


def test_installed_manual_links_only_to_installed_files(package_directory, tmp_path):
    unpack_tarball(package_directory, tmp_path / "prefix")
    assert list_broken_links(tmp_path / "prefix/share/doc/orbitwarp") == []


def test_installed_wheel_has_the_version_that_the_manual_names(package_directory, tmp_path):
    unpack_tarball(package_directory, tmp_path / "prefix")
    version = run_orbitwarp("--version").stdout.strip()
    wheel = f"share/orbitwarp/orbitwarp-{version}-py3-none-any.whl"
    assert wheel in (REPOSITORY / "docs/installation.md").read_text()
    install = ["-m", "pip", "install", "--no-index", "--no-deps", "--target", tmp_path / "python"]
    run_command(sys.executable, *install, tmp_path / "prefix" / wheel)
    run_command(sys.executable, "-E", "-m", "orbitwarp", "--help", cwd=tmp_path / "python")


def test_tarball_needs_only_the_base_libraries(package_directory, tmp_path):
    unpack_tarball(package_directory, tmp_path / "opt")
    for directory in ["dev", "lib", "lib64", "proc", "tmp"]:
        (tmp_path / directory).mkdir()
    shutil.copy("/lib64/ld-linux-x86-64.so.2", tmp_path / "lib64")
    for library in BASE_LIBRARIES:
        shutil.copy(LIBRARY_DIRECTORY / library, tmp_path / "lib")

    in_root = [*UNSHARE, "--root", tmp_path]
    run_command(*in_root, "/opt/libexec/orbitwarp/etcd", "--version")
    scenario = "/opt/share/orbitwarp/scenarios/small.toml"
    run_command(*in_root, "/opt/bin/orbitwarp", "run", scenario, "--processes=2", "--output=/out")
    assert json.loads((tmp_path / "out/stats/summary.json").read_text())["packets_delivered"] > 0


def list_glibc_symbols(*paths):
    """Returns the name and glibc's minor version for each symbol that `paths` use or define."""
    symbols = subprocess.check_output(["nm", "--dynamic", *paths], text=True)
    return [(name, int(minor)) for name, minor in re.findall(r"(\w+)@+GLIBC_2\.(\d+)", symbols)]


def test_program_calls_no_function_that_glibc_2_28_lacks():
    """The other tests use Debian's glibc, so they pass even if the tarball cannot be built."""
    glibc_symbols = list_glibc_symbols(*(LIBRARY_DIRECTORY / name for name in BASE_LIBRARIES))
    old_names = {name for name, minor in glibc_symbols if minor <= 28}
    used_names = {name for name, _ in list_glibc_symbols(PROGRAM)}
    assert "pthread_create" in used_names and "gettid" not in old_names
    assert [name for name in used_names - old_names if not REPLACED_SYMBOL.fullmatch(name)] == []


def test_debian_package_works(package_directory, tmp_path):
    (package,) = package_directory.glob("*.deb")
    run_command("apt-get", "--simulate", "install", package)
    root = tmp_path / "root"
    (root / "var/lib/dpkg").mkdir(parents=True)
    # The private root has an empty package database, so apt has checked the dependencies instead.
    install = ["dpkg", f"--root={root}", "--log=/dev/null", "--force-depends", "--install", package]
    run_command(*UNSHARE, *install, env=os.environ | {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"})
    use_installed_copy(root / "usr", tmp_path)
    assert (root / "usr/lib/systemd/system/orbitwarp-node@.service").exists()
    changelog = gzip.decompress((root / "usr/share/doc/orbitwarp/changelog.gz").read_bytes())
    assert changelog == (REPOSITORY / "CHANGELOG.md").read_bytes()
    manual_page = gzip.decompress((root / "usr/share/man/man1/orbitwarp.1.gz").read_bytes())
    assert b".SS orbitwarp cluster init" in manual_page and rb"\-\-priority" in manual_page


def test_clone_of_a_git_url_works(tmp_path):
    clone = tmp_path / "clone"
    run_command("git", "clone", "--quiet", REPOSITORY.as_uri(), clone)
    run_command(clone / "scripts/build")
    run_command("cmake", "--install", clone / "build/release", "--prefix", tmp_path / "prefix")
    use_installed_copy(tmp_path / "prefix", tmp_path, clone)
