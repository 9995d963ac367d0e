"""Runs flows through a queue discipline of Linux, in a virtual machine without a network device.

The guest's clock counts its instructions, so the results do not depend on the load of the host.
"""

import lzma
import re
import shutil
import subprocess
import tempfile
from collections.abc import Mapping
from pathlib import Path

from validation_runs import REPOSITORY, VALIDATION_DIRECTORY, run_command

PROGRAMS = [Path("/sbin/ip"), Path("/sbin/tc"), REPOSITORY / "build/release/bin/bottleneck_flows"]
MODULES = ["veth", "sch_htb", "sch_netem", "sch_codel"]


def write_guest_files(package_directory: Path, root: Path) -> None:
    for name in ("bin", "modules", "proc", "sys", "run"):
        (root / name).mkdir(parents=True)
    shutil.copy(package_directory / "bin/busybox", root / "bin")
    shutil.copy(VALIDATION_DIRECTORY / "kernel_queue/init.sh", root / "init")
    for program in PROGRAMS:
        shutil.copy(program, root)
        for library in re.findall(r"/(\S+) \(0x", run_command("ldd", program)):
            (root / library).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(f"/{library}", root / library)
    for name in MODULES:
        [module] = package_directory.rglob(f"{name}.ko.xz")
        (root / "modules" / module.stem).write_bytes(lzma.decompress(module.read_bytes()))


def run_guest(
    package_directory: Path, variables: Mapping[str, object], files: Mapping[str, str]
) -> list[float]:
    """Passes `variables` to init.sh, and returns the numbers that bottleneck_flows prints.

    `package_directory` holds the unpacked Debian packages of a kernel and of busybox-static.
    `files` are further contents of the guest's root directory, by name.
    """
    [kernel] = package_directory.glob("boot/vmlinuz-*")
    command_line = "console=ttyS0 quiet panic=-1 mitigations=off init_on_alloc=0 "
    command_line += " ".join(f"{name}={value}" for name, value in variables.items())
    with tempfile.TemporaryDirectory() as directory:
        root, initramfs = Path(directory, "root"), Path(directory, "initramfs.cpio")
        write_guest_files(package_directory, root)
        for name, content in files.items():
            (root / name).write_text(content)
        names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
        command = ["cpio", "--quiet", "-o", "-H", "newc", "-O", str(initramfs)]
        subprocess.run(command, cwd=root, input=names, text=True, check=True)
        text = run_command(
            *("qemu-system-x86_64", "-accel", "tcg", "-icount", "shift=0,sleep=off", "-m", "512"),
            *("-nodefaults", "-display", "none", "-serial", "file:/dev/stdout", "-no-reboot"),
            *("-kernel", kernel, "-initrd", initramfs, "-append", command_line),
        )
    result = re.search(r"^result: (\S+) (\S+)", text, re.MULTILINE)
    if result is None:
        raise RuntimeError(f"the guest printed no result for {variables}: {text}")
    return [float(value) for value in result.groups()]
