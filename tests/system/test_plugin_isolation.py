"""A plugin executes its own code and data, and is treated like a built-in scheme."""

import json
import re
import shutil
import subprocess

import pytest
from plugin_projects import build_new_plugin
from program import PROGRAM, REPOSITORY, SCENARIOS, run_orbitwarp, wait_until
from studies import read_summary

from orbitwarp import Environment

SCHEME_KEYS = {
    "routing": ["routing.scheme"],
    "handover": ["handover.scheme", "gateways.handover"],
    "topology": ["lasers.topology"],
}
# Each library has its own value of the inline variable kScale.
SCALED_SCORE_SOURCE = """
#include <orbitwarp/handover.h>
using namespace orbitwarp;
inline double kScale = SCALE;
struct Scaled : HandoverScheme {
  static SchemeDescription describe_scheme() { return {.name = NAME}; }
  void choose_satellites(const HandoverContext&, SiteSelection& selection) const override {
    selection.select_best_satellites(
        [&](NodeId satellite) { return kScale * selection.get_range_km(satellite); });
  }
};
ORBITWARP_REGISTER_SCHEME(Scaled);
"""


def compile_libraries(*commands):
    """Each command is a library's path and further arguments. CMake is not used, so that no result
    depends on an option of the package."""
    options = ["-std=c++20", "-shared", "-fPIC", "-ffp-contract=off", f"-I{REPOSITORY}/include"]
    processes = [subprocess.Popen(["c++", *options, "-o", *command]) for command in commands]
    assert [process.wait() for process in processes] == [0] * len(processes)


def format_plugins(*libraries):
    return f"--set=plugins={json.dumps(list(map(str, libraries)))}"


def compute_digests(output_directory, *arguments):
    options = ["--set=duration_s=45", "--processes=1", "--output", output_directory]
    run_orbitwarp("run", SCENARIOS / "small.toml", *options, *arguments)
    summary = read_summary(output_directory)
    shutil.rmtree(output_directory)
    return summary["digest"], summary.get("control_digest")


def copy_built_in_schemes(directory, suffix, edit_source=str):
    """Returns one source file with all built-in schemes, whose names end with `suffix`."""
    shutil.copytree(REPOSITORY / "src/model/schemes", directory)
    for path in [*directory.rglob("*.cpp"), *directory.rglob("*.h")]:
        text = re.sub(r'(return \{\s*\.name = "\w+)"', rf'\1{suffix}"', path.read_text())
        if path.suffix == ".cpp" and "ORBITWARP_REGISTER_SCHEME" in text:
            # External linkage, as the classes of most plugins have.
            head, _, tail = text.rpartition("namespace {")
            text = f"{head}namespace {path.parent.name}_{path.stem} {{{tail}"
        path.write_text(edit_source(text))
    source = directory / "schemes.cpp"
    source.write_text("".join(f'#include "{path}"\n' for path in sorted(directory.rglob("*.cpp"))))
    return source


def edit_constants_and_overrides(text):
    text = re.sub(r"(constexpr [\w:]+ k\w+ = )(?=\d)", r"\g<1>1 + ", text)
    return text.replace(" override {", ' override { throw "edited";')


def record_actions(output_directory, control):
    """Returns the action file of an episode of three epochs."""
    options = {"settings": {"duration_s": 45}, "output": output_directory}
    with Environment(SCENARIOS / "small.toml", control, **options) as environment:
        mask = environment.reset(seed=1)[0]["mask"]
        for _ in range(environment.epoch_count):
            is_routing = control == "routing"
            environment.step([1 if is_routing else Environment.RANDOM_CANDIDATE] * len(mask))
    (action_file,) = output_directory.glob("input/*actions*")
    return action_file


def select_scheme(kind, name, action_file):
    if action_file:
        return [f"--set={kind}.scheme={name}", f"--set={kind}.{name}.actions={action_file}"]
    if kind == "application":
        table = f'name = "a", application = "{name}", pattern = "from_gateway", flows = 20'
        return [f"--set=traffic=[{{{table}}}]"]
    if kind == "congestion":
        table = 'name = "a", protocol = "tcp", pattern = "from_gateway", flows = 2'
        return [f'--set=traffic=[{{{table}, congestion_control = "{name}"}}]']
    return [f"--set={key}={name}" for key in SCHEME_KEYS[kind]]


