// Finds the processes that refer to a file system. No function sends it a FUSE request.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace ramvol {

// Both concern `path`, or `directory` itself if that is empty, and check no permission on it. After
// an error they set errno, and return nothing or 0.
std::optional<struct statx> read_cached_status(int directory, const char* path);
dev_t read_device(int directory, const char* path);

// Returns "MAJOR:MINOR".
std::string format_device(dev_t device);

// Returns the first line of mountinfo for `device`. `process_directory` is /proc/PID.
std::optional<std::string> find_mount_table_line(const std::filesystem::path& process_directory,
                                                 dev_t device);

// Returns whether another process of this user has the file system in its mount namespace, or has a
// working directory, a descriptor or a mapping on it.
bool is_used_by_another_process(dev_t device);

// Returns whether that process has a file on the file system open for writing, or a mapping of such
// a file. It can block while that process waits for any FUSE mount.
bool has_writable_file(const std::filesystem::path& process_directory, dev_t device);

// Returns the numbers in a directory such as /proc or /proc/PID/fd, or those that were read before
// an error.
std::vector<pid_t> list_numeric_entries(const std::filesystem::path& directory);

// Returns whether that thread exists. 0 stands for one outside this PID namespace, and -1 for none.
bool may_thread_exist(pid_t thread_id);

// Requests name threads by their ids in the pid namespace of this process. Returns whether /proc
// uses the same ids.
bool is_proc_of_own_namespace();

}  // namespace ramvol
