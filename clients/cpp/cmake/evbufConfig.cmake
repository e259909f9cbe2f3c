# A static evbuf needs these when a program is linked.
include(CMakeFindDependencyMacro)
find_dependency(OpenSSL)
find_dependency(Threads)

include(${CMAKE_CURRENT_LIST_DIR}/evbufTargets.cmake)
