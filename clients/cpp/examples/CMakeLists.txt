# Also builds by itself, against an installed evbuf.
cmake_minimum_required(VERSION 3.21)
project(evbuf_examples LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(evbuf 0.5 REQUIRED)
endif()

add_executable(readout readout.cpp)
target_link_libraries(readout PRIVATE evbuf::evbuf)

add_executable(filter filter.cpp)
target_link_libraries(filter PRIVATE evbuf::evbuf)

add_executable(source source.cpp)
target_link_libraries(source PRIVATE evbuf::evbuf)

add_executable(triggered_readout triggered_readout.cpp)
target_link_libraries(triggered_readout PRIVATE evbuf::evbuf)

add_executable(first_stage first_stage.cpp)
target_link_libraries(first_stage PRIVATE evbuf::evbuf)
