# The tarball did not build

**Found by** the release checks. [The refusal of a mount point](019-episode-at-mount-point.md) had introduced it.

**Symptom.** `scripts/package` failed with an undeclared `STATX_ATTR_MOUNT_ROOT`.

**Cause.** The toolchain for glibc 2.28 has older kernel headers. The tests package the Debian build instead, which takes no second compilation.

**Fix.** The source states the value. Before Linux 5.8 a mount point is not refused in advance; the episode is then kept, and the error names its directory.

**Cost.** None.

**Tests.** `scripts/package` and `scripts/test-tarball`.
