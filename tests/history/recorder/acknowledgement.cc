#include "recorder/acknowledgement.h"

#include <fcntl.h>
#include <unistd.h>

#include "recorder/system_call.h"

namespace ramvol::history {
namespace {

constexpr Timestamp kMaxAcknowledgementInterval = kSecond / 4;

}  // namespace

void close_duplicate(int descriptor) { check_call(close(check_call(dup(descriptor)))); }

bool Acknowledger::finish_change(const Change& change) {
  if (!is_acknowledged(change.last_call)) {
    const double probability = options_.mode == WriterMode::kAsync ? 0.02 : 0.5;
    if (read_clock() - last_acknowledgement_time_ < kMaxAcknowledgementInterval &&
        !std::bernoulli_distribution(probability)(random_)) {
      return false;
    }
    run_with_unknown_outcome([&] { acknowledge_change(change); });
  }
  last_acknowledgement_time_ = read_clock();
  return true;
}

bool Acknowledger::is_acknowledged(LastCall last_call) const {
  switch (last_call) {
    case LastCall::kDescriptorCall:
      return options_.mode < WriterMode::kWriteBack;
    case LastCall::kPathCall:
    case LastCall::kClose:
      return options_.mode < WriterMode::kAsync;
    case LastCall::kMunmap:
      return false;
    case LastCall::kSync:
      return true;
  }
  return false;
}

void Acknowledger::acknowledge_change(const Change& change) {
  if (change.descriptor >= 0 && random_() % 2 == 0) {
    check_call(fsync(change.descriptor));
  } else if (options_.mode == WriterMode::kAsync) {
    const FileDescriptor root(check_call(open(options_.location.c_str(), O_RDONLY)));
    check_call(fsync(root.get()));
  } else {
    close_duplicate(change.descriptor);
  }
}

}  // namespace ramvol::history
