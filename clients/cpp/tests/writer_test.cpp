// The writer, against a gateway that fails on cue.
#include <sys/wait.h>

#include <algorithm>
#include <future>
#include <iostream>
#include <map>

#include "scripted_gateway.hpp"

namespace {

using namespace std::chrono_literals;
using evbuf::Answer;
using Reported = std::multimap<std::string, Answer>;

// Gives each reply to one batch of one fragment, and then hangs up.
ScriptedGateway::Script answering(std::vector<std::string> replies) {
  return [replies](int socket) {
    for (const std::string& reply : replies) {
      char batch[65536];
      recv(socket, batch, sizeof batch, 0);
      saying(reply)(socket);
    }
    shutdown(socket, SHUT_RDWR);
  };
}

// Answers every batch of one small fragment as if its group had no owner.
ScriptedGateway::Script handing_back(const std::string& cause) {
  return [cause](int socket) {
    for (char batch[65536]; recv(socket, batch, sizeof batch, 0) > 0;) {
      saying("*1\r\n-NO_MAJORITY " + cause + " 3 .\r\n")(socket);
    }
  };
}

evbuf::WriterOptions reporting_to(Reported& reported) {
  return {[&](const evbuf::Fragment& fragment, const evbuf::Outcome& outcome) {
    reported.emplace(fragment.bytes.substr(0, 1), outcome.answer);
  }};
}

void a_copy_is_resent_until_its_answer_is_final() {
  ScriptedGateway gateway(
      {answering({""}), saying("-ERR max number of clients reached\r\n"),
       answering({"-FULL\r\n", "*1\r\n-FULL OVERLOADED Wait.\r\n", "*1\r\n-UNKNOWN\r\n",
                  "*1\r\n+SAVED\r\n", "*1\r\n-CONFLICT\r\n"})});
  Reported reported;
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1, reporting_to(reported));
  std::string bytes = "a";
  writer.put({1, 0, bytes});
  bytes[0] = 'b';
  writer.flush();
  writer.put({2, 0, bytes});
  writer.close();
  CHECK((reported == Reported{{"a", Answer::saved}, {"b", Answer::conflict}}));
}

// The reply waits until the put has returned, which could otherwise throw it itself.
Answer refusal_at_close(const std::string& reply) {
  std::promise<void> returned;
  ScriptedGateway gateway({[&](int socket) {
    returned.get_future().wait_for(60s);
    answering({reply})(socket);
  }});
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1);
  thrown_by<std::invalid_argument>([&] { writer.put({5, 4096, ""}); });
  writer.put({5, 2, ""});
  returned.set_value();
  return refusal_of([&] { writer.close(); });
}

void without_a_callback_a_refusal_is_thrown() {
  CHECK(refusal_at_close("*1\r\n-RUN_CLOSED\r\n") == Answer::run_closed);
}

void a_fragment_that_is_too_late_is_a_loss() {
  CHECK(refusal_at_close("*1\r\n-TOO_LATE\r\n") == Answer::too_late);
}

