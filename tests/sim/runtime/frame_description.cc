#include "sim/runtime/frame_description.h"

#include "wire/frame_type.h"

namespace ramvol::sim {

std::string describe_frame(const Frame& frame) {
  return fmt::format("frame_type={} body_bytes={} payload_bytes={}", get_value(frame.type),
                     frame.body.size(), frame.payload.size());
}

}  // namespace ramvol::sim
