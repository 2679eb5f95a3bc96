// The bytes that stand for a tag. Every word depends on the tag, the slot and its own position, so
// torn, shifted and misdirected data are all detected. Sizes are multiples of 8, from 16.
#pragma once

#include <span>

#include "format/record.h"

namespace ramvol::history {

void encode_slot(std::size_t slot, Timestamp tag, std::span<std::byte> content);

// Returns kZeroTag for zeros, and kCorruptTag for anything else that encode_slot cannot produce.
Timestamp decode_slot(std::size_t slot, std::span<const std::byte> content);

}  // namespace ramvol::history
