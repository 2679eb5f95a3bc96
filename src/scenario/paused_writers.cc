#include "scenario/paused_writers.h"

#include <algorithm>

#include "base/error.h"
#include "root_client/root_client.h"

namespace ramvol::scenario {
namespace {

constexpr Duration kBusyTimeout = 30s;
constexpr bench::Version kOldVersion = 1;
constexpr bench::Version kSuccessorVersion = 2;
constexpr bench::Version kLateVersion = 3;

WriteBatch build_batch(const VolumeRoute& route, bench::Version version) {
  std::array<std::byte, kPageSize> block{};
  bench::BlockPattern(get_value(route.volume_id)).fill_block(block, /*block_index=*/0, version);
  WriteBatch batch;
  batch.add_write(/*stream_id=*/0, /*offset=*/0, block);
  return batch;
}

bool keeps_majority(const VolumeRoute& route, const Nodes& fault_nodes) {
  return route.configuration.has_quorum([&](const Member& member) {
    return std::ranges::count(fault_nodes, fmt::format("{}", member.incarnation),
                              &control::NodeSummary::incarnation) == 0;
  });
}

template <typename T>
Result<void> check_refusal(const VolumeRoute& route, std::string_view operation,
                           const Result<T>& result) {
  if (result) {
    return make_error(ErrorCode::kSystem, "volume={}: a {} of the paused writer was accepted",
                      route.name, operation);
  }
  return result.error().code == ErrorCode::kExpired ? Result<void>()
                                                    : tl::unexpected(result.error());
}

}  // namespace

PausedWriters::PausedWriters(std::unique_ptr<ClientStack> old_stack,
                             std::unique_ptr<ClientStack> new_stack,
                             const std::atomic<bool>& is_interrupted)
    : old_worker_(std::move(old_stack), {}, is_interrupted),
      new_worker_(std::move(new_stack), {}, is_interrupted),
      is_interrupted_(is_interrupted) {}

Result<std::unique_ptr<PausedWriters>> PausedWriters::create(const ScenarioEnvironment& environment,
                                                             std::size_t writer_count,
                                                             const Nodes& fault_nodes) {
  auto old_stack = ClientStack::create(environment.config, {.skips_deadline_check = true});
  RAMVOL_RETURN_IF_ERROR(old_stack);
  auto new_stack = ClientStack::create(environment.config);
  RAMVOL_RETURN_IF_ERROR(new_stack);
  std::unique_ptr<PausedWriters> writers(
      new PausedWriters(std::move(*old_stack), std::move(*new_stack), environment.is_interrupted));
  RAMVOL_RETURN_IF_ERROR(writers->create_volumes(writer_count, fault_nodes));
  RAMVOL_RETURN_IF_ERROR(
      writers->attach_and_write(writers->old_worker_, &Volume::old_writer, kOldVersion));
  writers->pause_time_ = bench::read_clock();
  return writers;
}

PausedWriters::~PausedWriters() {
  std::ignore = new_worker_.run_requests(  // If this fails, their ttl deletes them.
      created_names_.size(), [&](std::size_t index, const auto& done) {
        new_worker_.get_stack().get_root_client().delete_volume(created_names_[index], done);
      });
}

Result<void> PausedWriters::create_volumes(std::size_t volume_count, const Nodes& fault_nodes) {
  ClientStack& stack = new_worker_.get_stack();
  return new_worker_.run_requests(volume_count, [&](std::size_t index, const auto& done) {
    const CreateVolumeOptions options{
        .name = fmt::format("{}writer-{:016x}", bench::kVolumeNamePrefix,
                            stack.get_loop().generate_random()),
        .parameters = {kPageSize, bench::kVolumeTtl, VolumeKind::kBlock},
        .near_node = fault_nodes[index % fault_nodes.size()].name()};
    stack.get_root_client().create_volume(options, [&](const Result<VolumeRoute>& result) {
      done(result.map([&](const VolumeRoute& route) {
        created_names_.push_back(route.name);
        if (keeps_majority(route, fault_nodes)) {
          volumes_.push_back({route});
        }
      }));
    });
  });
}

Result<void> PausedWriters::attach_and_write(bench::Worker& worker,
                                             std::shared_ptr<VolumeIo> Volume::* writer,
                                             bench::Version version) {
  return worker.run_requests(volumes_.size(), [&](std::size_t index, const auto& done) {
    Volume& volume = volumes_[index];
    const AttachRequest request{volume.route, /*is_writer=*/true, kBusyTimeout};
    worker.get_stack().get_data_client().attach(request, [&](const auto& attachment) {
      if (!attachment) {
        return done(tl::unexpected(attachment.error()));
      }
      volume.*writer = *attachment;
      (*attachment)->write_async(build_batch(volume.route, version), [&](const auto& result) {
        done(result.map([](const WriteResult&) {}));
      });
    });
  });
}

Result<TakeoverResult> PausedWriters::run_takeover(Duration pause_duration) {
  RAMVOL_RETURN_IF_ERROR(attach_and_write(new_worker_, &Volume::successor, kSuccessorVersion));
  const TakeoverResult result{volumes_.size(), bench::read_clock() - pause_time_};
  while (bench::read_clock() < pause_time_ + pause_duration && !is_interrupted_) {
    new_worker_.get_stack().get_loop().run_once(10ms);
  }
  RAMVOL_RETURN_IF_ERROR(check_old_writers());
  RAMVOL_RETURN_IF_ERROR(check_successors());
  return result;
}

// The first refusal ends the attachment in the client, so half of the writers start with the read.
Result<void> PausedWriters::check_old_writers() {
  return old_worker_.run_requests(2 * volumes_.size(), [&](std::size_t index, const auto& done) {
    const Volume& volume = volumes_[index / 2];
    if (index % 2 == index / 2 % 2) {
      volume.old_writer->write_async(
          build_batch(volume.route, kLateVersion),
          [&](const auto& result) { done(check_refusal(volume.route, "write", result)); });
    } else {
      volume.old_writer->read_async({.extents = {{.length = kPageSize}}}, [&](const auto& result) {
        done(check_refusal(volume.route, "read", result));
      });
    }
  });
}

Result<void> PausedWriters::check_successors() {
  return new_worker_.run_requests(volumes_.size(), [&](std::size_t index, const auto& done) {
    const Volume& volume = volumes_[index];
    const auto check_data = [&](const ReadResult& result) -> Result<void> {
      const auto version =
          bench::BlockPattern(get_value(volume.route.volume_id)).decode_block(result.data, 0);
      if (version != kSuccessorVersion) {
        return make_error(ErrorCode::kSystem,
                          "volume={}: the successor wrote version={}, and read version={}",
                          volume.route.name, kSuccessorVersion, version.value_or(0));
      }
      return {};
    };
    volume.successor->read_async(
        {.extents = {{.length = kPageSize}}},
        [&, check_data](const auto& result) { done(result.and_then(check_data)); });
  });
}

}  // namespace ramvol::scenario
