// Recovers a valid segment in which the input has changed some bytes, and then reads, writes and
// deletes its replicas. An error, a dropped replica or a failed check is a correct outcome. A
// memory error, an endless loop or a wrong page is not.
#include <map>
#include <vector>

#include "base/check.h"
#include "base/segment_limits.h"
#include "daemon/data_plane.h"
#include "fuzz/fuzz_input.h"
#include "segment/layout.h"
#include "wire/batch.h"

namespace ramvol {
namespace {

struct DaemonExit {};

constexpr Incarnation kIncarnation{1, 2};
constexpr std::array kVolumeIds{VolumeId{1}, VolumeId{2}};
constexpr int kMaxMutationCount = 4;
constexpr int kMaxStartCount = 4;

// A node without a network.
class IsolatedRuntime final : public Runtime {
 public:
  void run_polls(int poll_count) {
    for (; poll_count > 0; --poll_count) {
      time_ += 50ms;
      poller_->poll();
    }
  }

  Time get_time() override { return time_; }
  WallTime get_wall_time() override { return {}; }
  std::uint64_t generate_random() override { return 0; }
  void add_poller(Poller& poller) override { poller_ = &poller; }
  void remove_poller(Poller& /*poller*/) override { poller_ = nullptr; }
  void request_poll() override {}
  void set_accept_handler(ConnectionHandler& /*handler*/) override {}
  void set_payload_observer(PayloadObserver* /*observer*/) override {}
  ConnectionId connect(const Address&, ConnectionHandler&) override { return ConnectionId{1}; }
  void send(ConnectionId, FrameType, std::initializer_list<Bytes>,
            std::span<const Bytes>) override {}
  void flush() override {}
  bool is_connecting(ConnectionId /*connection_id*/) override { return false; }
  bool check_transfer_progress(ConnectionId /*connection_id*/) override { return false; }
  std::size_t get_queued_bytes(ConnectionId /*connection_id*/) override { return 0; }
  void close(ConnectionId /*connection_id*/) override {}
  Time get_backlog_deadline() override { return {}; }
  bool is_local_address(const Address& /*address*/) override { return false; }