void a_silent_gateway_fills_the_buffer_and_leaves_it_in_doubt() {
  ScriptedGateway gateway({saying("")});
  gateway.options.timeout = 100ms;
  Reported reported;
  evbuf::WriterOptions options = reporting_to(reported);
  options.buffer_bytes = 25'000;
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1, options);
  writer.put({1, 0, std::string(10'000, 'a')});
  writer.put({2, 0, std::string(10'000, 'b')});
  CHECK(refusal_of([&] { writer.put({3, 0, std::string(10'000, 'c')}); }) == Answer::full);
  CHECK(refusal_of([&] { writer.flush(); }) == Answer::unknown);
  writer.close();
  CHECK((reported == Reported{{"a", Answer::unknown}, {"b", Answer::unknown}}));
  thrown_by<std::logic_error>([&] { writer.put({3, 0, ""}); });
}

void a_group_that_is_failing_over_gets_only_back_pressure() {
  ScriptedGateway gateway({handing_back("OWNERLESS")});
  gateway.options.timeout = 300ms;
  Reported reported;
  evbuf::WriterOptions options = reporting_to(reported);
  options.buffer_bytes = 1;
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1, options);
  writer.put({1, 0, "a"});
  CHECK(refusal_of([&] { writer.put({2, 0, "b"}); }) == Answer::full);
  CHECK(reported.empty());
}

void a_stranded_fragment_holds_up_no_other() {
  ScriptedGateway gateway({[](int socket) {
    int offers_of_stranded = 0;
    char bytes[65536];
    for (ssize_t size; (size = recv(socket, bytes, sizeof bytes, 0)) > 0;) {
      const std::string commands(bytes, size);
      for (auto at = commands.find("EV."); at != std::string::npos;) {
        const auto next = commands.find("EV.", at + 1);
        const std::string command = commands.substr(at, next - at);
        std::string replies;
        for (char value : command) {
          if (value != '<' && value != '>') continue;
          offers_of_stranded += value == '>';
          replies += offers_of_stranded < 2 ? "-NO_MAJORITY OWNERLESS 3 OR 4 .\r\n"
                     : value == '>'         ? "-NO_MAJORITY STOPPED 3 .\r\n"
                                            : "+SAVED\r\n";
        }
        const auto count = std::count(replies.begin(), replies.end(), '\n');
        saying(command.rfind("EV.OFFER", 0) == 0 ? "*" + std::to_string(count) + "\r\n" + replies
                                                 : "+OK\r\n")(socket);
        at = next;
      }
    }
  }});
  gateway.options.timeout = 1s;
  std::promise<void> saved;
  evbuf::Writer writer =
      evbuf::Client(gateway.options)
          .writer(1, {[&](const evbuf::Fragment&, const evbuf::Outcome& outcome) {
                    if (outcome.ok()) saved.set_value();
                  }});
  writer.put({1, 0, "<"});
  writer.put({2, 0, ">"});
  CHECK(saved.get_future().wait_for(20s) == std::future_status::ready);
}

void what_is_given_up_after_a_lost_connection_is_in_doubt() {
  ScriptedGateway gateway({answering({""}), handing_back("STOPPED"), saying("*0\r\n")});
  gateway.options.timeout = 2s;
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1, {nullptr, 1});
  writer.put({1, 0, ""});
  for (evbuf::Event event : {1, 2}) {
    const auto losses = thrown_by<evbuf::Lost>([&] { writer.put({event + 1, 0, ""}); }).losses();
    CHECK(losses.size() == 1 && losses[0].event == event && losses[0].outcome.stopped());
    CHECK(losses[0].outcome.answer == (event == 1 ? Answer::unknown : Answer::no_majority));
  }
  CHECK(refusal_of([&] { writer.close(); }) == Answer::unknown);
}

// `cluster` is the gateway's reply to EV.CLUSTER.
void all_that_a_close_gives_up_is_counted(const std::string& cluster) {
  std::string report;
  {
    const auto refusing = [&](int socket) {
      char bytes[65536];
      for (ssize_t size; (size = recv(socket, bytes, sizeof bytes, 0)) > 0;) {
        const std::string command(bytes, static_cast<std::size_t>(size));
        if (command.find("EV.WRITER") != std::string::npos) {
          saying("+OK\r\n")(socket);
        } else if (command.rfind("*4\r\n", 0) == 0) {
          report = command;
          saying("*0\r\n")(socket);
        } else {
          saying("*1\r\n-FULL\r\n")(socket);
        }
      }
    };
    ScriptedGateway gateway(std::vector<ScriptedGateway::Script>(100, refusing), cluster);
    gateway.options.timeout = 1s;
    evbuf::Writer writer = evbuf::Client(gateway.options).writer(7);
    writer.put({1, 0, ""});
    CHECK(refusal_of([&] { writer.close(); }) == Answer::unknown);
  }
  CHECK(report == "*4\r\n$8\r\nEV.OFFER\r\n$1\r\n7\r\n$1\r\n0\r\n$1\r\n1\r\n");
}

void a_close_reaches_a_gateway_that_owes_an_answer() {
  std::promise<void> greeted;
  std::string unanswered;
  {
    ScriptedGateway gateway({[&](int socket) {
      char bytes[65536];
      recv(socket, bytes, sizeof bytes, 0);
      saying("*1\r\n+SAVED\r\n")(socket);
      recv(socket, bytes, sizeof bytes, 0);
      greeted.set_value();
      while (recv(socket, bytes, 1, 0) == 1) unanswered += bytes[0];
    }});
    evbuf::Writer writer = evbuf::Client(gateway.options).writer(1);
    writer.put({1, 0, "a"});
    greeted.get_future().wait();
    writer.close();
  }
  CHECK(unanswered.find("CLOSED") != std::string::npos);
}

void a_forked_child_does_not_keep_the_connection_open() {
  ScriptedGateway gateway({saying("")});
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1);
  const auto connections = [&] {
    int count = 0;
    for (int descriptor = 0; descriptor < 256; descriptor++) {
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size);
      count += ntohs(peer.sin_port) == gateway.options.port;
    }
    return count;
  };
  const pid_t child = fork();
  if (child == 0) _exit(connections());
  int status = 1;
  CHECK(waitpid(child, &status, 0) == child && status == 0 && connections() == 1);
}

void a_forked_child_is_refused() {
  ScriptedGateway gateway({});
  std::optional<evbuf::Writer> writer = evbuf::Client(gateway.options).writer(1);
  pid_t child = fork();
  if (child == 0) {
    thrown_by<std::logic_error>([&] { writer->put({1, 0, ""}); });
    writer.reset();
    _exit(0);
  }
  int status = 1;
  CHECK(waitpid(child, &status, 0) == child && status == 0);
}

}  // namespace

int main() try {
  a_copy_is_resent_until_its_answer_is_final();
  without_a_callback_a_refusal_is_thrown();
  a_fragment_that_is_too_late_is_a_loss();
  a_silent_gateway_fills_the_buffer_and_leaves_it_in_doubt();
  a_group_that_is_failing_over_gets_only_back_pressure();
  a_stranded_fragment_holds_up_no_other();
  what_is_given_up_after_a_lost_connection_is_in_doubt();
  all_that_a_close_gives_up_is_counted("+OK\r\n");
  all_that_a_close_gives_up_is_counted("-NO_MAJORITY upgrade the node\r\n");
  a_close_reaches_a_gateway_that_owes_an_answer();
  a_forked_child_does_not_keep_the_connection_open();
  a_forked_child_is_refused();
  std::cout << "passed\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