@pytest.mark.long_running
@pytest.mark.release_only
def test_copy_of_each_built_in_scheme_gives_its_digest(tmp_path):
    copy, edited = tmp_path / "copy.so", tmp_path / "edited.so"
    compile_libraries(
        [copy, copy_built_in_schemes(tmp_path / "copy", "_copy")],
        [edited, copy_built_in_schemes(tmp_path / "edit", "_edit", edit_constants_and_overrides)],
    )
    schemes = re.findall(r"^(\w+) (\w+) \(version", run_orbitwarp("schemes").stdout, re.MULTILINE)
    assert len(schemes) > 20
    for kind, name in schemes:
        action_file = record_actions(tmp_path / kind, kind) if name == "replay" else None
        expected = compute_digests(tmp_path / "run", *select_scheme(kind, name, action_file))
        settings = select_scheme(kind, f"{name}_copy", action_file)
        for plugins in (format_plugins(copy), format_plugins(edited, copy)):
            assert compute_digests(tmp_path / "run", *settings, plugins) == expected, name


def test_inline_variables_of_two_plugins_are_separate(tmp_path):
    source = tmp_path / "scaled.cpp"
    source.write_text(SCALED_SCORE_SOURCE)
    far, near = tmp_path / "far.so", tmp_path / "near.so"
    compile_libraries(
        [far, source, '-DNAME="far"', "-DSCALE=1"], [near, source, '-DNAME="near"', "-DSCALE=-1"]
    )
    expected = compute_digests(tmp_path / "run", "--set=handover.scheme=nearest")
    for scheme, is_nearest in (("near", True), ("far", False)):
        arguments = [format_plugins(far, near), f"--set=handover.scheme={scheme}"]
        assert (compute_digests(tmp_path / "run", *arguments) == expected) == is_nearest


def test_plugin_function_with_a_name_of_the_program_is_its_own(tmp_path):
    source = tmp_path / "scaled.cpp"
    definition = "double orbitwarp::math::cos(double) { return -1; }"
    source.write_text(SCALED_SCORE_SOURCE + definition)
    compile_libraries([tmp_path / "near.so", source, '-DNAME="near"', "-DSCALE=math::cos(0)"])
    arguments = [format_plugins(tmp_path / "near.so"), "--set=handover.scheme=near"]
    expected = compute_digests(tmp_path / "run", "--set=handover.scheme=nearest")
    assert compute_digests(tmp_path / "run", *arguments) == expected


def test_plugin_that_omits_a_source_file_does_not_use_the_code_of_the_program(tmp_path):
    copy_built_in_schemes(tmp_path / "copy", "_copy")
    compile_libraries([tmp_path / "mesh.so", tmp_path / "copy/topology/mesh/mesh.cpp"])
    arguments = ["check", SCENARIOS / "small.toml", format_plugins(tmp_path / "mesh.so")]
    assert "undefined symbol" in run_orbitwarp(*arguments, expected_status=2).stderr


@pytest.fixture(scope="module")
def plugin_project(tmp_path_factory):
    return build_new_plugin(tmp_path_factory.mktemp("plugin"), "handover").parent


def test_truncated_plugin_is_refused(tmp_path, plugin_project):
    content = (plugin_project / "build/libcustom.so").read_bytes()
    for size_bytes in (0, 10, 100, 5000, len(content) // 2):
        (tmp_path / "part.so").write_bytes(content[:size_bytes])
        arguments = ["check", plugin_project / "custom.toml", format_plugins(tmp_path / "part.so")]
        assert "part.so: the file is" in run_orbitwarp(*arguments, expected_status=2).stderr


def test_overwriting_a_plugin_does_not_affect_its_run(tmp_path, plugin_project):
    library = shutil.copy(plugin_project / "build/libcustom.so", tmp_path / "library.so")
    command = [PROGRAM, "run", plugin_project / "custom.toml", format_plugins(library)]
    options = ["--set=duration_s=150000", "--processes=1", "--output", tmp_path / "run"]
    with subprocess.Popen([*command, *options]) as process:
        try:
            wait_until((tmp_path / "run/manifest.json").exists)
            library.write_bytes(b"")
        finally:
            process.terminate()
    assert process.returncode >= 0
    run_orbitwarp("verify", tmp_path / "run")
