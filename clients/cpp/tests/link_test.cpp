// What the client makes of a gateway that fails.
#include <linux/filter.h>
#include <sys/time.h>

#include <future>
#include <iostream>
#include <random>

#include "scripted_gateway.hpp"

namespace {

using namespace std::chrono_literals;

void an_error_of_the_connection_is_no_fragments_answer() {
  for (const char* reply :
       {"-ERR max number of clients reached\r\n", "-ERR Protocol error: bad length\r\n",
        "HTTP/1.1 400 Bad Request\r\n", "*1\r\n+QUEUED\r\n", "*1\r\n:1\r\n", "*0\r\n", "*-2\r\n",
        "*1\r\n+SAVED\n", "\n", "*1x\r\n", "$1\r\nabcd", "$99999999999999999999\r\n"}) {
    ScriptedGateway gateway({saying(reply), saying("*1\r\n+SAVED\r\n")});
    evbuf::Client client(gateway.options);
    client.send_batch(1, {{1, 0, ""}});
    thrown_by<evbuf::ConnectionError>([&] { (void)client.receive_outcomes(); });
    client.put(1, {1, 0, ""});
  }
}

void an_endless_line_or_nesting_is_refused() {
  std::string nested;
  for (int i = 0; i < 100'000; i++) nested += "*1\r\n";
  for (const std::string& reply : {nested + ":1\r\n", std::string(100'000, '+')}) {
    ScriptedGateway gateway({saying(reply)});
    const std::string why = thrown_by<evbuf::ConnectionError>([&] {
                              evbuf::Client(gateway.options).get(1, 1, 0);
                            }).what();
    CHECK(why.find("not an evbuf gateway's") != std::string::npos);
  }
}

void replies_of_any_size_come_in_any_pieces_and_outlive_later_ones() {
  std::mt19937 random(1);
  const auto any_size = [&](unsigned most_bits) { return random() % (1u << random() % most_bits); };
  std::vector<std::string> values(400);
  std::string replies;
  for (std::string& value : values) {
    value.resize(any_size(20));
    for (char& byte : value) byte = "\r\n$*1x"[random() % 6];
    replies += "*2\r\n:7\r\n$" + std::to_string(value.size()) + "\r\n" + value + "\r\n";
  }
  ScriptedGateway gateway({[&](int socket) {
    for (std::size_t sent = 0, size = 0; sent < replies.size(); sent += size) {
      size = 1 + any_size(18);
      saying(replies.substr(sent, size))(socket);
      std::this_thread::sleep_for(50us);
    }
  }});
  evbuf::Client client(gateway.options);
  std::vector<evbuf::Fragments> read;
  while (read.size() < values.size()) read.push_back(client.read(evbuf::Claim{}));
  for (std::size_t i = 0; i < values.size(); i++) {
    CHECK(read[i].size() == 1 && read[i][0].bytes == values[i]);
  }
}

void a_watch_says_busy_within_the_signals_lead_if_its_gateway_freezes() {
  const std::string clear =
      "*6\r\n$4\r\nbusy\r\n:0\r\n$5\r\ncause\r\n$4\r\nNONE\r\n$4\r\nfill\r\n:800\r\n";
  std::atomic<bool> freeze{false};
  std::promise<void> frozen;
  ScriptedGateway gateway({[&](int socket) {
    char command[1024];
    while (recv(socket, command, sizeof command, 0) > 0 && !freeze) {
      std::this_thread::sleep_for(10ms);
      saying(clear)(socket);
    }
    frozen.set_value();
  }});
  evbuf::BusyWatch watch = evbuf::Client(gateway.options).watch_busy();
  CHECK(watch.wait_until_clear(30s));
  freeze = true;
  frozen.get_future().wait();
  std::this_thread::sleep_for(700ms);
  CHECK(watch.busy());
}

void overload_is_a_kind_of_full() {
  ScriptedGateway gateway({saying("*1\r\n-FULL OVERLOADED Wait.\r\n")});
  evbuf::Client client(gateway.options);
  client.send_batch(1, {{1, 0, ""}});
  CHECK(client.receive_outcomes().at(0).overloaded());
}

void replies_are_taken_in_while_a_batch_goes_out() {
  const std::string bytes(8000, 'x');
  std::string replies = "*4000\r\n";
  for (int i = 0; i < 4000; i++) replies += "-FULL " + bytes + "\r\n";
  ScriptedGateway gateway({saying(replies)});
  const std::vector<evbuf::Fragment> batch(4000, {1, 0, bytes});
  CHECK(evbuf::Client(gateway.options).put_many(1, batch).size() == 4000);
}

// Takes a command, and from then on acknowledges nothing.
void drop_after_a_command(int socket) {
  char command[65536];
  recv(socket, command, sizeof command, 0);
  sock_filter pass_nothing = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &pass_nothing};
  setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

void dropping(int socket) {
  drop_after_a_command(socket);
  // No word of the close may reach the client.
  static_cast<void>(dup(socket));
  shutdown(socket, SHUT_RD);
}

void a_writer_resends_in_time_if_its_gateways_machine_is_reset() {
  ScriptedGateway gateway({dropping, saying("*1\r\n+SAVED\r\n")});
  gateway.options.timeout = 12s;
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1);
  writer.put({1, 0, ""});
  std::this_thread::sleep_for(100ms);
  const auto began = std::chrono::steady_clock::now();
  writer.close();
  CHECK(std::chrono::steady_clock::now() - began < 11s);
}

void a_writer_stays_with_a_gateway_that_stops_reading() {
  ScriptedGateway gateway({[](int socket) {
    std::this_thread::sleep_for(6s);
    saying("*1\r\n+SAVED\r\n")(socket);
  }});
  gateway.options.timeout = 12s;
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1);
  writer.put({1, 0, std::string(4 << 20, 'x')});
  writer.close();  // It throws unless the fragment was saved, and no second connection is served.
}

void a_worker_soon_dials_anew_if_its_gateways_machine_drops_packets() {
  std::promise<void> dialled;
  ScriptedGateway gateway({dropping, [&](int socket) {
                             dialled.set_value();
                             saying("-INVALID That will do.\r\n")(socket);
                           }});
  evbuf::WorkerOptions options;
  options.lease = 1s;
  const evbuf::Worker worker =
      evbuf::Client(gateway.options).work([](auto&) { return std::nullopt; }, options);
  CHECK(dialled.get_future().wait_for(20s) == std::future_status::ready);
}

void a_workers_news_outlast_a_short_break() {
  std::promise<void> told;
  ScriptedGateway gateway({[&](int socket) {
    char command[65536];
    recv(socket, command, sizeof command, 0);
    saying("*2\r\n:1\r\n:100\r\n")(socket);
    drop_after_a_command(socket);
    std::this_thread::sleep_for(3s);
    const int unused = 0;
    setsockopt(socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
    saying("-INVALID That will do.\r\n")(socket);
    told.set_value();
  }});
  gateway.options.timeout = 8s;
  evbuf::WorkerOptions options;
  options.lease = 10s;
  evbuf::Worker worker =
      evbuf::Client(gateway.options).work([](auto&) { return std::nullopt; }, options);
  told.get_future().wait();
  worker.stop();
  thrown_by<evbuf::Refused>([&] { worker.wait(); });
}

void neither_a_trickle_nor_signals_put_off_the_deadline() {
  ScriptedGateway::Script trickle = [](int socket) {
    saying("$500\r\n")(socket);
    while (send(socket, "x", 1, MSG_NOSIGNAL) == 1) std::this_thread::sleep_for(20ms);
  };
  signal(SIGALRM, [](int) {});
  const itimerval often{{0, 10'000}, {0, 10'000}};
  setitimer(ITIMER_REAL, &often, nullptr);
  for (const auto& script : {trickle, saying("")}) {
    ScriptedGateway gateway({script});
    gateway.options.timeout = 200ms;
    std::string why = thrown_by<evbuf::ConnectionError>([&] {
                        evbuf::Client(gateway.options).get(1, 1, 0);
                      }).what();
    CHECK(why.find("timed out") != std::string::npos);
  }
}

}  // namespace

int main() try {
  an_error_of_the_connection_is_no_fragments_answer();
  a_watch_says_busy_within_the_signals_lead_if_its_gateway_freezes();
  an_endless_line_or_nesting_is_refused();
  replies_of_any_size_come_in_any_pieces_and_outlive_later_ones();
  overload_is_a_kind_of_full();
  replies_are_taken_in_while_a_batch_goes_out();
  a_writer_resends_in_time_if_its_gateways_machine_is_reset();
  a_writer_stays_with_a_gateway_that_stops_reading();
  a_worker_soon_dials_anew_if_its_gateways_machine_drops_packets();
  a_workers_news_outlast_a_short_break();
  neither_a_trickle_nor_signals_put_off_the_deadline();
  std::cout << "passed\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
