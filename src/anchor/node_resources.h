// What a node keeps across daemon restarts: its segment and its listening sockets.
#pragma once

#include "anchor/host_checks.h"
#include "anchor/options.h"
#include "base/file_descriptor.h"
#include "base/ids.h"

namespace ramvol {

struct NodeResources {
  Incarnation incarnation;
  Address address;  // The advertised address, with its final port.
  FileDescriptor pid_file;
  FileDescriptor segment;  // A sparse memfd whose size is sealed. The anchor never maps it.
  FileDescriptor tcp_listener;
  FileDescriptor unix_listener;
};

// Waits briefly for the address and the pid file, which a killed predecessor holds until it and its
// daemon have exited. Fails with kAlreadyExists if either stays in use.
Result<NodeResources> create_node_resources(const AnchorOptions& options, const HostSettings& host);

// Returns the pid of the anchor that holds the lock on the pid file `path`, or 0. Unlike the
// content of the file, the lock never names a process that has reused the pid.
pid_t find_anchor_pid(const std::filesystem::path& path);

}  // namespace ramvol
