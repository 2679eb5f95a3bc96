#include "mount/size_updater.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "mount/fuse_request.h"

namespace ramvol {
namespace {

constexpr Duration kUpdatePollInterval = 100us;

}  // namespace

void SizeUpdater::update_size(const FileStatus& status, Reply reply) {
  if (S_ISREG(status.mode) && !mount_.file_system->is_writer() &&
      status.size > mount_.kernel_inodes.get_min_size(status.inode_id)) {
    mount_.file_system->read_file(
        status.inode_id, status.size - 1, 1,
        [this, status, reply = std::move(reply)](const FileResult<Bytes>& data) {
          handle_last_byte(status, data, reply);
        });
  } else if (std::ranges::count(waiting_replies_, status.inode_id, &WaitingReply::inode_id) > 0) {
    waiting_replies_.push_back({status.inode_id, std::move(reply)});
  } else {
    reply(0);
  }
}

void SizeUpdater::handle_last_byte(const FileStatus& status, const FileResult<Bytes>& data,
                                   const Reply& reply) {
  if (!data || is_stopping_) {
    reply(data ? ENOTCONN : data.error());
  } else if (data->empty()) {  // The file has shrunk.
    mount_.file_system->get_status(
        {}, status.inode_id, F_OK, [this, reply](const FileResult<FileStatus>& new_status) {
          new_status ? update_size(*new_status, reply) : reply(new_status.error());
        });
  } else {
    start_update(status, data->front(), reply);
  }
}

void SizeUpdater::start_update(const FileStatus& status, std::byte last_byte, const Reply& reply) {
  std::future<void> update;
  try {
    update = std::async(std::launch::async, [&session = *mount_.session, status, last_byte] {
      session.invalidate_pages(status.inode_id);
      session.store_byte(status.inode_id, status.size - 1, last_byte);
      session.invalidate_pages(status.inode_id);  // A page may be newer than that byte.
    });
  } catch (const std::system_error&) {  // No thread can be started.
    reply(ENOMEM);
    return;
  }
  mount_.kernel_inodes.set_min_size(status.inode_id, status.size);
  const auto finish_update = [this, status, reply](int error) {
    mount_.kernel_inodes.set_size(status.inode_id, status.size);
    reply(error);
  };
  waiting_replies_.push_back({status.inode_id, finish_update, std::move(update)});
}

Time SizeUpdater::poll(Time now) {
  for (; !waiting_replies_.empty(); waiting_replies_.pop_front()) {
    const WaitingReply& waiting = waiting_replies_.front();
    if (waiting.update.valid() && waiting.update.wait_for(0s) != std::future_status::ready) {
      return now + kUpdatePollInterval;
    }
    waiting.reply(0);
  }
  return kNever;
}

bool SizeUpdater::stop_updates() {
  is_stopping_ = true;
  return waiting_replies_.empty();
}

}  // namespace ramvol
