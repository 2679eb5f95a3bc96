#include "scenario/job_churn.h"

#include "base/error.h"
#include "root_client/root_client.h"

namespace ramvol::scenario {
namespace {

constexpr std::uint64_t kMaxRunningJobCount = 4096;
constexpr Duration kStopCheckInterval = 100ms;

}  // namespace

// Its pending callback keeps it alive.
class JobChurn::Job : public std::enable_shared_from_this<Job> {
 public:
  Job(JobChurn& churn, Time scheduled_time)
      : churn_(churn),
        stack_(*churn.stack_),
        scheduled_time_(scheduled_time),
        seed_(stack_.get_loop().generate_random()),
        name_(fmt::format("{}job-{:016x}", bench::kVolumeNamePrefix, seed_)) {}

  void create_volume() {
    const VolumeParameters parameters{churn_.volume_size_, bench::kVolumeTtl, VolumeKind::kBlock};
    stack_.get_root_client().create_volume({.name = name_, .parameters = parameters},
                                           continue_with(&Job::attach_writer));
  }

 private:
  using Attachment = std::shared_ptr<VolumeIo>;

  // Returns a callback that runs `step`, or after an error skips to the deletion.
  template <typename T>
  Callback<T> continue_with(void (Job::*step)(const Result<T>&)) {
    return [self = shared_from_this(), step](const Result<T>& result) {
      if (result) {
        (*self.*step)(result);
      } else {
        self->record_.error = result.error();
        self->delete_volume();
      }
    };
  }

  void attach_writer(const Result<VolumeRoute>& route) {
    route_ = *route;
    stack_.get_data_client().attach({route_, /*is_writer=*/true}, continue_with(&Job::write_block));
  }

  void write_block(const Result<Attachment>& writer) {
    std::array<std::byte, kPageSize> block{};
    bench::BlockPattern(seed_).fill_block(block, /*block_index=*/0, /*version=*/1);
    WriteBatch batch;
    batch.add_write(/*stream_id=*/0, /*offset=*/0, block);
    attachment_ = *writer;
    attachment_->write_async(std::move(batch), continue_with(&Job::release_writer));
  }

  void release_writer(const Result<WriteResult>& /*result*/) {
    record_.start_latency = bench::read_clock() - scheduled_time_;
    attachment_->release_async(continue_with(&Job::attach_reader));
  }

  void attach_reader(const Result<void>& /*result*/) {
    stack_.get_data_client().attach({route_}, continue_with(&Job::read_block));
  }

  void read_block(const Result<Attachment>& reader) {
    attachment_ = *reader;
    attachment_->read_async({.extents = {{.length = kPageSize}}}, continue_with(&Job::check_block));
  }

  void check_block(const Result<ReadResult>& result) {
    record_.has_wrong_read = bench::BlockPattern(seed_).decode_block(result->data, 0) != 1;
    delete_volume();
  }

  void delete_volume() {
    attachment_.reset();
    stack_.get_root_client().delete_volume(name_, [self = shared_from_this()](const auto& result) {
      if (!result && !self->record_.error) {
        self->record_.error = result.error();
      }
      self->record_.end_time = bench::read_clock();
      self->churn_.records_.push_back(self->record_);
    });
  }

  JobChurn& churn_;
  ClientStack& stack_;
  Time scheduled_time_;
  std::uint64_t seed_;
  std::string name_;
  VolumeRoute route_;
  Attachment attachment_;
  JobRecord record_;
};

JobChurn::JobChurn(std::unique_ptr<ClientStack> stack, double rate, std::uint64_t volume_size)
    : stack_(std::move(stack)),
      rate_(rate),
      volume_size_(volume_size),
      thread_([this](const std::stop_token& stop_token) { run_jobs(stop_token); }) {}

void JobChurn::run_jobs(const std::stop_token& stop_token) {
  EventLoop& loop = stack_->get_loop();
  Time next_start_time = bench::read_clock();
  std::uint64_t started_count = 0;
  while (!stop_token.stop_requested() || records_.size() < started_count) {
    const bool may_start =
        !stop_token.stop_requested() && started_count - records_.size() < kMaxRunningJobCount;
    const Duration delay = may_start ? next_start_time - bench::read_clock() : kStopCheckInterval;
    if (delay > 0s) {
      loop.run_once(std::min(delay, kStopCheckInterval));
      continue;
    }
    std::make_shared<Job>(*this, next_start_time)->create_volume();
    loop.request_poll();
    ++started_count;
    next_start_time += std::chrono::round<Duration>(1s / rate_);
  }
}

std::vector<JobRecord> JobChurn::finish_jobs() {
  thread_.request_stop();
  thread_.join();
  return std::move(records_);
}

}  // namespace ramvol::scenario
