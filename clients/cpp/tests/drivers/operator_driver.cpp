// Changes a run's quarantine-after. Arguments: the run and the claims.
#include <evbuf/client.hpp>

int main(int, char** arguments) {
  evbuf::RunChange change;
  change.quarantine_after = std::stoi(arguments[2]);
  evbuf::Client(evbuf::Options::from_environment()).change_run(std::stoul(arguments[1]), change);
}
