// Drives a writer for WriterScenariosTest, which describes its commands.
#include <evbuf/client.hpp>

#include "driver.hpp"

int main(int, char** argv) {
  evbuf::WriterOptions options;
  options.on_outcome = [](const evbuf::Fragment& fragment, const evbuf::Outcome& outcome) {
    say("outcome", fragment.event, name(outcome.answer));
  };
  evbuf::Writer writer =
      evbuf::Client(evbuf::Options::from_environment()).writer(std::stoul(argv[1]), options);
  for (auto words = next_command(); !words.empty(); words = next_command()) {
    writer.put({std::stoull(words[1]), 0, std::string(std::stoul(words[2]), '\0')});
  }
}
