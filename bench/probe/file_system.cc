#include "file_system.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstring>
#include <ctime>
#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>

namespace ramvol::probe {
namespace {

constexpr off_t kMaxFileSize = off_t{16} << 30;
constexpr double kLongTimeoutSeconds = 86400;

struct Inode;

struct Entry {
  std::string name;
  Inode* inode;
};

struct Inode {
  struct stat attributes{};
  uint64_t lookup_count = 0;
  bool is_dirty = false;  // Has changes for which no reply was delayed yet.
  std::string data;       // File content or symlink target.
  ino_t parent_number = FUSE_ROOT_ID;
  off_t last_offset = 2;  // Offsets 1 and 2 are "." and "..". An offset is never reused.
  std::map<off_t, Entry> entries;
  std::unordered_map<std::string_view, std::map<off_t, Entry>::iterator> name_index;
};

Mode mount_mode;
Inode root;
ino_t last_inode_number = FUSE_ROOT_ID;

// State of the request that is being processed.
uint32_t current_opcode;
bool is_reply_delayed;
timespec current_time;

// ---- Inodes and directories. A node ID is the inode's address.

Inode& get_inode(fuse_ino_t id) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return id == FUSE_ROOT_ID ? root : *reinterpret_cast<Inode*>(id);
}

bool is_directory(const Inode& inode) { return S_ISDIR(inode.attributes.st_mode); }

void delete_if_unused(Inode& inode) {
  if (inode.attributes.st_nlink == 0 && inode.lookup_count == 0) {
    delete &inode;
  }
}

// Updates ctime, and either delays the current reply or leaves the delay to FLUSH or FSYNC.
void record_change(Inode& inode) {
  inode.attributes.st_ctim = current_time;
  bool is_deferred = mount_mode == Mode::kAsync;
  if (mount_mode == Mode::kWriteBack) {
    is_deferred = current_opcode == FUSE_CREATE || current_opcode == FUSE_WRITE ||
                  current_opcode == FUSE_FALLOCATE;
  }
  (is_deferred ? inode.is_dirty : is_reply_delayed) = true;
}

void record_content_change(Inode& inode) {
  record_change(inode);
  inode.attributes.st_mtim = current_time;
}

void clear_setid_bits(Inode& inode) {
  mode_t& mode = inode.attributes.st_mode;
  if (S_ISREG(mode)) {
    mode &= ~(mode & S_IXGRP ? S_ISUID | S_ISGID : S_ISUID);
  }
}

void resize_data(Inode& inode, off_t size) {
  inode.data.resize(size);
  inode.attributes.st_size = size;
  inode.attributes.st_blocks = (size + 511) / 512;
}

void record_data_change(fuse_req_t request, Inode& inode) {
  record_content_change(inode);
  if (fuse_req_ctx(request)->uid != 0) {
    clear_setid_bits(inode);
  }
}

Inode* find_child(Inode& directory, const char* name) {
  auto iterator = directory.name_index.find(name);
  return iterator == directory.name_index.end() ? nullptr : iterator->second->second.inode;
}

void add_entry(Inode& directory, const char* name, Inode& child) {
  auto iterator = directory.entries.emplace_hint(directory.entries.end(), ++directory.last_offset,
                                                 Entry{name, &child});
  directory.name_index.emplace(iterator->second.name, iterator);
  child.attributes.st_nlink += is_directory(child) ? 2 : 1;
  directory.attributes.st_nlink += is_directory(child);
  child.parent_number = directory.attributes.st_ino;
  record_change(child);
  record_content_change(directory);
}

void remove_entry(Inode& directory, const char* name) {
  auto iterator = directory.name_index.extract(name).mapped();
  Inode& child = *iterator->second.inode;
  directory.entries.erase(iterator);
  child.attributes.st_nlink -= is_directory(child) ? 2 : 1;
  directory.attributes.st_nlink -= is_directory(child);
  record_change(child);
  record_content_change(directory);
}

// ---- Request handlers. The kernel checks permissions, file types and directory cycles.

double get_cache_timeout() { return mount_mode == Mode::kDefault ? 0 : kLongTimeoutSeconds; }

void reply_status(fuse_req_t request, int error_number) { fuse_reply_err(request, error_number); }

fuse_entry_param make_entry_parameters(Inode& inode) {
  return {reinterpret_cast<fuse_ino_t>(&inode), 0, inode.attributes, get_cache_timeout(),
          get_cache_timeout()};
}

void reply_entry(fuse_req_t request, Inode& inode, fuse_file_info* file = nullptr) {
  ++inode.lookup_count;
  fuse_entry_param parameters = make_entry_parameters(inode);
  if (file) {
    file->keep_cache = true;
  }
  file ? fuse_reply_create(request, &parameters, file) : fuse_reply_entry(request, &parameters);
}

void handle_init(void*, fuse_conn_info* connection) {
  unsigned flags = FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_CACHE_SYMLINKS;
  flags |= mount_mode == Mode::kDefault ? FUSE_CAP_AUTO_INVAL_DATA
                                        : FUSE_CAP_EXPLICIT_INVAL_DATA | FUSE_CAP_READDIRPLUS;
  connection->want = flags & connection->capable;
  connection->max_write = kMaxTransferSize;
  connection->max_background = connection->congestion_threshold = 1024;
}

void handle_lookup(fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  if (Inode* child = find_child(get_inode(parent_id), name)) {
    return reply_entry(request, *child);
  }
  if (strlen(name) > NAME_MAX) {
    return reply_status(request, ENAMETOOLONG);
  }
  fuse_entry_param negative_entry{0, 0, {}, 0, get_cache_timeout()};
  fuse_reply_entry(request, &negative_entry);
}

void handle_forget(fuse_req_t request, fuse_ino_t id, uint64_t lookup_count) {
  get_inode(id).lookup_count -= lookup_count;
  delete_if_unused(get_inode(id));
  fuse_reply_none(request);
}

void handle_getattr(fuse_req_t request, fuse_ino_t id, fuse_file_info*) {
  fuse_reply_attr(request, &get_inode(id).attributes, get_cache_timeout());
}

void handle_setattr(fuse_req_t request, fuse_ino_t id, struct stat* values, int mask,
                    fuse_file_info* file) {
  Inode& inode = get_inode(id);
  struct stat& attributes = inode.attributes;
  if (mask & FUSE_SET_ATTR_SIZE) {
    if (values->st_size > kMaxFileSize) {
      return reply_status(request, EFBIG);
    }
    resize_data(inode, values->st_size);
    record_data_change(request, inode);
  }
  if (mask & (FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) {
    clear_setid_bits(inode);
  }
  if (mask & FUSE_SET_ATTR_UID) {
    attributes.st_uid = values->st_uid;
  }
  if (mask & FUSE_SET_ATTR_GID) {
    attributes.st_gid = values->st_gid;
  }
  if (mask & FUSE_SET_ATTR_MODE) {
    attributes.st_mode = (attributes.st_mode & S_IFMT) | (values->st_mode & ALLPERMS);
  }
  if (mask & FUSE_SET_ATTR_ATIME) {
    attributes.st_atim = values->st_atim;
  }
  if (mask & FUSE_SET_ATTR_MTIME) {
    attributes.st_mtim = values->st_mtim;
  }
  if (mask & FUSE_SET_ATTR_ATIME_NOW) {
    attributes.st_atim = current_time;
  }
  if (mask & FUSE_SET_ATTR_MTIME_NOW) {
    attributes.st_mtim = current_time;
  }
  record_change(inode);
  // The kernel sends no file handle for fchmod, fchown and futimens.
  bool is_deferrable = file || inode.is_dirty;
  if (mount_mode == Mode::kWriteBack && S_ISREG(attributes.st_mode) && is_deferrable) {
    is_reply_delayed = false;
    inode.is_dirty = true;
  }
  handle_getattr(request, id, file);
}

void create_inode(fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode,
                  dev_t device = 0, std::string_view target = "", fuse_file_info* file = nullptr) {
  Inode& parent = get_inode(parent_id);
  if (find_child(parent, name)) {
    return reply_status(request, EEXIST);
  }
  Inode& inode = *new Inode;
  struct stat& attributes = inode.attributes;
  bool inherits_group = parent.attributes.st_mode & S_ISGID;
  attributes.st_ino = ++last_inode_number;
  attributes.st_mode = mode | (inherits_group && S_ISDIR(mode) ? S_ISGID : 0);
  attributes.st_uid = fuse_req_ctx(request)->uid;
  attributes.st_gid = inherits_group ? parent.attributes.st_gid : fuse_req_ctx(request)->gid;
  attributes.st_rdev = device;
  attributes.st_blksize = 128 << 10;  // stdio and other buffered writers derive a size from it.
  attributes.st_atim = attributes.st_mtim = current_time;
  inode.data = target;
  resize_data(inode, std::ssize(target));
  add_entry(parent, name, inode);
  reply_entry(request, inode, file);
}

void handle_link(fuse_req_t request, fuse_ino_t id, fuse_ino_t parent_id, const char* name) {
  if (find_child(get_inode(parent_id), name)) {
    return reply_status(request, EEXIST);
  }
  add_entry(get_inode(parent_id), name, get_inode(id));
  reply_entry(request, get_inode(id));
}

void handle_remove(fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  Inode* child = find_child(get_inode(parent_id), name);
  if (!child) {
    return reply_status(request, ENOENT);
  }
  if (!child->entries.empty()) {
    return reply_status(request, ENOTEMPTY);
  }
  remove_entry(get_inode(parent_id), name);
  delete_if_unused(*child);
  reply_status(request, 0);
}

void handle_rename(fuse_req_t request, fuse_ino_t old_parent_id, const char* old_name,
                   fuse_ino_t new_parent_id, const char* new_name, unsigned flags) {
  Inode &old_parent = get_inode(old_parent_id), &new_parent = get_inode(new_parent_id);
  Inode *source = find_child(old_parent, old_name), *target = find_child(new_parent, new_name);
  bool is_exchange = flags & RENAME_EXCHANGE;
  if (flags & ~(RENAME_EXCHANGE | RENAME_NOREPLACE)) {
    return reply_status(request, EINVAL);
  }
  if (!source || (is_exchange && !target)) {
    return reply_status(request, ENOENT);
  }
  if (target && (flags & RENAME_NOREPLACE)) {
    return reply_status(request, EEXIST);
  }
  if (source == target) {
    return reply_status(request, 0);
  }
  if (target && !is_exchange && !target->entries.empty()) {
    return reply_status(request, ENOTEMPTY);
  }
  remove_entry(old_parent, old_name);
  if (target) {
    remove_entry(new_parent, new_name);
  }
  add_entry(new_parent, new_name, *source);
  if (is_exchange) {
    add_entry(old_parent, old_name, *target);
  }
  if (target) {
    delete_if_unused(*target);
  }
  reply_status(request, 0);
}

// After ENOSYS the kernel stops sending OPEN or OPENDIR, and keeps its caches across them.
void refuse_open(fuse_req_t request, fuse_ino_t, fuse_file_info*) { reply_status(request, ENOSYS); }

void handle_read(fuse_req_t request, fuse_ino_t id, size_t size, off_t offset, fuse_file_info*) {
  std::string_view data = get_inode(id).data;
  data = data.substr(std::min<size_t>(offset, data.size()), size);
  fuse_reply_buf(request, data.data(), data.size());
}

void handle_write(fuse_req_t request, fuse_ino_t id, const char* buffer, size_t size, off_t offset,
                  fuse_file_info*) {
  Inode& inode = get_inode(id);
  if (offset + size > kMaxFileSize) {
    return reply_status(request, EFBIG);
  }
  if (offset > inode.attributes.st_size) {
    inode.data.resize(offset);
  }
  inode.data.replace(offset, size, buffer, size);  // Appends the part beyond the end.
  resize_data(inode, std::ssize(inode.data));
  record_data_change(request, inode);
  fuse_reply_write(request, size);
}

void handle_fallocate(fuse_req_t request, fuse_ino_t id, int mode, off_t offset, off_t length,
                      fuse_file_info*) {
  Inode& inode = get_inode(id);
  off_t end = offset + length;
  if (end > kMaxFileSize) {
    return reply_status(request, EFBIG);
  }
  if (!(mode & FALLOC_FL_KEEP_SIZE) && end > inode.attributes.st_size) {
    resize_data(inode, end);
  }
  end = std::min(end, inode.attributes.st_size);
  if ((mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) && offset < end) {
    memset(inode.data.data() + offset, 0, end - offset);
  }
  record_data_change(request, inode);
  reply_status(request, 0);
}

// Handles FLUSH, FSYNC and FSYNCDIR.
void reply_after_sync(fuse_req_t request, fuse_ino_t id, bool is_barrier) {
  if (is_barrier && std::exchange(get_inode(id).is_dirty, false)) {
    is_reply_delayed = true;
  }
  reply_status(request, 0);
}

void handle_flush(fuse_req_t request, fuse_ino_t id, fuse_file_info*) {
  if (mount_mode != Mode::kWriteBack) {
    return reply_status(request, ENOSYS);
  }
  reply_after_sync(request, id, true);
}

void handle_fsync(fuse_req_t request, fuse_ino_t id, int, fuse_file_info*) {
  reply_after_sync(request, id, current_opcode == FUSE_FSYNC || mount_mode == Mode::kAsync);
}

// Handles READDIR and READDIRPLUS.
void handle_readdir(fuse_req_t request, fuse_ino_t id, size_t size, off_t offset, fuse_file_info*) {
  static char buffer[kMaxTransferSize];
  Inode& directory = get_inode(id);
  bool is_plus = current_opcode == FUSE_READDIRPLUS;
  size_t used_size = 0;
  size = std::min(size, sizeof(buffer));
  auto append_entry = [&](const char* name, const fuse_entry_param& entry, off_t entry_offset) {
    char* output = buffer + used_size;
    size_t free_size = size - used_size;
    size_t entry_size =
        is_plus ? fuse_add_direntry_plus(request, output, free_size, name, &entry, entry_offset)
                : fuse_add_direntry(request, output, free_size, name, &entry.attr, entry_offset);
    if (entry_size <= free_size) {
      used_size += entry_size;
    }
    return entry_size <= free_size;
  };
  fuse_entry_param dot_entry{0, 0, directory.attributes, 0, 0};
  if (offset < 1) {
    append_entry(".", dot_entry, 1);
  }
  dot_entry.attr.st_ino = directory.parent_number;
  if (offset < 2) {
    append_entry("..", dot_entry, 2);
  }
  for (auto iterator = directory.entries.upper_bound(offset); iterator != directory.entries.end();
       ++iterator) {
    auto& [name, child] = iterator->second;
    if (!append_entry(name.c_str(), make_entry_parameters(*child), iterator->first)) {
      break;
    }
    child->lookup_count += is_plus;
  }
  fuse_reply_buf(request, buffer, used_size);
}

void handle_statfs(fuse_req_t request, fuse_ino_t) {
  struct statvfs status{};
  status.f_bsize = status.f_frsize = sysconf(_SC_PAGESIZE);
  status.f_blocks = status.f_files = sysconf(_SC_PHYS_PAGES);
  status.f_bfree = status.f_bavail = status.f_ffree = sysconf(_SC_AVPHYS_PAGES);
  status.f_namemax = NAME_MAX;
  fuse_reply_statfs(request, &status);
}

// libfuse answers RELEASE and RELEASEDIR with success, and other absent operations with ENOSYS.
fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{};
  operations.init = handle_init;
  operations.lookup = handle_lookup;
  operations.forget = handle_forget;
  operations.getattr = handle_getattr;
  operations.setattr = handle_setattr;
  operations.readlink = [](fuse_req_t request, fuse_ino_t id) {
    fuse_reply_readlink(request, get_inode(id).data.c_str());
  };
  operations.mknod = [](auto request, auto parent_id, auto name, mode_t mode, dev_t device) {
    create_inode(request, parent_id, name, mode, device);
  };
  operations.mkdir = [](auto request, auto parent_id, auto name, mode_t mode) {
    create_inode(request, parent_id, name, S_IFDIR | mode);
  };
  operations.symlink = [](auto request, const char* target, auto parent_id, auto name) {
    create_inode(request, parent_id, name, S_IFLNK | ACCESSPERMS, 0, target);
  };
  operations.create = [](auto request, auto parent_id, auto name, mode_t mode, auto file) {
    create_inode(request, parent_id, name, mode, 0, "", file);
  };
  operations.link = handle_link;
  operations.unlink = operations.rmdir = handle_remove;
  operations.rename = handle_rename;
  operations.open = operations.opendir = refuse_open;
  operations.read = handle_read;
  operations.write = handle_write;
  operations.fallocate = handle_fallocate;
  operations.flush = handle_flush;
  operations.fsync = operations.fsyncdir = handle_fsync;
  operations.readdir = operations.readdirplus = handle_readdir;
  operations.statfs = handle_statfs;
  return operations;
}

}  // namespace

fuse_lowlevel_ops create_file_system(Mode selected_mode) {
  mount_mode = selected_mode;
  clock_gettime(CLOCK_REALTIME, &current_time);
  root.attributes.st_ino = FUSE_ROOT_ID;
  root.attributes.st_mode = S_IFDIR | S_ISVTX | ACCESSPERMS;
  root.attributes.st_nlink = 2;
  root.attributes.st_uid = getuid();
  root.attributes.st_gid = getgid();
  root.attributes.st_atim = root.attributes.st_mtim = root.attributes.st_ctim = current_time;
  return make_operations();
}

void begin_request(std::uint32_t opcode) {
  current_opcode = opcode;
  clock_gettime(CLOCK_REALTIME, &current_time);
  const bool has_caller = opcode != FUSE_INIT && opcode != FUSE_DESTROY && opcode != FUSE_RELEASE &&
                          opcode != FUSE_RELEASEDIR;
  is_reply_delayed = mount_mode == Mode::kDefault && has_caller;
}

bool must_delay_reply() { return is_reply_delayed; }

}  // namespace ramvol::probe
