# Running on other people's machines

**Problem.** The tarball needed glibc 2.34, the C++ library of GCC 12 and Linux 5.11. Clusters mostly run RHEL 8 or 9, under
Slurm, with cgroup limits and sometimes `ulimit -v`.

## The tarball

| option | outcome |
|---|---|
| link statically | rejected: plugins need `dlopen` |
| bundle Debian's glibc and its loader | rejected on paper. It needs no second build, but the loader's path cannot be relative, `/proc/self/exe` would be the loader, and the host's name-service modules belong to another glibc |
| compile with conda-forge's GCC 12 and its 2.28 sysroot | chosen |

Compiled libraries come from conda-forge. SLEEF has Debian's version, because it determines the results. Header-only libraries
are copied from Debian, so both builds compile the same code. They are copied singly, since all of `/usr/include` would bring
glibc 2.36's headers along. The bundled C++ library is conda-forge's newest, so plugins from newer compilers load too.

The compiler was the smaller part:

- Debian's etcd needs glibc 2.34 too. conda-forge has only 3.4.16, seven releases behind the version of the fault campaigns.
  Debian's source of 3.4.23, built without cgo, needs no C library.
- `close_range` is missing from the kernel of RHEL 8. A child now reads `/proc/self/fd`.
- The plugin build called `nm --just-symbols`, which older binutils lack.

**Tried.** The build takes about 24 CPU minutes, so `scripts/test-tarball` is not part of CI. In a root with nothing but the
sysroot's glibc 2.28, `small.toml`, 2 s of `feedback.toml` and a plugin on a three-node cluster gave the statistics of a build
with Debian's libraries. The oldest distribution that could be installed was Debian 11 (glibc 2.31). There, a handover
plugin built with GCC 10 crashed, because GCC 11 swapped the members of `std::span`. The headers now refuse that compiler. No old
kernel was tried.

## Address space

Each worker reserved 16 GiB for its pool of events, because an event is addressed by its index from a fixed base.

| option | outcome |
|---|---|
| size the pool from the estimate | rejected: a low estimate would fail a run that works today |
| a share of `RLIMIT_AS` | rejected: the other reservations compete for the same limit |
| chunks, or a pool that moves | rejected: one more load per event, or invalid pointers |
| start small at an unused address, and grow in place with `mremap` | chosen. The event loop is unchanged |

The shared arenas must exist before the workers are forked, so they stay reservations. They already follow the scenario's size.

## Cgroups

RHEL 8 uses version 1, and Slurm sets the limit on an ancestor of the task's group, so both versions and all ancestors are
read. A CPU quota is rounded down, since a throttled worker stalls all others. The local sweep does not pin itself to that
many cores: several containers would all choose the first ones. Each of its runs gets a share of the quota instead.
