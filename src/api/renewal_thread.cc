#include "api/renewal_thread.h"

#include "base/error.h"
#include "base/thread.h"
#include "base/thread_priority.h"

namespace ramvol {

Result<std::unique_ptr<RenewalThread>> RenewalThread::start(const ClientConfig& config) {
  Result<std::unique_ptr<ClientStack>> stack = ClientStack::create(config);
  RAMVOL_RETURN_IF_ERROR(stack);
  std::unique_ptr<RenewalThread> self(new RenewalThread(std::move(*stack)));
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

void RenewalThread::run_loop() {
  raise_thread_priority();
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    stack_->get_loop().run_once(Duration::max(), lock);
  }
}

}  // namespace ramvol
