"""Creates and builds plugin projects outside the source tree, as a user does."""

import os
import shutil
import subprocess

from program import PROGRAM, REPOSITORY, run_orbitwarp


def build_project(directory):
    """Raises CalledProcessError, with the build's output, if the build fails."""
    environment = {**os.environ, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
    for arguments in (["-S", ".", "-B", "build"], ["--build", "build"]):
        subprocess.check_output(
            ["cmake", *arguments],
            cwd=directory,
            env=environment,
            stderr=subprocess.STDOUT,
            text=True,
        )


def build_library(directory, name, source):
    """Builds the C++ text `source` as the plugin `name`, and returns the path of its library."""
    run_orbitwarp("plugin", "new", "routing", name, "--output", directory)
    (directory / f"{name}.cpp").write_text(source)
    build_project(directory)
    return directory / f"build/lib{name}.so"


def build_new_plugin(directory, kind, replacements=()):
    """Builds the scheme `custom` from the template, edited with (old, new) `replacements`.

    Returns the path of its scenario.
    """
    run_orbitwarp("plugin", "new", kind, "custom", "--output", directory)
    source = directory / "custom.cpp"
    for old_text, new_text in replacements:
        assert old_text in source.read_text()
        source.write_text(source.read_text().replace(old_text, new_text))
    build_project(directory)
    return directory / "custom.toml"


def build_forwarding_plugin(directory, function_body):
    """Adds a per-packet half with `function_body` to the routing template."""
    function = (
        "PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const {"
        f"{function_body}}}"
    )
    replacements = [
        ("orbitwarp/routing.h", "orbitwarp/forwarding.h"),
        ("public RoutingScheme", "public ForwardingScheme"),
        ("private:", f"{function}\nprivate:"),
    ]
    return build_new_plugin(directory, "routing", replacements)


def build_example_plugins(directory):
    """Builds a copy of examples/plugins, and returns the path of its scenario."""
    shutil.copytree(
        REPOSITORY / "examples/plugins", directory, ignore=shutil.ignore_patterns("build")
    )
    build_project(directory)
    return directory / "example.toml"
