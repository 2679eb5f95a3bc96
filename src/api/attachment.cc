#include <algorithm>
#include <atomic>
#include <functional>
#include <new>
#include <thread>

#include "api/client_core.h"
#include "base/error.h"
#include "client/session.h"

namespace ramvol {
namespace {

Result<void> check_output_size(const ReadRequest& request, std::size_t output_bytes) {
  std::uint64_t total_bytes = 0;
  for (const Extent& extent : request.extents) {
    total_bytes += std::min(extent.length, kMaxStreamBytes);
  }
  if (total_bytes != output_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output_bytes={} differs from the total length of the extents, which is {}",
                      output_bytes, total_bytes);
  }
  return {};
}

// Counts the asynchronous writes whose callbacks have not returned. Callbacks run without the lock,
// so another thread cannot know that one has started.
class PendingCallbacks {
 public:
  void add_callback() { ++count_; }

  void run_callback(const Callback<WriteResult>& callback, Result<WriteResult> result) {
    running_thread_id_ = std::this_thread::get_id();
    if (callback) {
      callback(std::move(result));
    }
    running_thread_id_ = std::thread::id();
    --count_;
  }

  // Omits the callback from which it is called.
  [[nodiscard]] bool has_callback() const {
    return count_ > (running_thread_id_ == std::this_thread::get_id() ? 1 : 0);
  }

 private:
  std::atomic<std::int64_t> count_ = 0;
  std::atomic<std::thread::id> running_thread_id_;
};

class SharedAttachment final : public Attachment {
 public:
  SharedAttachment(std::shared_ptr<ClientCore> core, std::shared_ptr<VolumeIo> volume)
      : core_(std::move(core)),
        loop_(*core_->shared_loop),
        volume_(std::move(volume)),
        initial_info_(loop_.run_locked([&] { return volume_->get_info(); })) {}

  ~SharedAttachment() override {
    if (loop_.check_process()) {
      loop_.run_locked([&] { volume_.reset(); });
    } else {
      std::ignore = new (std::nothrow) std::shared_ptr(std::move(volume_));  // Never destroyed.
    }
  }

  [[nodiscard]] AttachmentInfo get_info() const override {
    return loop_.check_process() ? loop_.run_locked([&] { return volume_->get_info(); })
                                 : initial_info_;
  }

  Result<void> check_attachment() override {
    RAMVOL_RETURN_IF_ERROR(loop_.check_process());
    return loop_.run_locked([&] { return volume_->check_attachment(); });
  }

  Duration get_remaining_time() override {
    return loop_.check_process() ? loop_.run_locked([&] { return volume_->get_remaining_time(); })
                                 : Duration::zero();
  }

  void write_async(WriteBatch batch, Callback<WriteResult> callback) override {
    loop_.submit_operation(
        [&](auto wrapper) {
          submit_write(std::move(batch), std::move(wrapper));
          write_callbacks_->add_callback();
        },
        Callback<WriteResult>(std::bind_front(&PendingCallbacks::run_callback, write_callbacks_,
                                              std::move(callback))));
  }

  void read_async(ReadRequest request, Callback<ReadResult> callback) override {
    loop_.submit_operation(
        [&](auto wrapper) { volume_->read_async(std::move(request), std::move(wrapper)); },
        std::move(callback));
  }

  void release_async(Callback<void> callback) override {
    loop_.submit_operation([&](auto wrapper) { volume_->release_async(std::move(wrapper)); },
                           std::move(callback));
  }

  Result<WriteResult> write(WriteBatch batch) override {
    return core_->wait_for_result<WriteResult>(
        [&](auto callback) { submit_write(std::move(batch), std::move(callback)); });
  }

  Result<ReadResult> read(ReadRequest request, std::span<std::byte> output) override {
    RAMVOL_RETURN_IF_ERROR(check_output_size(request, output.size()));
    return core_->wait_for_result<ReadResult>([&](const auto& callback) {
      volume_->read_async(std::move(request), [output, callback](Result<ReadResult> result) {
        if (result) {
          const std::size_t byte_count = std::min(result->data.size(), output.size());
          std::copy_n(result->data.data(), byte_count, output.data());
          result->data = output.first(byte_count);
        }
        callback(std::move(result));
      });
    });
  }

  Result<void> release() override {
    return core_->wait_for_result<void>(
        [&](auto callback) { volume_->release_async(std::move(callback)); });
  }

 private:
  void submit_write(WriteBatch batch, Callback<WriteResult> callback) {
    if (batch.depends_on_previous && write_callbacks_->has_callback()) {
      dynamic_cast<Session&>(*volume_).submit_write(std::move(batch), std::move(callback));
    } else {
      volume_->write_async(std::move(batch), std::move(callback));
    }
  }

  std::shared_ptr<ClientCore> core_;
  SharedLoop& loop_;
  std::shared_ptr<VolumeIo> volume_;
  AttachmentInfo initial_info_;
  std::shared_ptr<PendingCallbacks> write_callbacks_ = std::make_shared<PendingCallbacks>();
};

}  // namespace

Result<WriteResult> Attachment::write(std::uint64_t offset, std::span<const std::byte> data) {
  WriteBatch batch;
  batch.add_borrowed_write(/*stream_id=*/0, offset, data);
  return write(std::move(batch));
}

Result<ReadResult> Attachment::read(std::uint64_t offset, std::span<std::byte> output) {
  return read({.extents = {{.offset = offset, .length = output.size()}}}, output);
}

Result<WriteResult> Attachment::discard(std::uint64_t offset, std::uint64_t length) {
  WriteBatch batch;
  batch.add_discard(/*stream_id=*/0, offset, length);
  return write(std::move(batch));
}

std::shared_ptr<Attachment> make_attachment(std::shared_ptr<ClientCore> core,
                                            std::shared_ptr<VolumeIo> volume) {
  return std::make_shared<SharedAttachment>(std::move(core), std::move(volume));
}

}  // namespace ramvol
