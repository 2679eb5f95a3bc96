// Finds the processes that refer to a file system. No function sends it a FUSE request.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace ramvol {

// Returns the device of `path`, or of `directory` itself if that is empty. Returns 0 after an
// error.
dev_t read_device(int directory, const char* path);

// `process_directory` is /proc/PID.
bool is_in_mount_table(const std::filesystem::path& process_directory, dev_t device);

// Returns whether another process of this user has the file system in its mount namespace, or has a
// working directory, a descriptor or a mapping on it.
bool is_used_by_another_process(dev_t device);

// Requests name threads by their ids in the pid namespace of this process. Returns whether /proc
// uses the same ids.
bool is_proc_of_own_namespace();

}  // namespace ramvol
