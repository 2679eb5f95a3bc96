// A mount with a read lease gets arbitrary notices, as from a defective leader, with journal frames
// as a writer with a token could store them. It may then answer from an old tree, but must not
// abort, and must not delay the writer for longer than a lease.
#include "base/check.h"
#include "fs/format/format.h"
#include "fuzz/fuzz_input.h"
#include "sim/cluster/simulated_cluster.h"
#include "sim/scenarios/simulated_mount.h"
#include "wire/client_messages.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

constexpr int kMaxForgedNoticeCount = 16;

class NoticeRun {
 public:
  explicit NoticeRun(FuzzReader& reader) : reader_(reader) {
    RAMVOL_CHECK(holder_.run_call<void>([this](const auto& callback) {
      holder_.file_system->get_lease().lease_tree();
      callback({});
    }));
    holder_.open_file("log");
    cluster_.get_network().set_packet_editor(
        [this](const Host&, const Host& target, Packet& packet) { edit_packet(target, packet); });
  }

  // Each write makes the leader send a notice.
  void write_and_read() {
    const SimulatedTime start_time = cluster_.get_time();
    RAMVOL_CHECK(output_.append_byte(log_id_));
    RAMVOL_CHECK(cluster_.get_time() - start_time < 3 * kLeaderLeaseDuration);
    RAMVOL_CHECK(holder_.has_file(log_id_));
    cluster_.advance_time(reader_.read_byte() * 10ms);
  }

  void finish_run() {
    cluster_.get_network().set_packet_editor(nullptr);
    cluster_.advance_time(1s);
  }

 private:
  void edit_packet(const Host& target, Packet& packet) {
    if (packet.frame_type == FrameType::kClientRequest) {
      const auto request = load_record<ClientRequest>(to_bytes(packet.content));
      poll_tag_ = request.type == RequestType::kPollLease ? request.tag : poll_tag_;
    }
    if (packet.frame_type != FrameType::kClientResponse || &target != &holder_.get_client() ||
        packet.body_bytes < sizeof(ClientResponse) + sizeof(LeaseNotice) || reader_.is_empty()) {
      return;
    }
    Bytes body = to_bytes(packet.content);
    auto response = *consume_record<ClientResponse>(body);
    if (response.tag.call_id == poll_tag_.call_id) {
      const std::string trailer = forge_notice(*consume_record<LeaseNotice>(body));
      packet.content = std::string(to_string_view(get_record_bytes(response))) + trailer;
      packet.body_bytes = packet.content.size();
    }
  }

  std::string forge_notice(LeaseNotice notice) {
    std::string changes;
    std::string payload;
    const std::size_t change_count = reader_.read_byte() % 4;
    for (std::size_t index = 0; index < change_count; ++index) {
      const std::string frames = forge_frames();
      const LeasedChange change{
          reader_.read_number({notice.last_index, 0}),
          {reader_.read_number({get_journal_stream_id(0), kSuperblockStreamId, log_id_}),
           reader_.read_number({0, kPageSize}), reader_.read_number({frames.size(), 0})},
          static_cast<std::uint32_t>(reader_.read_number({frames.size(), 0})),
          reader_.read_byte() / 128U};
      changes += to_string_view(get_record_bytes(change));
      payload += frames;
    }
    const auto send_ticks =
        static_cast<std::uint64_t>(notice.granted_send_time.time_since_epoch().count());
    notice = {notice.flags ^ reader_.read_byte(),
              Time(Duration(reader_.read_number({send_ticks, 0, INT64_MAX}))),
              reader_.read_number({notice.base_index, 0}),
              reader_.read_number({notice.last_index, 0}), reader_.read_number({change_count})};
    std::string trailer = std::string(to_string_view(get_record_bytes(notice))) + changes + payload;
    trailer.resize(trailer.size() -
                   std::min<std::size_t>(trailer.size(), reader_.read_number({0})));
    return trailer;
  }

  // The frames have valid checksums, which the fuzzer could not guess. Arbitrary bytes may follow.
  std::string forge_frames() {
    FrameEncoder encoder;
    for (int count = reader_.read_byte() % 4; count > 0; --count) {
      const RecordType type{static_cast<std::uint16_t>(reader_.read_byte() % 16)};
      const InodeId inode_id = reader_.read_number({kRootInodeId, log_id_});
      std::string body(
          to_string_view(get_record_bytes(inode_id)).substr(reader_.read_byte() / 248));
      body += to_string_view(reader_.read_bytes(reader_.read_byte() / 2));
      encoder.add_record_bytes(type, to_bytes(body));
    }
    std::string frames(to_string_view(encoder.finish_frames()));
    return frames += to_string_view(reader_.read_bytes(reader_.read_byte() / 16));
  }

  FuzzReader& reader_;
  SimulatedCluster cluster_{{.node_count = 3}};
  const VolumeId volume_id_ =
      cluster_.create_volume({.size_bytes = kMiB, .kind = VolumeKind::kFiles}).value();
  SimulatedMount output_{cluster_.attach_writer(volume_id_).value()};
  const InodeId log_id_ = output_.create_file("log", 0).value().inode_id;
  SimulatedMount holder_{cluster_.attach_reader(volume_id_).value()};
  CallTag poll_tag_;
};

}  // namespace
}  // namespace ramvol::sim

void ramvol::fuzz_input(Bytes input) {
  FuzzReader reader(input);
  sim::NoticeRun run(reader);
  for (int count = 0; count < sim::kMaxForgedNoticeCount && !reader.is_empty(); ++count) {
    run.write_and_read();
  }
  run.finish_run();
}
