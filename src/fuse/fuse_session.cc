#include "fuse/fuse_session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"
#include "fuse/notifications.h"

namespace ramvol {
namespace {

// FUSE_DIRECT_IO_ALLOW_MMAP, as a bit of the field flags2.
constexpr std::uint32_t kDirectIoAllowMmap = 1U << 4;
// FUSE_REQUEST_TIMEOUT likewise, and the offset of its value in fuse_init_out.
constexpr std::uint32_t kRequestTimeoutFlag = 1U << 10;
constexpr std::size_t kRequestTimeoutOffset = 40;
// fuse_dev_do_read lets this many later requests overtake a FUSE_FORGET.
constexpr int kMaxRequestsBeforeForget = 8;

fuse_session* create_session(const FuseSession::Options& options,
                             const fuse_lowlevel_ops& operations, void* user_data,
                             bool has_block_device) {
  char* mount_options = nullptr;
  fuse_opt_add_opt(&mount_options, "subtype=ramvol,noatime,default_permissions");
  fuse_opt_add_opt_escaped(&mount_options,
                           ("fsname=" + options.volume_name + options.source_suffix).c_str());
  fuse_opt_add_opt(&mount_options, options.is_read_only ? "ro" : "rw");
  if (has_block_device) {
    fuse_opt_add_opt(&mount_options, fmt::format("blkdev,blksize={}", getpagesize()).c_str());
  }
  if (geteuid() == 0) {
    fuse_opt_add_opt(&mount_options, "allow_other");
  }
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  fuse_opt_add_arg(&arguments, "ramvol");
  fuse_opt_add_arg(&arguments, "-o");
  fuse_opt_add_arg(&arguments, mount_options);
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), user_data);
  fuse_opt_free_args(&arguments);
  std::free(mount_options);
  return session;
}

// libfuse unmounts whatever is on its path, unless its descriptor reports POLLERR. This replaces
// the connection with a pipe that has no reader.
void close_without_unmount(int descriptor) {
  if (std::array<int, 2> ends{}; pipe2(ends.data(), O_CLOEXEC) == 0) {
    dup3(ends[1], descriptor, O_CLOEXEC);
    close(ends[0]);
    close(ends[1]);
  }
}

}  // namespace

Result<std::unique_ptr<FuseSession>> FuseSession::mount(EventLoop& loop, const Options& options,
                                                        const fuse_lowlevel_ops& operations,
                                                        void* context, CallerAffinity& affinity) {
  std::unique_ptr<FuseSession> self(new FuseSession(loop, context, affinity));
  self->kill_handler_ = options.kill_handler;
  self->request_timeout_ = options.request_timeout;
  self->request_observer_ = options.request_observer;
  self->session_ = create_session(options, operations, self.get(), options.needs_syncfs);
  if (self->session_ != nullptr && options.needs_syncfs) {
    self->block_mount_ = BlockMount::create(loop, *options.table_events, self->session_,
                                            options.volume_name + options.source_suffix,
                                            options.mount_target, options.directory);
    if (!self->block_mount_) {
      fuse_session_destroy(self->session_);
      self->session_ = create_session(options, operations, self.get(), /*has_block_device=*/false);
    }
  }
  if (self->session_ == nullptr ||
      (!self->block_mount_ &&
       fuse_session_mount(self->session_, options.mount_target.c_str()) != 0)) {
    return make_error(ErrorCode::kSystem,
                      "cannot mount volume {} on directory={}; this needs access to /dev/fuse, and "
                      "either root or fusermount3 and write permission on the directory",
                      options.volume_name, options.directory);
  }
  self->mount_point_.emplace(options.directory, options.mount_target);
  self->reply_thread_ = std::make_unique<ReplyThread>(loop, self->get_descriptor());
  const fuse_custom_io io{.writev = write_reply, .read = read_request};
  if (fuse_session_custom_io(self->session_, &io, self->get_descriptor()) != 0 ||
      fcntl(self->get_descriptor(), F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error("configure /dev/fuse");
  }
  return self;
}

FuseSession::~FuseSession() {
  reply_thread_.reset();
  if (session_ != nullptr) {
    if (mount_point_ && !mount_point_->is_topmost_mount()) {
      close_without_unmount(get_descriptor());
    }
    fuse_session_unmount(session_);
    fuse_session_destroy(session_);
  }
  std::free(buffer_.mem);
  std::free(forget_buffer_.mem);
}

MutableBytes FuseSession::receive_request(fuse_buf& buffer) {
  if (fuse_session_receive_buf(session_, &buffer) <= 0) {
    return {};
  }
  const auto& header = *static_cast<const fuse_in_header*>(buffer.mem);
  withdrawals_.record_request(header.opcode, header.unique);
  const MutableBytes request(static_cast<std::byte*>(buffer.mem), header.len);
  interrupted_requests_.record_request(request);
  return request;
}

bool FuseSession::handle_request() {
  std::vector<std::byte> postponed;
  if (!postponed_requests_.empty()) {
    postponed = std::move(postponed_requests_.front());
    postponed_requests_.pop_front();
  }
  const MutableBytes request = postponed.empty() ? receive_request(buffer_) : postponed;
  if (request.empty()) {
    return false;
  }
  const auto& header = *reinterpret_cast<const fuse_in_header*>(request.data());
  if (header.opcode != FUSE_NOTIFY_REPLY) {
    affinity_.record_request(header);
  }
  reply_thread_->record_request(header, affinity_.has_spare_cpu());
  if (request_observer_) {
    request_observer_->record_request(
        {header.unique, header.opcode, static_cast<pid_t>(header.pid)});
  }
  if (filter_ == nullptr || !filter_->hold_request(request)) {
    is_handling_request_ = true;
    handle_held_request(request);
    is_handling_request_ = false;
  }
  affinity_.update_affinity();
  return true;
}

void FuseSession::handle_queued_forgets() {
  for (int count = 0; count <= kMaxRequestsBeforeForget;) {
    const MutableBytes request = receive_request(forget_buffer_);
    if (request.empty()) {
      break;
    }
    const std::uint32_t opcode = load_record<fuse_in_header>(request).opcode;
    if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET) {
      handle_held_request(request);
      count = 0;
    } else {
      postponed_requests_.emplace_back(request.begin(), request.end());
      count += opcode == FUSE_INTERRUPT ? 0 : 1;
    }
  }
}

