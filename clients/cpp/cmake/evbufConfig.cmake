# A static evbuf needs these when a program is linked.
include(CMakeFindDependencyMacro)
find_dependency(OpenSSL)
find_dependency(Threads)
find_dependency(PkgConfig)
pkg_check_modules(evbuf_hiredis REQUIRED IMPORTED_TARGET hiredis)

include(${CMAKE_CURRENT_LIST_DIR}/evbufTargets.cmake)