 private:
  Poller* poller_ = nullptr;
  Time time_{1s};
};

using Contents = std::map<PageKey, std::string>;

struct Image {
  std::vector<std::byte> bytes;  // Up to the last page that was ever used.
  std::vector<std::size_t> nonzero_offsets;
  std::map<VolumeId, Contents> contents;
  IsolatedRuntime runtime;
};

MutableBytes get_memory() {
  alignas(kPageSize) static std::array<std::byte, kMinSegmentBytes> memory;
  return memory;
}

Result<std::unique_ptr<DataPlane>> open_data_plane(Runtime& runtime,
                                                   std::function<void()> before_store = {}) {
  return DataPlane::open(runtime, get_memory(),
                         {.incarnation = kIncarnation,
                          .tuning = {.scrub_pages_per_second = 0},
                          .hooks = {std::move(before_store), [] { throw DaemonExit(); }}});
}

// Writes `length` bytes at offset 1 of each of the even pages below `end_page`.
void propose_pages(DataPlane& data_plane, VolumeId volume_id, std::uint64_t end_page,
                   std::size_t length, Contents& contents) {
  WriteBatch batch;
  for (std::uint64_t page_number = 0; page_number < end_page; page_number += 2) {
    std::string data = fmt::format("{} {} {}", volume_id, page_number, length);
    data.resize(length);
    batch.add_write(7, page_number * kPageSize + 1, to_bytes(data));
    contents.try_emplace({7, page_number}, kPageSize, '\0').first->second.replace(1, length, data);
  }
  data_plane.propose_write(volume_id, data_plane.get_leadership(volume_id).value_or(0),
                           std::move(batch), [](const Result<void>&) {});
}

// Each group has one voter. Its silent learner makes it keep the log.
void create_replica(DataPlane& data_plane, VolumeId volume_id) {
  ReplicaSpec spec{volume_id, ReplicaId{1}, {.size_bytes = 2 * kMiB}, {.version = 1}, ReplicaId{1}};
  spec.configuration.add_member({kIncarnation, {}, Member::kVoter | Member::kTarget, ReplicaId{1}});
  spec.configuration.add_member({{3, 4}, {}, Member::kTarget, ReplicaId{2}});
  RAMVOL_CHECK(data_plane.create_replica(spec, get_value(volume_id)));
}

// The first volume has an index of two levels and a log of several pages. With `is_interrupted`,
// the daemon was killed while it applied the last write, so the undo log is not empty.
Image build_image(bool is_interrupted) {
  Image image;
  std::ranges::fill(get_memory(), std::byte{});
  int stores_until_exit = 0;
  const auto data_plane = open_data_plane(image.runtime, [&] {
                            if (--stores_until_exit == 0) {
                              throw DaemonExit();
                            }
                          }).value();
  for (const VolumeId volume_id : kVolumeIds) {
    create_replica(*data_plane, volume_id);
    image.runtime.run_polls(2);
    propose_pages(*data_plane, volume_id, volume_id == kVolumeIds[0] ? 280 : 6, 30,
                  image.contents[volume_id]);
  }
  image.runtime.run_polls(1);
  propose_pages(*data_plane, kVolumeIds[0], 20, 20, image.contents[kVolumeIds[0]]);
  stores_until_exit = is_interrupted ? 40 : 0;
  try {
    image.runtime.run_polls(1);
    RAMVOL_CHECK(!is_interrupted);
  } catch (const DaemonExit&) {
    RAMVOL_CHECK(load_record<SegmentHeader>(get_memory()).undo_bytes > kUndoMarkerBytes);
  }
  const Bytes used_bytes = get_memory().first(data_plane->get_unused_offset());
  image.bytes.assign(used_bytes.begin(), used_bytes.end());
  for (std::size_t offset = 0; offset < used_bytes.size(); offset += 8) {
    if (load_record<std::uint64_t>(used_bytes.subspan(offset)) != 0) {
      image.nonzero_offsets.push_back(offset);
    }
  }
  return image;
}

// Most of a segment is zero and unused, so each mutation is near a word that is not.
void load_mutated_image(const Image& image, FuzzReader& reader) {
  std::memcpy(get_memory().data(), image.bytes.data(), image.bytes.size());
  for (int count = 0; count < kMaxMutationCount && !reader.is_empty(); ++count) {
    const std::size_t word_index = reader.read_record<std::uint16_t>();
    const std::size_t offset =
        image.nonzero_offsets[word_index % image.nonzero_offsets.size()] + reader.read_byte() % 32;
    get_memory()[offset] ^= std::byte{reader.read_byte()};
  }
}

struct ServedCounts {
  std::size_t correct_count = 0;
  std::size_t wrong_count = 0;
};

void compare_contents(DataPlane& data_plane, VolumeId volume_id, const Contents& expected,
                      ServedCounts& counts) {
  Contents contents;
  if (data_plane.get_leadership(volume_id) &&
      data_plane.scan_pages(volume_id, [&](auto stream_id, auto offset, Bytes page) {
        contents[{stream_id, offset / kPageSize}] = to_string_view(page);
      })) {
    ++(contents == expected ? counts.correct_count : counts.wrong_count);
  }
}

void run_daemon(const Image& image, IsolatedRuntime& runtime, ServedCounts& counts) {
  const auto data_plane = open_data_plane(runtime);
  if (!data_plane) {
    return;
  }
  runtime.run_polls(2);
  for (auto [volume_id, contents] : image.contents) {
    compare_contents(**data_plane, volume_id, contents, counts);
    // The write repeats the present contents, so they hold whether or not it is applied.
    propose_pages(**data_plane, volume_id, 4, volume_id == kVolumeIds[0] ? 20 : 30, contents);
    runtime.run_polls(1);
    compare_contents(**data_plane, volume_id, contents, counts);
  }
  std::ignore = (*data_plane)->load_node_record();
  for (const VolumeId volume_id : kVolumeIds) {
    (*data_plane)->delete_replica(volume_id, ReplicaId{1});
  }
  runtime.run_polls(4);
}

}  // namespace

// Replaces the definition in the library, which aborts.
void fail_check(const char* /*file*/, int /*line*/, const char* /*condition*/,
                const std::string& /*details*/) {
  throw DaemonExit();
}

void fuzz_input(Bytes input) {
  static const std::array kImages{build_image(false), build_image(true)};
  FuzzReader reader(input);
  const Image& image = kImages[reader.read_byte() % 2];
  const bool is_mutated = !reader.is_empty();
  load_mutated_image(image, reader);
  IsolatedRuntime runtime = image.runtime;
  ServedCounts counts;
  for (int start_count = 0; start_count < kMaxStartCount; ++start_count) {
    try {
      run_daemon(image, runtime, counts);
      break;
    } catch (const DaemonExit&) {
      continue;  // As the anchor does.
    }
  }
  // These two throw out of the fuzzer, which reports that as a crash.
  RAMVOL_CHECK(counts.wrong_count == 0);
  RAMVOL_CHECK(is_mutated || counts.correct_count == 2 * kVolumeIds.size());
}

}  // namespace ramvol
