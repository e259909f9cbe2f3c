// Which connections a client opens, and which of them get its password.
#include <poll.h>
#include <sys/un.h>

#include <filesystem>
#include <future>
#include <iostream>
#include <list>

#include "scripted_gateway.hpp"

namespace {

namespace fs = std::filesystem;

constexpr uid_t kNobody = 65534;

struct Folder {
  explicit Folder(const std::string& parent) : path(parent + "/evbuf-XXXXXX") {
    CHECK(mkdtemp(path.data()) != nullptr);
  }
  ~Folder() { fs::remove_all(path); }

  std::string path;
};

// A Unix socket in a new folder.
class Listener {
 public:
  Listener(const std::string& parent, uid_t user) : folder_(parent) {
    options.host = folder_.path + "/gateway";
    sockaddr_un address{AF_UNIX, {}};
    options.host.copy(address.sun_path, options.host.size());
    CHECK(bind(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
    const uid_t own = geteuid();
    CHECK(seteuid(user) == 0 && listen(socket_, 8) == 0 && seteuid(own) == 0);
  }

  ~Listener() { close(socket_); }

  int next() const {
    pollfd waiting{socket_, POLLIN, 0};
    CHECK(poll(&waiting, 1, 20'000) == 1);
    return accept(socket_, nullptr, nullptr);
  }

  evbuf::Options options;

 private:
  const Folder folder_;
  const int socket_ = socket(AF_UNIX, SOCK_STREAM, 0);
};

// False if the client hangs up first.
bool hears(int connection, const std::string& text) {
  std::string heard;
  for (char byte = 0; heard.find(text) == std::string::npos; heard += byte) {
    if (recv(connection, &byte, 1, 0) != 1) return false;
  }
  return true;
}

void a_read_overtakes_another_on_a_connection_to_the_same_cluster() {
  const Listener listener("/tmp", geteuid());
  evbuf::Client client(listener.options);
  std::vector<std::pair<std::future<evbuf::Fragments>, int>> reads;
  for (const char* greeting : {"EV.CLUSTER\r\n", "EV.CLUSTER\r\n$3\r\nabc\r\n"}) {
    auto read = std::async(std::launch::async, [&] { return client.read(evbuf::Claim{}); });
    const int connection = listener.next();
    CHECK(hears(connection, greeting));
    saying("+OK\r\n$3\r\nabc\r\n")(connection);
    CHECK(hears(connection, "EV.READ"));
    reads.emplace_back(std::move(read), connection);
  }
  for (const std::string value : {"b", "a"}) {
    saying("*2\r\n:0\r\n$1\r\n" + value + "\r\n")(reads.back().second);
    CHECK(reads.back().first.get().begin()->bytes == value);
    close(reads.back().second);
    reads.pop_back();
  }
}

// Of the links, the first leads to the socket's folder, and each further one to the socket.
bool gets_the_password(uid_t user, const std::string& parent,
                       const std::vector<std::string>& parents_of_links = {}) {
  Listener listener(parent, user);
  std::list<Folder> folders;
  for (const std::string& each : parents_of_links) {
    const fs::path path = listener.options.host;
    const bool first = folders.empty();
    const fs::path link = folders.emplace_back(each).path + "/link";
    fs::create_symlink(first ? "../.." / path.parent_path().relative_path() : path, link);
    listener.options.host = first ? link / path.filename() : link;
  }
  listener.options.password = "secret";
  auto call = std::async(std::launch::async, [&] { evbuf::Client(listener.options).fill(); });
  const int connection = listener.next();
  const bool heard = hears(connection, "secret");
  close(connection);
  const std::string why = thrown_by<evbuf::ConnectionError>([&] { call.get(); }).what();
  CHECK(heard || why.find("/tmp, so it gets no password") != std::string::npos);
  return heard;
}

}  // namespace

int main() try {
  a_read_overtakes_another_on_a_connection_to_the_same_cluster();
  CHECK(gets_the_password(geteuid(), "/tmp"));
  // Only root can listen as another user.
  if (geteuid() == 0) {
    CHECK(!gets_the_password(kNobody, "/tmp"));
    CHECK(gets_the_password(kNobody, "/run"));
    CHECK(!gets_the_password(kNobody, "/tmp", {"/run"}));
    CHECK(!gets_the_password(kNobody, "/tmp", {"/run", "/run"}));
    CHECK(!gets_the_password(kNobody, "/run", {"/tmp", "/run"}));
    CHECK(gets_the_password(kNobody, "/run", {"/run", "/run"}));
  }
  std::cout << "passed\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
