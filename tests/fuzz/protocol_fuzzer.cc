// Feeds arbitrary bytes to the handshakes, the TLS record layer, the frame decoder and the token
// parser. The first input byte selects the target, and the second the size of the pieces.
#include <algorithm>
#include <string>

#include "api/token.h"
#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "net/connection_protocol.h"
#include "net/frame_codec.h"

namespace ramvol::net {
namespace {

constexpr Key kSecret{std::byte{1}};
constexpr Address kNodeAddress{};  // All zeros, which the fuzzer finds quickly.

BufferPool& get_pool() {
  static BufferPool pool;
  return pool;
}

Bytes take_piece(Bytes& input, std::size_t piece_bytes) {
  const Bytes piece = input.first(std::min(piece_bytes, input.size()));
  input = input.subspan(piece.size());
  return piece;
}

// No input can contain a proof, because it does not know the random nonce.
void fuzz_handshake(ConnectionProtocol&& protocol, Bytes input, std::size_t piece_bytes) {
  while (!input.empty()) {
    Bytes piece = take_piece(input, piece_bytes);
    if (!protocol.advance_handshake(piece)) {
      return;
    }
    RAMVOL_CHECK(piece.empty() && !protocol.get_principal());
    RAMVOL_CHECK(protocol.get_queued_bytes() <= ConnectionProtocol::kMaxHandshakeBytes);
  }
}

// Reaches the checks behind OpenSSL's parser, by flipping the bits of a genuine ClientHello.
void fuzz_client_hello(Bytes input, std::size_t piece_bytes) {
  ConnectionProtocol initiator(
      get_pool(), make_hello(Principal::make_node(), TransportKind::kTls, kNodeAddress),
      {.key = kSecret});
  std::string flight(to_string_view(initiator.get_output().get_front()));
  while (const auto bit_index = consume_record<std::uint16_t>(input)) {
    char& byte = flight[*bit_index / 8 % flight.size()];
    byte = static_cast<char>(byte ^ (1 << (*bit_index % 8)));
  }
  fuzz_handshake(ConnectionProtocol(get_pool(), {.secret = kSecret}), to_bytes(flight),
                 piece_bytes);
}

void transfer_handshake_bytes(ConnectionProtocol& sender, ConnectionProtocol& receiver) {
  Bytes flight = sender.get_output().get_front();
  const std::size_t byte_count = flight.size();
  RAMVOL_CHECK(receiver.advance_handshake(flight) && flight.empty());
  sender.get_output().consume_front(byte_count);
}

// No input can contain a valid record, because it does not know the session key.
void fuzz_tls_records(Bytes input, std::size_t piece_bytes) {
  ConnectionProtocol initiator(
      get_pool(), make_hello(Principal::make_node(), TransportKind::kTls, kNodeAddress),
      {.key = kSecret});
  ConnectionProtocol acceptor(get_pool(), {.secret = kSecret});
  transfer_handshake_bytes(initiator, acceptor);
  transfer_handshake_bytes(acceptor, initiator);
  transfer_handshake_bytes(initiator, acceptor);
  RAMVOL_CHECK(acceptor.get_principal());
  std::array<std::byte, 64> output{};
  while (!input.empty()) {
    Bytes piece = take_piece(input, piece_bytes);
    const Result<std::size_t> byte_count = acceptor.decode_input(piece, output);
    if (!byte_count) {
      return;
    }
    RAMVOL_CHECK(*byte_count == 0 && piece.empty());
  }
}

// Returns the number of stream bytes that were decoded, and checks each frame against them.
std::size_t decode_stream(Bytes stream, std::size_t piece_bytes) {
  FrameDecoder decoder(get_pool());
  std::size_t offset = 0;
  for (Bytes input = stream; !input.empty(); decoder.release_idle_buffer()) {
    const MutableBytes space = decoder.get_input_space();
    RAMVOL_CHECK(!space.empty());
    const Bytes piece = take_piece(input, std::min(piece_bytes, space.size()));
    std::memcpy(space.data(), piece.data(), piece.size());
    decoder.commit_input(piece.size());
    Result<std::optional<Frame>> frame;
    while ((frame = decoder.decode_frame()) && *frame) {
      offset += sizeof(FrameHeader);
      for (const Bytes part : {(*frame)->body, (*frame)->payload}) {
        RAMVOL_CHECK(to_string_view(part) == to_string_view(stream).substr(offset, part.size()));
        offset += part.size();
      }
    }
    if (!frame) {
      break;
    }
  }
  return offset;
}

// The input lists the sizes of valid frames, whose checksums the fuzzer could not guess.
void fuzz_frame_sizes(Bytes input, std::size_t piece_bytes) {
  static const std::string kContent = [] {
    std::string content;
    for (int number = 0; content.size() < kMaxFramePayloadBytes; ++number) {
      content += std::to_string(number);
    }
    return content;
  }();
  FrameHeaderEncoder encoder(get_pool());
  std::string stream;
  while (const auto sizes = consume_record<std::array<std::uint32_t, 2>>(input)) {
    const Bytes body = to_bytes(kContent).first((*sizes)[0] % (kMaxFrameBodyBytes + 1));
    const std::size_t payload_bytes = (*sizes)[1] % (kMaxFramePayloadBytes + 1);
    stream += to_string_view(encoder.encode_frame({}, {body}, payload_bytes));
    stream.append(kContent, 0, payload_bytes);
    if (stream.size() > kMaxFrameBytes) {
      break;
    }
  }
  RAMVOL_CHECK(decode_stream(to_bytes(stream), piece_bytes + stream.size() / 1024) ==
               stream.size());
}

void fuzz_selected_target(Bytes input) {
  const auto selectors = consume_record<std::array<std::uint8_t, 2>>(input);
  if (!selectors) {
    return;
  }
  const auto [target, piece_selector] = *selectors;
  const std::size_t piece_bytes = 1 + std::size_t{piece_selector} * piece_selector * piece_selector;
  const bool is_variant = (target & 0x80) != 0;
  switch (target % 8) {
    case 0:
      fuzz_handshake(
          ConnectionProtocol(get_pool(), {.secret = kSecret, .is_unix_socket = is_variant}), input,
          piece_bytes);
      break;
    case 1:
      fuzz_handshake(
          ConnectionProtocol(
              get_pool(),
              make_hello(Principal::make_node(),
                         is_variant ? TransportKind::kTls : TransportKind::kTcp, kNodeAddress),
              {.key = kSecret}),
          input, piece_bytes);
      break;
    case 2:
      fuzz_tls_records(input, piece_bytes);
      break;
    case 3:
      RAMVOL_CHECK(decode_stream(input, piece_bytes) <= input.size());
      break;
    case 4:
      fuzz_frame_sizes(input, piece_bytes);
      break;
    case 5:
      fuzz_client_hello(input, piece_bytes);
      break;
    default:
      if (const Result<Token> token = decode_token(to_string_view(input))) {
        RAMVOL_CHECK(!token->credential.principal.has_cluster_secret());
      }
  }
}

}  // namespace
}  // namespace ramvol::net

void ramvol::fuzz_input(Bytes input) { net::fuzz_selected_target(input); }
