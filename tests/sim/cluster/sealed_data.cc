#include "sim/cluster/sealed_data.h"

#include "base/error.h"

namespace ramvol::sim {

ContentFunction make_distinct_contents(std::uint64_t salt) {
  return [salt](const Extent& extent) {
    std::string contents;
    visit_pieces(extent, [&](const Piece& piece) {
      std::string page = fmt::format("{}:{}:{};", salt, piece.key.stream_id, piece.key.page_number);
      while (page.size() < kPageSize) {
        page += page;
      }
      contents.append(page, piece.offset, piece.length);
    });
    return contents;
  };
}

Result<void> write_and_seal(SimulatedClient& client, const VolumeRoute& route,
                            const std::vector<Extent>& extents,
                            const ContentFunction& get_contents) {
  const auto writer = client
                          .start_operation<std::shared_ptr<VolumeIo>>([&](const auto& callback) {
                            client.get_data_client().attach({route, /*is_writer=*/true}, callback);
                          })
                          .wait_for_result();
  RAMVOL_RETURN_IF_ERROR(writer);
  for (const Extent& extent : extents) {
    const auto write_extent = [&](const Callback<WriteResult>& callback) {
      WriteBatch batch;
      batch.add_write(extent.stream_id, extent.offset, to_bytes(get_contents(extent)));
      (*writer)->write_async(std::move(batch), callback);
    };
    RAMVOL_RETURN_IF_ERROR(client.start_operation<WriteResult>(write_extent).wait_for_result());
  }
  return client
      .start_operation<void>([&](const auto& callback) {
        dynamic_cast<ClockedVolumeIo&>(**writer).release_with_action(ReleaseAction::kSeal,
                                                                     callback);
      })
      .wait_for_result();
}

ReadJob::ReadJob(SimulatedClient& client, std::shared_ptr<const ReadPlan> plan, Duration delay)
    : client_(client), plan_(std::move(plan)) {
  const auto handle_attachment = [this](const Result<std::shared_ptr<VolumeIo>>& volume) {
    if (volume) {
      volume_ = std::dynamic_pointer_cast<ClockedVolumeIo>(*volume);
      volume_->read_async({}, [this](const Result<ReadResult>& result) {
        if (result) {
          sealed_index_ = result->log_index;
          repeat_reads();
        } else {
          error = result.error();
        }
      });
    } else {
      error = volume.error();
    }
  };
  client.post_task(
      [=, this] { client_.get_data_client().attach({plan_->route}, handle_attachment); }, delay);
}

void ReadJob::repeat_reads() {
  error.reset();
  completed_count = 0;
  start_time_ = client_.get_scheduler().get_time();
  client_.post_task([this] { start_reads(); });
}

void ReadJob::start_reads() {
  while (!error && open_count_ < plan_->max_open_read_count &&
         completed_count + open_count_ < plan_->reads.size()) {
    const std::size_t read_index = completed_count + open_count_++;
    ReadRequest request{.extents = plan_->reads[read_index],
                        .is_prefetch = plan_->max_open_read_count > 1};
    const auto callback = std::bind_front(&ReadJob::handle_result, this, read_index);
    if (plan_->reads_parent) {
      volume_->read_layer_async(plan_->route.layers.size() - 1, std::move(request), callback);
    } else {
      volume_->read_since_async(std::move(request), sealed_index_, callback);
    }
  }
}

void ReadJob::handle_result(std::size_t read_index, const Result<ReadResult>& result) {
  --open_count_;
  duration = client_.get_scheduler().get_time() - start_time_;
  if (!result) {
    error = error.value_or(result.error());
    return;
  }
  std::string expected_data;
  for (const Extent& extent : plan_->reads[read_index]) {
    expected_data += plan_->get_contents(extent);
  }
  if (to_string_view(result->data) != expected_data) {
    client_.get_scheduler().report_violation("{} got wrong bytes from volume={} in read_index={}",
                                             client_.get_name(), plan_->route.name, read_index);
  }
  ++completed_count;
  start_reads();
}

}  // namespace ramvol::sim
