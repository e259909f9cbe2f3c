#pragma once

#include <netinet/in.h>
#include <signal.h>
#include <sys/socket.h>
#include <unistd.h>

#include <evbuf/client.hpp>
#include <thread>

#include "check.hpp"

// A stand-in for a gateway, for the failures that a real one can't be made to show on cue. Each
// script serves one connection, until the client hangs up.
class ScriptedGateway {
 public:
  using Script = std::function<void(int socket)>;

  explicit ScriptedGateway(std::vector<Script> scripts, std::string cluster = "+OK\r\n") {
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    socklen_t size = sizeof address;
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    CHECK(bind(listener_, generic, size) == 0 && listen(listener_, 8) == 0);
    CHECK(getsockname(listener_, generic, &size) == 0);
    options.port = ntohs(address.sin_port);
    server_ = std::thread([this, scripts, cluster] {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      for (const Script& script : scripts) {
        int connection = accept(listener_, nullptr, nullptr);
        take_name(connection, cluster);
        while (is_greeting(receive(connection, MSG_PEEK))) take_command(connection);
        script(connection);
        while (take_command(connection)) continue;
        close(connection);
      }
    });
  }

  ~ScriptedGateway() {
    shutdown(listener_, SHUT_RDWR);
    server_.join();
    close(listener_);
  }

  evbuf::Options options;

 private:
  // Answers the CLIENT SETNAME and EV.CLUSTER that open each connection.
  static void take_name(int connection, const std::string& cluster) {
    char byte = 0;
    for (int lines = 0; lines < 10 && recv(connection, &byte, 1, 0) == 1;) lines += byte == '\n';
    const std::string replies = "+OK\r\n" + cluster;
    send(connection, replies.data(), replies.size(), MSG_NOSIGNAL);
  }

  static std::string receive(int connection, int flags) {
    char bytes[65536];
    return std::string(bytes, std::max<ssize_t>(0, recv(connection, bytes, sizeof bytes, flags)));
  }

  static bool is_greeting(const std::string& command) {
    return command.find("EV.WRITER") != std::string::npos;
  }

  // Answers only a writer's greeting. False once the client has hung up.
  static bool take_command(int connection) {
    const std::string command = receive(connection, 0);
    if (is_greeting(command)) send(connection, "+OK\r\n", 5, MSG_NOSIGNAL);
    return !command.empty();
  }

  int listener_ = socket(AF_INET, SOCK_STREAM, 0);
  std::thread server_;
};

inline ScriptedGateway::Script saying(std::string replies) {
  return [replies](int socket) { send(socket, replies.data(), replies.size(), MSG_NOSIGNAL); };
}
