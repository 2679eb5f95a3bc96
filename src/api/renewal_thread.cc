#include "api/renewal_thread.h"

#include "base/error.h"
#include "base/thread.h"
#include "base/thread_priority.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

constexpr Duration kUserProgressInterval = 2s;
constexpr Duration kUserProgressTimeout = 30s + kUserProgressInterval;
constexpr Duration kStalledSleepTime = 50ms;

}  // namespace

Result<std::unique_ptr<RenewalThread>> RenewalThread::start(const ClientConfig& config,
                                                            Runtime& user_loop) {
  Result<std::unique_ptr<ClientStack>> stack = ClientStack::create(config);
  RAMVOL_RETURN_IF_ERROR(stack);
  std::unique_ptr<RenewalThread> self(new RenewalThread(std::move(*stack), user_loop));
  self->record_progress();
  const InheritedPriority priority;
  Result<std::jthread> thread =
      start_thread("ramvol-renewal", [self = self.get()] { self->run_loop(); });
  RAMVOL_RETURN_IF_ERROR(thread);
  self->thread_ = std::move(*thread);
  return self;
}

RenewalThread::~RenewalThread() {
  is_stopping_ = true;
  stack_->get_loop().wake();
}

void RenewalThread::add_attachment(VolumeIo& attachment) {
  const std::scoped_lock lock(mutex_);
  stack_->get_data_client().start_standby_renewal(attachment);
  stack_->get_loop().wake();
}

void RenewalThread::record_progress() {
  progress_time_ = read_boot_clock();
  user_timers_.schedule(kUserProgressInterval, [this] { record_progress(); });
}

void RenewalThread::run_loop() {
  raise_thread_priority();
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (read_boot_clock() - progress_time_.load() < kUserProgressTimeout) {
      stack_->get_loop().run_once(Duration::max(), lock);
    } else {
      lock.unlock();
      std::this_thread::sleep_for(kStalledSleepTime);
      lock.lock();
    }
  }
}

}  // namespace ramvol
