cmake_minimum_required(VERSION 3.21)
project(evbuf VERSION 0.15.0 LANGUAGES CXX
        DESCRIPTION "Put fragments into an evbuf cluster and claim its events")

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
option(BUILD_SHARED_LIBS "Build a shared library" ON)
option(EVBUF_EXAMPLES "Build the example readout and filter" ${PROJECT_IS_TOP_LEVEL})

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
find_package(OpenSSL 1.1.1 REQUIRED)
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(evbuf_hiredis REQUIRED IMPORTED_TARGET hiredis>=0.14)

add_library(evbuf src/buffer.cpp src/busy_watch.cpp src/client.cpp src/failures.cpp src/link.cpp
                  src/resp.cpp src/sender.cpp src/socket.cpp src/exit.cpp src/values.cpp
                  src/worker.cpp src/writer.cpp)
add_library(evbuf::evbuf ALIAS evbuf)
target_compile_features(evbuf PUBLIC cxx_std_17)
target_compile_options(evbuf PRIVATE -Wall -Wextra -Wconversion -Wshadow)
target_include_directories(evbuf PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                        $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(evbuf PRIVATE PkgConfig::evbuf_hiredis OpenSSL::SSL Threads::Threads)
set_target_properties(evbuf PROPERTIES VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

if(EVBUF_EXAMPLES)
  add_subdirectory(examples)
endif()

# The pkg-config file finds the headers from its own place, so that the installation can be moved.
file(RELATIVE_PATH include_from_lib ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/evbuf.pc.in evbuf.pc @ONLY)
write_basic_package_version_file(evbufConfigVersion.cmake COMPATIBILITY SameMajorVersion)

set(config_dir ${CMAKE_INSTALL_LIBDIR}/cmake/evbuf)
install(TARGETS evbuf EXPORT evbufTargets)
install(DIRECTORY include/ TYPE INCLUDE)
install(EXPORT evbufTargets NAMESPACE evbuf:: DESTINATION ${config_dir})
install(FILES cmake/evbufConfig.cmake ${PROJECT_BINARY_DIR}/evbufConfigVersion.cmake
        DESTINATION ${config_dir})
install(FILES ${PROJECT_BINARY_DIR}/evbuf.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
