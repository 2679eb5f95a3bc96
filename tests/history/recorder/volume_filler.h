// Makes a mounted volume full from time to time. Both functions ignore errors.
#pragma once

#include <stop_token>
#include <string>

namespace ramvol::history {

// Frees the space that fill_volume_repeatedly() has taken.
void empty_volume(const std::string& directory);

// Leaves the volume free for up to 2 s, and then full for 0.1 to 0.4 s.
void fill_volume_repeatedly(const std::stop_token& stop_token, const std::string& directory);

}  // namespace ramvol::history
