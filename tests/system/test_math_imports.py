"""Neither the model nor a plugin may call a function of libm that differs between processors."""

import subprocess

import pytest
from plugin_projects import build_new_plugin
from program import BUILD_DIRECTORY

CHECK_SCRIPT = BUILD_DIRECTORY / "lib/cmake/OrbitWarp/CheckMathImports.cmake"
MODEL_MODULES = ["base", "model", "results", "engine"]


@pytest.mark.parametrize("module", MODEL_MODULES)
def test_model_imports_no_transcendental_function(module):
    object_files = list((BUILD_DIRECTORY / "src" / module).rglob("*.o"))
    assert object_files
    for object_file in object_files:
        subprocess.run(["cmake", f"-DBINARY={object_file}", "-P", CHECK_SCRIPT], check=True)


@pytest.mark.release_only
def test_plugin_that_imports_transcendental_function_fails_to_build(tmp_path):
    with pytest.raises(subprocess.CalledProcessError) as failure:
        build_new_plugin(tmp_path, "routing", [("link.delay_ns", "std::log(link.delay_ns)")])
    assert "calls log from <cmath>" in " ".join(failure.value.output.split())
