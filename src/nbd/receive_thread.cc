#include "nbd/receive_thread.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>

namespace ramvol::nbd {

ReceiveThread::ReceiveThread(EventLoop& loop, int socket)
    : loop_(loop), socket_(socket), thread_([this] { run_thread(); }) {}

ReceiveThread::~ReceiveThread() {
  state_ = State::kStopped;
  state_.notify_one();
  shutdown(socket_, SHUT_RD);
  thread_.join();
}

void ReceiveThread::start_receive(MutableBytes space, std::size_t min_bytes) {
  space_ = space;
  min_bytes_ = min_bytes;
  received_bytes_ = 0;
  state_ = State::kReceiving;
  state_.notify_one();
}

std::optional<std::size_t> ReceiveThread::finish_receive() {
  if (state_ != State::kReceived) {
    return std::nullopt;
  }
  state_ = State::kIdle;
  return received_bytes_;
}

void ReceiveThread::run_thread() {
  for (State state = state_; state != State::kStopped; state = state_) {
    if (state != State::kReceiving) {
      state_.wait(state);
      continue;
    }
    receive_bytes();
    state_.compare_exchange_strong(state, State::kReceived);
    loop_.wake();
  }
}

void ReceiveThread::receive_bytes() {
  while (received_bytes_ < min_bytes_) {
    const MutableBytes space = space_.subspan(received_bytes_);
    const ssize_t byte_count = recv(socket_, space.data(), space.size(), 0);
    if (byte_count > 0) {
      received_bytes_ += static_cast<std::size_t>(byte_count);
    } else if (byte_count < 0 && errno == EAGAIN) {
      pollfd descriptor{.fd = socket_, .events = POLLIN};
      poll(&descriptor, 1, -1);
    } else {
      return;
    }
  }
}

}  // namespace ramvol::nbd