Time FuseSession::poll() {
  if (is_unmounted()) {
    failed_retrievals_.splice(failed_retrievals_.end(), retrievals_);
  }
  const std::list<RetrievalCallback> callbacks = std::exchange(failed_retrievals_, {});
  for (const RetrievalCallback& callback : callbacks) {
    callback({});
  }
  if (interrupted_requests_.get_next_check_time() != kNever) {
    end_killed_requests();
  }
  const bool has_worked = (!postponed_requests_.empty() && handle_request()) || !callbacks.empty();
  return std::min(reply_thread_->poll(),
                  has_worked ? Time() : interrupted_requests_.get_next_check_time());
}

void FuseSession::end_killed_requests() {
  for (const WaitingRequest& request :
       interrupted_requests_.find_killed_requests(loop_.get_time())) {
    if (request.is_query) {
      interrupted_requests_.record_reply(request.request_id);
      const fuse_out_header reply{
          .len = sizeof(reply), .error = -EINTR, .unique = request.request_id};
      std::ignore = write(get_descriptor(), &reply, sizeof(reply));
    } else if (kill_handler_) {
      kill_handler_(request.thread_id);
    }
  }
}

void FuseSession::handle_held_request(MutableBytes request) {
  const fuse_buf buffer{.size = request.size(), .mem = request.data()};
  fuse_session_process_buf(session_, &buffer);
}

void FuseSession::fail_request(std::uint64_t request_id, int error) {
  fuse_out_header reply{.len = sizeof(reply), .error = -error, .unique = request_id};
  iovec part{&reply, sizeof(reply)};
  write_reply(get_descriptor(), &part, /*part_count=*/1, this);
}

// Fails only if the kernel has already dropped the inode or the mount.
bool FuseSession::invalidate_attributes(fuse_ino_t inode_id) {
  return invalidate_cached_attributes(get_descriptor(), inode_id) == 0;
}

// After a failure the kernel reads the remaining pages itself.
void FuseSession::store_pages(fuse_ino_t inode_id, std::uint64_t offset, Bytes contents) {
  fuse_bufvec buffers{
      .count = 1,
      .buf = {{.size = contents.size(), .mem = const_cast<std::byte*>(contents.data())}}};
  fuse_lowlevel_notify_store(session_, inode_id, static_cast<off_t>(offset), &buffers,
                             FUSE_BUF_NO_SPLICE);
}

void FuseSession::retrieve_bytes(const Extent& range, RetrievalCallback callback) {
  retrievals_.push_front(std::move(callback));
  if (fuse_lowlevel_notify_retrieve(session_, range.stream_id, range.length,
                                    static_cast<off_t>(range.offset), &retrievals_.front()) != 0) {
    failed_retrievals_.splice(failed_retrievals_.end(), retrievals_, retrievals_.begin());
  }
}

