#include "failures.hpp"

#include "threads.hpp"

namespace evbuf {
namespace {

Outcome summary(const Loss& first, std::uint64_t count) {
  const std::string more =
      count > 1 ? " (and " + std::to_string(count - 1) + " more fragments)" : "";
  return {first.outcome.answer, "event " + std::to_string(first.event) + ", subdetector " +
                                    std::to_string(first.subdetector) + more + ": " +
                                    first.outcome.message};
}

}  // namespace

Lost::Lost(std::vector<Loss> losses, std::uint64_t count)
    : Refused(summary(losses.at(0), count)), losses_(std::move(losses)), count_(count) {}

void Failures::add(std::uint64_t thread, Failure failure) {
  std::lock_guard lock(mutex_);
  Account& account = accounts_[thread];
  account.latest.push_back(std::move(failure));
  if (account.latest.size() > most_kept_) account.latest.pop_front();
  account.count++;
  count_++;
}

void Failures::throw_own() {
  // Spares each put the lock, once this thread has looked at all that there is.
  thread_local std::pair<std::uint64_t, std::uint64_t> looked_at;
  const std::pair now(serial_, count_.load());
  if (now.second == 0 || now == looked_at) return;
  looked_at = now;
  throw_news(News::own);
}

void Failures::throw_all() {
  if (any()) throw_news(News::all);
}

void Failures::print_untold() {
  try {
    throw_news(News::untold);
  } catch (const std::exception& error) {
    warn(error.what(), kWriterSays);
  } catch (...) {
    warn("on_outcome threw", kWriterSays);
  }
}

void Failures::throw_news(News wanted) {
  const SignalsBlocked no_handler;  // One that closed the writer would wait for this lock.
  std::unique_lock lock(mutex_);
  std::vector<Loss> losses;
  std::exception_ptr thrown;
  std::uint64_t count = 0;
  for (auto& [thread, account] : accounts_) {
    if (wanted == News::own && thread != thread_number()) continue;
    std::uint64_t& heard = wanted == News::untold ? account.told : account.heard[thread_number()];
    const std::uint64_t news = account.count - heard;
    const std::size_t kept = account.latest.size();
    for (std::size_t i = kept - std::min<std::uint64_t>(news, kept); i < kept; i++) {
      if (const Loss* loss = std::get_if<Loss>(&account.latest[i])) {
        losses.push_back(*loss);
      } else if (!thrown) {
        thrown = std::get<std::exception_ptr>(account.latest[i]);
      }
    }
    count += news;
    heard = account.count;
    account.told = account.count;
  }
  lock.unlock();  // If nobody catches it, nothing is unwound, and the flush at the end needs the
                  // lock.
  if (thrown) std::rethrow_exception(thrown);
  if (count > 0) throw Lost(std::move(losses), count);
}

}  // namespace evbuf
