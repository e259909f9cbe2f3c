#pragma once

#include <evbuf/values.hpp>

#define CHECK(condition) check(condition, #condition, __LINE__)

inline void check(bool holds, const char* condition, int line) {
  if (!holds) throw std::runtime_error("line " + std::to_string(line) + ": " + condition);
}

template <typename Error, typename Call>
Error thrown_by(Call call) {
  try {
    call();
  } catch (const Error& error) {
    return error;
  }
  throw std::runtime_error("nothing was thrown");
}

template <typename Call>
evbuf::Answer refusal_of(Call call) {
  return thrown_by<evbuf::Refused>(call).answer();
}