void FuseSession::handle_retrieved_byte(fuse_req_t handle, void* cookie, fuse_ino_t /*inode_id*/,
                                        off_t /*offset*/, fuse_bufvec* data) {
  const RetrievalCallback callback = std::move(*static_cast<RetrievalCallback*>(cookie));
  static_cast<FuseSession*>(fuse_req_userdata(handle))
      ->retrievals_.remove_if(
          [cookie](const RetrievalCallback& entry) { return &entry == cookie; });
  const Bytes bytes(static_cast<const std::byte*>(data->buf[0].mem), data->buf[0].size);
  fuse_reply_none(handle);
  callback(bytes);
}

bool FuseSession::is_connected() const {
  pollfd descriptor{.fd = get_descriptor()};
  return ::poll(&descriptor, 1, /*timeout=*/0) == 0;
}

// Once the connection has ended, its number can be that of another.
void FuseSession::start_abort_watchdog(EventLoop& loop) {
  if (abort_watchdog_ && !abort_watchdog_->has_spawn_failed()) {
    return;
  }
  const FileDescriptor abort_file = AbortWatchdog::open_abort_file(mount_point_->get_device());
  if (abort_file.is_valid() && is_connected()) {
    abort_watchdog_ = AbortWatchdog::start(loop, abort_file);
  }
}

// libfuse 3.14 cannot request two capabilities, so these hooks add them to its FUSE_INIT reply.
// Nor does it know FUSE_TMPFILE, which is a FUSE_CREATE of kUnnamedFileName, or FUSE_SYNCFS.
ssize_t FuseSession::read_request(int descriptor, void* buffer, std::size_t size, void* session) {
  ssize_t length = read(descriptor, buffer, size);
  auto* header = static_cast<fuse_in_header*>(buffer);
  if (length > 0 && header->opcode == FUSE_TMPFILE) {
    header->opcode = FUSE_CREATE;
  }
  if (length > 0 && header->opcode == FUSE_SYNCFS) {
    header->opcode = FUSE_FSYNCDIR;
    length = header->len = sizeof(*header) + sizeof(fuse_fsync_in);
    const fuse_fsync_in body{.fh = kSyncfsFileHandle};
    std::memcpy(header + 1, &body, sizeof(body));
  }
  if (length > 0 && header->opcode == FUSE_INIT) {
    auto& self = *static_cast<FuseSession*>(session);
    const auto* request = reinterpret_cast<const fuse_init_in*>(header + 1);
    self.is_init_pending_ = true;
    self.can_map_direct_files_ =
        (request->flags & FUSE_INIT_EXT) != 0 && (request->flags2 & kDirectIoAllowMmap) != 0;
  }
  return length;
}

ssize_t FuseSession::write_reply(int descriptor, iovec* parts, int part_count, void* session) {
  auto& self = *static_cast<FuseSession*>(session);
  if (self.is_init_pending_ && part_count == 2 && parts[1].iov_len == sizeof(fuse_init_out)) {
    self.is_init_pending_ = false;
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= FUSE_INIT_EXT;
    reply.flags2 |= kRequestTimeoutFlag | (self.can_map_direct_files_ ? kDirectIoAllowMmap : 0);
    const auto seconds = static_cast<std::uint16_t>(self.request_timeout_.count());
    std::memcpy(static_cast<char*>(parts[1].iov_base) + kRequestTimeoutOffset, &seconds,
                sizeof(seconds));
  }
  const std::uint64_t request_id = static_cast<const fuse_out_header*>(parts[0].iov_base)->unique;
  self.interrupted_requests_.record_reply(request_id);
  if (self.filter_ != nullptr) {
    self.filter_->record_reply(request_id);
  }
  if (self.request_observer_) {
    self.request_observer_->record_reply(
        request_id, -static_cast<const fuse_out_header*>(parts[0].iov_base)->error);
  }
  if (self.reply_observer_) {
    self.reply_observer_();
  }
  return self.affinity_.send_reply(request_id, !self.is_handling_request_, [&]() -> ssize_t {
    const std::span<const iovec> message(parts, part_count);
    if (self.reply_thread_->take_reply(request_id, message)) {
      return static_cast<const fuse_out_header*>(parts[0].iov_base)->len;
    }
    ShortMessage copy;
    return copy.assign_parts(message) ? copy.write_to(descriptor)
                                      : writev(descriptor, parts, part_count);
  });
}

}  // namespace ramvol
