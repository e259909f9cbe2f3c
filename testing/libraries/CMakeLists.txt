cmake_minimum_required(VERSION 3.21)
project(evbuf_audited_program LANGUAGES CXX)

add_subdirectory(${RELEASE}/clients/cpp evbuf)
add_executable(program program.cpp)
target_link_libraries(program PRIVATE evbuf::evbuf)
