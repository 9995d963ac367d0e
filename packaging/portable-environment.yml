# The toolchain and the compiled libraries of the tarball. They need only glibc 2.28.
channels: [conda-forge, nodefaults]
dependencies:
  - cpp-httplib=0.18.7
  - fmt=9.1
  - gxx_linux-64=12.4
  - libsqlite=3
  - metis=5.1.0
  - openssl=3
  - sleef=3.5.1
  - spdlog=1.11
  - sysroot_linux-64=2.28
  - tomlplusplus=3.3
  - xxhash=0.8
  - libsqlite=3
  - zstd=1.5
