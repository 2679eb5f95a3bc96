#include "nbd/negotiation.h"

#include "base/error.h"
#include "ramvol/volume_io.h"

namespace ramvol::nbd {
namespace {

constexpr std::uint64_t kGreetingMagic = 0x4e42444d41474943;
constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;
constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr std::size_t kOptionHeaderBytes = 16;
constexpr std::uint32_t kMaxOptionBytes = 64 * kKiB;
constexpr std::size_t kExportPaddingBytes = 124;

constexpr std::uint16_t kFixedNewstyleFlag = 1 << 0;
constexpr std::uint16_t kNoZeroesFlag = 1 << 1;
constexpr std::uint16_t kHandshakeFlags = kFixedNewstyleFlag | kNoZeroesFlag;

constexpr std::uint32_t kExportNameOption = 1;
constexpr std::uint32_t kAbortOption = 2;
constexpr std::uint32_t kListOption = 3;
constexpr std::uint32_t kInfoOption = 6;
constexpr std::uint32_t kGoOption = 7;

constexpr std::uint32_t kAckReply = 1;
constexpr std::uint32_t kServerReply = 2;
constexpr std::uint32_t kInfoReply = 3;
constexpr std::uint32_t kUnsupportedReply = 0x80000001;
constexpr std::uint32_t kInvalidReply = 0x80000003;
constexpr std::uint32_t kUnknownExportReply = 0x80000006;

constexpr std::uint16_t kExportInfoType = 0;
constexpr std::uint16_t kBlockSizeInfoType = 3;

constexpr std::uint16_t kHasFlags = 1 << 0;
constexpr std::uint16_t kIsReadOnly = 1 << 1;
constexpr std::uint16_t kCanFlush = 1 << 2;
constexpr std::uint16_t kCanForceUnitAccess = 1 << 3;
constexpr std::uint16_t kCanTrim = 1 << 5;
constexpr std::uint16_t kCanWriteZeroes = 1 << 6;
constexpr std::uint16_t kCanMultiConn = 1 << 8;
constexpr std::uint16_t kCanFastZero = 1 << 11;

// The data is an export name and a list of information types, each with its length in front.
// Returns the export name, or nothing if `data` is malformed.
std::optional<Bytes> parse_info_request(Bytes data) {
  if (data.size() < sizeof(std::uint32_t)) {
    return std::nullopt;
  }
  const std::size_t name_bytes = consume_integer<std::uint32_t>(data);
  if (data.size() < name_bytes + sizeof(std::uint16_t)) {
    return std::nullopt;
  }
  const Bytes export_name = data.first(name_bytes);
  data = data.subspan(name_bytes);
  const std::size_t type_count = consume_integer<std::uint16_t>(data);
  return data.size() == type_count * sizeof(std::uint16_t) ? std::optional(export_name)
                                                           : std::nullopt;
}

}  // namespace

Negotiation::Negotiation(ExportInfo info, std::vector<std::byte>& output)
    : info_(std::move(info)), output_(output) {
  append_integers(output_, kGreetingMagic, kOptionMagic, kHandshakeFlags);
}

Result<std::size_t> Negotiation::get_message_bytes(Bytes input) const {
  if (state_ == State::kClientFlags) {
    return sizeof(std::uint32_t);
  }
  if (input.size() < kOptionHeaderBytes) {
    return kOptionHeaderBytes;
  }
  const auto magic = consume_integer<std::uint64_t>(input);
  const auto option = consume_integer<std::uint32_t>(input);
  const auto length = consume_integer<std::uint32_t>(input);
  if (magic != kOptionMagic || length > kMaxOptionBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "NBD option={} has magic={:#x} and length={}; expected magic={:#x} and at "
                      "most {} bytes",
                      option, magic, length, kOptionMagic, kMaxOptionBytes);
  }
  return kOptionHeaderBytes + length;
}

Result<void> Negotiation::handle_message(Bytes message) {
  if (state_ == State::kOptions) {
    Bytes option_field = message.subspan(sizeof(kOptionMagic));
    return handle_option(consume_integer<std::uint32_t>(option_field),
                         message.subspan(kOptionHeaderBytes));
  }
  const auto flags = consume_integer<std::uint32_t>(message);
  if ((flags & ~std::uint32_t{kHandshakeFlags}) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "NBD client has unknown handshake flags={:#x}",
                      flags);
  }
  omits_padding_ = (flags & kNoZeroesFlag) != 0;
  state_ = State::kOptions;
  return {};
}

Result<void> Negotiation::handle_option(std::uint32_t option, Bytes data) {
  switch (option) {
    case kExportNameOption:
      // This option has no error reply, so the protocol refuses a name by disconnecting.
      RAMVOL_RETURN_IF_ERROR(check_export_name(data));
      append_export_info();
      output_.resize(output_.size() + (omits_padding_ ? 0 : kExportPaddingBytes));
      state_ = State::kComplete;
      break;
    case kAbortOption:
      state_ = State::kAborted;
      append_reply_header(option, kAckReply);
      break;
    case kListOption:
      if (!data.empty()) {
        append_reply_header(option, kInvalidReply);
        break;
      }
      append_reply_header(option, kServerReply, sizeof(std::uint32_t));
      append_integers(output_, std::uint32_t{0});  // The length of the default export's name.
      append_reply_header(option, kAckReply);
      break;
    case kInfoOption:
    case kGoOption:
      handle_info_option(option, data);
      break;
    default:
      append_reply_header(option, kUnsupportedReply);
  }
  return {};
}

Result<void> Negotiation::check_export_name(Bytes export_name) const {
  if (!is_export_name_valid(to_string_view(export_name), info_.volume_name)) {
    return make_error(ErrorCode::kNotFound,
                      "the NBD client asked for another export than volume={}; use that export "
                      "name, or an empty one",
                      info_.volume_name);
  }
  return {};
}

void Negotiation::handle_info_option(std::uint32_t option, Bytes data) {
  const std::optional<Bytes> export_name = parse_info_request(data);
  if (!export_name) {
    append_reply_header(option, kInvalidReply);
    return;
  }
  if (const Result<void> result = check_export_name(*export_name); !result) {
    const Bytes message = to_bytes(result.error().message);
    append_reply_header(option, kUnknownExportReply, static_cast<std::uint32_t>(message.size()));
    output_.insert(output_.end(), message.begin(), message.end());
    return;
  }
  append_reply_header(option, kInfoReply, /*length=*/12);
  append_integers(output_, kExportInfoType);
  append_export_info();
  append_reply_header(option, kInfoReply, /*length=*/14);
  append_integers(output_, kBlockSizeInfoType, /*minimum=*/std::uint32_t{1},
                  /*preferred=*/std::uint32_t{kPageSize}, kAdvertisedPayloadBytes);
  append_reply_header(option, kAckReply);
  if (option == kGoOption) {
    state_ = State::kComplete;
  }
}

void Negotiation::append_export_info() {
  const std::uint16_t mode_flags =
      info_.is_read_only ? kIsReadOnly
                         : kCanForceUnitAccess | kCanTrim | kCanWriteZeroes | kCanFastZero;
  append_integers(output_, info_.size_bytes,
                  static_cast<std::uint16_t>(kHasFlags | kCanFlush | kCanMultiConn | mode_flags));
}

void Negotiation::append_reply_header(std::uint32_t option, std::uint32_t type,
                                      std::uint32_t length) {
  append_integers(output_, kOptionReplyMagic, option, type, length);
}

}  // namespace ramvol::nbd
