#include "sim/cluster/simulated_client.h"

#include <utility>

#include "base/error.h"

namespace ramvol::sim {

Result<WriteResult> Attachment::write_bytes(std::uint64_t offset, std::string_view data) const {
  return start_write(offset, data).wait_for_result();
}

Result<std::string> Attachment::read_bytes(std::uint64_t offset, std::uint64_t length) const {
  return start_read(offset, length).wait_for_result();
}

Result<void> Attachment::release_attachment() const {
  return start_release(ReleaseAction::kKeep).wait_for_result();
}

PendingResult<void> Attachment::start_release(ReleaseAction action) const {
  return client_->start_operation<void>([volume_io = volume_io_, action](const auto& callback) {
    volume_io->release_with_action(action, callback);
  });
}

PendingResult<WriteResult> Attachment::start_write(WriteBatch batch) const {
  return client_->start_operation<WriteResult>(
      [volume_io = volume_io_, batch = std::make_shared<WriteBatch>(std::move(batch))](
          auto callback) { volume_io->write_async(std::move(*batch), std::move(callback)); });
}

PendingResult<WriteResult> Attachment::start_write(std::uint64_t offset,
                                                   std::string_view data) const {
  WriteBatch batch;
  batch.add_write(0, offset, to_bytes(data));
  return start_write(std::move(batch));
}

PendingResult<std::string> Attachment::start_read(std::uint64_t offset, std::uint64_t length,
                                                  std::optional<LogIndex> min_log_index) const {
  return client_->start_operation<std::string>([=, volume_io = volume_io_](const auto& callback) {
    volume_io->read_since_async(
        {.extents = {{0, offset, length}}}, min_log_index, [callback](const auto& result) {
          callback(
              result.map([](const auto& read) { return std::string(to_string_view(read.data)); }));
        });
  });
}

class SimulatedClient::StaticLocator : public VolumeLocator {
 public:
  explicit StaticLocator(SimulatedClient& client) : client_(client) {}

  void locate_volume(VolumeId volume_id, Callback<VolumeRoute> callback) override {
    client_.post_task([route = client_.volumes_.at(volume_id).route,
                       callback = std::move(callback)] { callback(route); },
                      1ms);
  }

 private:
  SimulatedClient& client_;
};

SimulatedClient::SimulatedClient(Network& network, std::string name, VolumeDirectory& volumes,
                                 ClientOptions options)
    : Host(network, std::move(name)), volumes_(volumes), options_(std::move(options)) {
  if (options_.data_client.holder_name.empty()) {
    options_.data_client.holder_name = get_name();
  }
  if (options_.colocated_node != nullptr) {
    options_.data_client.local_node_addresses = {options_.colocated_node->get_address()};
  }
  start_process();
}

SimulatedClient::~SimulatedClient() { stop_process(); }

void SimulatedClient::restart_client() {
  get_scheduler().trace_event(get_name(), "restart");
  ++restart_count_;
  stop_process();
  start_process();
}

void SimulatedClient::post_task(std::function<void()> task, Duration delay) {
  if (delay == Duration::zero()) {
    return process_->post_task(std::move(task));
  }
  get_scheduler().schedule_after(
      delay, [this, task = std::move(task), restart_count = restart_count_]() mutable {
        if (restart_count == restart_count_) {
          process_->post_task(std::move(task));
        }
      });
}

PendingResult<Attachment> SimulatedClient::start_attach(VolumeId volume_id, bool is_writer,
                                                        Duration busy_timeout) {
  return start_operation<Attachment>([=, this](auto callback) {
    attach_async(volume_id, is_writer, busy_timeout, std::move(callback));
  });
}

PendingResult<void> SimulatedClient::start_seal(VolumeId volume_id, Duration busy_timeout) {
  return start_operation<void>([=, this](const auto& callback) {
    VolumeEntry& volume = volumes_.at(volume_id);
    data_client_->seal_volume(volume.route, busy_timeout, [&volume, callback](const auto& result) {
      if (result && volume.history.seal_completion == kPending) {
        volume.history.seal_completion = volume.history.allocate_event_index();
      }
      callback(result);
    });
  });
}

PendingResult<VerifyResult> SimulatedClient::start_verify(VolumeId volume_id) {
  return start_operation<VerifyResult>([=, this](auto callback) {
    data_client_->verify_volume(volumes_.at(volume_id).route, std::move(callback));
  });
}

void SimulatedClient::attach_async(VolumeId volume_id, bool is_writer, Duration busy_timeout,
                                   Callback<Attachment> callback) {
  VolumeEntry& volume = volumes_.at(volume_id);
  VolumeHistory& history = volume.history;
  VolumeRoute route = options_.uses_initial_routes ? volume.initial_route : volume.route;
  route.volume_key = volume_keys_[volume_id];
  data_client_->attach(
      {.route = std::move(route),
       .is_writer = is_writer,
       .busy_timeout = busy_timeout,
       .leases_reads = !is_writer && options_.leases_reads},
      [this, &history, callback = std::move(callback), invocation = history.allocate_event_index(),
       start_time = get_scheduler().get_time()](Result<std::shared_ptr<VolumeIo>> result) {
        if (!result) {
          get_scheduler().trace_event(get_name(), "{}: attach -> {}", history.volume_name,
                                      format_error(result.error()));
          return callback(tl::unexpected(result.error()));
        }
        AttachmentRecord& record = history.attachments.emplace_back(
            AttachmentRecord{.client_name = get_name(),
                             .writer_term = (*result)->get_info().writer_term,
                             .interval = {invocation, history.allocate_event_index()},
                             .checks_deadline = !options_.data_client.skips_deadline_check});
        get_scheduler().trace_event(get_name(), "{}: {}", history.volume_name,
                                    format_attachment(record));
        auto volume_io =
            std::make_shared<RecordingVolumeIo>(*this, std::move(*result), history, record,
                                                start_time, options_.max_operation_duration);
        attachments_.push_back(volume_io);
        callback(Attachment(*this, std::move(volume_io)));
      });
}

void SimulatedClient::record_lapse() {
  for (const auto& attachment : attachments_) {
    if (const auto volume_io = attachment.lock()) {
      volume_io->record_lapse();
    }
  }
}

void SimulatedClient::start_process() {
  process_ = std::make_unique<Process>(
      *this, ProcessOptions{.principal = options_.principal,
                            .secret = options_.secret.value_or(Key{}),
                            .credential_sources = options_.credential_sources,
                            .colocated_host = options_.colocated_node});
  if (options_.root_client.seed_addresses.empty()) {
    static_locator_ = std::make_unique<StaticLocator>(*this);
  } else {
    root_client_ = std::make_unique<RootClient>(*process_, options_.root_client);
  }
  data_client_ = std::make_unique<DataClient>(
      *process_, root_client_ ? *root_client_ : *static_locator_, options_.data_client);
}

void SimulatedClient::stop_process() {
  process_->terminate_process();
  for (const auto& attachment : std::exchange(attachments_, {})) {
    if (const auto volume_io = attachment.lock()) {
      volume_io->drop_attachment();
    }
  }
  data_client_.reset();
  root_client_.reset();
  static_locator_.reset();
  process_.reset();
}

}  // namespace ramvol::sim
