// How `ramvol nbd` starts nbdkit with the plugin.
#pragma once

#include <string_view>

namespace ramvol {

// An unbound Unix socket, passed by socket activation. The plugin binds it once it is attached.
inline constexpr int kNbdListenerDescriptor = 3;

// The plugin's KEY=VALUE parameters.
inline constexpr std::string_view kNbdConfigKey = "config";
inline constexpr std::string_view kNbdVolumeKey = "volume";
inline constexpr std::string_view kNbdSocketKey = "socket";
inline constexpr std::string_view kNbdReadOnlyKey = "read-only";  // "true" or "false".
inline constexpr std::string_view kNbdWaitKey = "wait";           // A duration.

}  // namespace ramvol
