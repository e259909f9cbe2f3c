// What the drivers share. The scenarios that they serve are in the gateway's tests.
#pragma once

#include <iostream>
#include <sstream>
#include <string>
#include <vector>

// Prints one whole line at once, from any thread.
template <typename First, typename... Rest>
void say(const First& first, const Rest&... rest) {
  std::ostringstream line;
  line << first;
  ((line << ' ' << rest), ...);
  line << '\n';
  std::cout << line.str() << std::flush;
}

// The words of the next line of the input, or none at its end.
inline std::vector<std::string> next_command() {
  std::string line;
  std::getline(std::cin, line);
  std::istringstream stream(line);
  std::vector<std::string> words;
  for (std::string word; stream >> word;) words.push_back(word);
  return words;
}
