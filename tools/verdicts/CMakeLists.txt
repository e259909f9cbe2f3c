cmake_minimum_required(VERSION 3.21)
project(evbuf_rates LANGUAGES CXX)

add_subdirectory(${CHECKOUT}/clients/cpp evbuf)
add_executable(rates rates.cpp)
target_link_libraries(rates PRIVATE evbuf::evbuf)
