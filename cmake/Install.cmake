# The installed program finds everything relative to itself, so the prefix can be moved.

# The tarball adds libraries there. Unlike DT_RUNPATH, DT_RPATH also covers their dependencies.
set_target_properties(orbitwarp PROPERTIES INSTALL_RPATH "$ORIGIN/../lib/orbitwarp"
                                           BUILD_WITH_INSTALL_RPATH ON)
target_link_options(orbitwarp PRIVATE LINKER:--disable-new-dtags)
install(TARGETS orbitwarp DESTINATION bin)

# A private copy pins the tested version, and avoids the service that Debian's package starts.
set(ORBITWARP_ETCD_DIRECTORY /usr/bin CACHE PATH "The directory of the etcd to install")
install(PROGRAMS ${ORBITWARP_ETCD_DIRECTORY}/etcd ${ORBITWARP_ETCD_DIRECTORY}/etcdctl
        DESTINATION libexec/orbitwarp)

install(FILES packaging/orbitwarp-node@.service DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME orbitwarp.conf)
install(DIRECTORY scenarios DESTINATION share/orbitwarp)
install(DIRECTORY examples/slurm DESTINATION share/orbitwarp/examples)
install(FILES examples/handover_study.py examples/learn_handover.py
        DESTINATION share/orbitwarp/examples)

# The manual has the layout of the checkout, so that its relative links work.
install(DIRECTORY docs DESTINATION share/doc/orbitwarp)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/orbitwarp)
install(FILES data/README.md DESTINATION share/doc/orbitwarp/data)
install(CODE [[file(CREATE_LINK ../../orbitwarp/examples
               "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/orbitwarp/examples" SYMBOLIC)]])

install(FILES LICENSE DESTINATION share/doc/orbitwarp RENAME copyright)
install(FILES data/README.md DESTINATION share/doc/orbitwarp/third-party RENAME cities.md)
file(GLOB vendor_licenses web/vendor/LICENSE* web/vendor/README.md)
install(FILES ${vendor_licenses} DESTINATION share/doc/orbitwarp/third-party/report)
