cmake_minimum_required(VERSION 3.21)
project(evbuf VERSION 0.18.0 LANGUAGES CXX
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

set(warnings -Wall -Wextra -Wconversion -Wshadow)

# What the library shares with its rescuer, a program that it carries: see src/rescue.hpp.
add_library(evbuf_sending OBJECT src/buffer.cpp src/exit.cpp src/failures.cpp src/link.cpp
            src/reply_reader.cpp src/rescue.cpp src/resp.cpp src/sender.cpp src/socket.cpp
            src/values.cpp)
set_target_properties(evbuf_sending PROPERTIES POSITION_INDEPENDENT_CODE ON)
target_compile_features(evbuf_sending PUBLIC cxx_std_17)
target_compile_options(evbuf_sending PUBLIC ${warnings})
target_include_directories(evbuf_sending PUBLIC include)
target_link_libraries(evbuf_sending PUBLIC OpenSSL::SSL Threads::Threads)

add_executable(evbuf_rescuer rescuer/main.cpp)
target_link_libraries(evbuf_rescuer PRIVATE evbuf_sending)
target_link_options(evbuf_rescuer PRIVATE -s)
set(rescuer ${PROJECT_BINARY_DIR}/rescuer.bin)
add_custom_command(OUTPUT ${rescuer} DEPENDS evbuf_rescuer
                   COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:evbuf_rescuer> ${rescuer})
set_source_files_properties(src/rescuer_program.cpp PROPERTIES OBJECT_DEPENDS ${rescuer}
                            COMPILE_DEFINITIONS EVBUF_RESCUER="${rescuer}" COMPILE_OPTIONS -fno-lto)

add_library(evbuf src/busy_watch.cpp src/client.cpp src/rescuer_program.cpp src/worker.cpp
                  src/writer.cpp $<TARGET_OBJECTS:evbuf_sending>)
add_dependencies(evbuf evbuf_rescuer)
add_library(evbuf::evbuf ALIAS evbuf)
target_compile_features(evbuf PUBLIC cxx_std_17)
target_compile_options(evbuf PRIVATE ${warnings})
target_include_directories(evbuf PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                        $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(evbuf PRIVATE OpenSSL::SSL Threads::Threads)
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
