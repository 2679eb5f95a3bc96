#include "sim/random/actor.h"
#include "wire/volume_state.h"

namespace ramvol::sim {
namespace {

class BlockWriter : public Actor {
 public:
  explicit BlockWriter(const ActorContext& context)
      : Actor(context, /*is_writer=*/true), end_probability_(random_.draw_choice({0.02, 0.2})) {}

 private:
  void start_work() override { read_region(0); }

  // Reading everything first shows the checker which of the predecessor's batches were applied.
  void read_region(std::size_t region_index) {
    const std::vector<Extent>& regions = volume_.generator.get_regions();
    if (region_index == regions.size()) {
      return start_burst();
    }
    volume_io_->read_async({.extents = {regions[region_index]}}, [=, this](const auto& result) {
      if (!check_result(result)) {
        return end_attachment();
      }
      read_region(region_index + 1);
    });
  }

  void start_burst() {
    std::ignore = volume_io_->check_attachment();  // The history records a success.
    const bool is_heavy = volume_.generator.is_heavy();
    const bool exceeds_window = !is_heavy && random_.draw_boolean(0.002);
    unsent_count_ =
        exceeds_window ? kVerdictWindow + 20 : random_.draw_log_uniform(is_heavy ? 8 : 1, 12);
    pending_count_ = 0;
    has_failed_ = false;
    const std::size_t depth =
        exceeds_window || is_heavy ? unsent_count_ : random_.draw_integer(1, unsent_count_);
    const std::size_t read_index = random_.draw_choice<std::size_t>({0, depth - 1, depth, depth});
    for (std::size_t index = 0; index < depth; ++index) {
      if (index == read_index) {
        submit_read();
      }
      submit_write();
    }
  }

  void submit_write() {
    --unsent_count_;
    ++pending_count_;
    volume_io_->write_async(volume_.generator.draw_batch(), [this](const auto& result) {
      if (check_result(result) || result.error().code == ErrorCode::kNoSpace) {
        record_success();
        for (Actor* actor : volume_.actors) {
          actor->notify_write();
        }
      } else {
        has_failed_ = true;
      }
      if (unsent_count_ > 0 && !has_failed_) {
        submit_write();
      }
      complete_operation();
    });
  }

  void submit_read() {
    ++pending_count_;
    volume_io_->read_async(volume_.generator.draw_read(), [this](const auto& result) {
      check_result(result);
      complete_operation();
    });
  }

  void complete_operation() {
    if (--pending_count_ > 0) {
      return;
    }
    // A writer that continues after an error tests that its attachment stays ended.
    const double failure_end_probability = workload_.is_cooperative() ? 1 : 0.5;
    if (random_.draw_boolean(has_failed_ ? failure_end_probability : end_probability_)) {
      return end_attachment();
    }
    schedule_step([this] { start_burst(); });
  }

  double end_probability_;
  std::size_t unsent_count_ = 0;
  std::size_t pending_count_ = 0;
  bool has_failed_ = false;
};

class BlockReader : public Actor {
 public:
  explicit BlockReader(const ActorContext& context) : Actor(context, /*is_writer=*/false) {}

  void notify_write() override {
    if (!workload_.is_stopping() && random_.draw_boolean(0.15)) {
      client_.post_task([this] { submit_extra_read(); });
    }
  }

 private:
  void start_work() override {
    submit_read([this](bool is_success) {
      if (random_.draw_boolean(is_success ? 0.02 : 0.5)) {
        return end_attachment();
      }
      schedule_step([this] { start_work(); });
    });
  }

  void submit_extra_read() {
    if (volume_io_) {
      submit_read([](bool /*is_success*/) {});
    }
  }

  void submit_read(const std::function<void(bool is_success)>& callback) {
    ReadRequest request = volume_.generator.draw_read();
    if (random_.draw_boolean(0.3)) {
      request.unchanged_since_index = last_log_index_;
    }
    volume_io_->read_async(std::move(request), [this, callback](const auto& result) {
      if (check_result(result)) {
        record_success();
        last_log_index_ = result->log_index;
      }
      callback(result.has_value());
    });
  }

  std::optional<std::uint64_t> last_log_index_;
};

}  // namespace

std::unique_ptr<Actor> create_block_writer(const ActorContext& context) {
  return std::make_unique<BlockWriter>(context);
}

std::unique_ptr<Actor> create_block_reader(const ActorContext& context) {
  return std::make_unique<BlockReader>(context);
}

}  // namespace ramvol::sim
