#include "base/secret_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cstdlib>

#include "base/bytes.h"
#include "base/error.h"
#include "base/small_file.h"

namespace ramvol {
namespace {

bool is_secret_text(const std::string& text) {
  return text.size() == 2 * sizeof(Key) && std::ranges::all_of(text, absl::ascii_isxdigit);
}

}  // namespace

Key generate_key() {
  Key key;
  arc4random_buf(key.data(), key.size());
  return key;
}

Result<Key> create_secret_file(const std::filesystem::path& path) {
  const Key secret = generate_key();
  const std::string text = absl::BytesToHexString(std::string(to_string_view(secret))) + "\n";
  RAMVOL_RETURN_IF_ERROR(write_small_file(path, text, 0600, ExistingFile::kKeep));
  return secret;
}

Result<Key> load_secret_file(const std::filesystem::path& path) {
  Result<std::string> text = read_small_file(path, "secret_file", 4 * kKiB);
  if (!text && is_secret_text(path.filename())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "secret_file has 64 hexadecimal digits as its value; give the path of a file "
                      "that holds them");
  }
  RAMVOL_RETURN_IF_ERROR(text);

  using std::filesystem::perms;
  std::error_code error;
  const perms mode = std::filesystem::status(path, error).permissions();
  if ((mode & (perms::others_read | perms::others_write)) != perms::none) {
    return make_error(ErrorCode::kPermissionDenied,
                      "secret_file=\"{}\" has mode={:04o}, which gives every user access; run "
                      "`chmod 600` on it",
                      path.string(), static_cast<unsigned>(mode));
  }

  Key secret;
  *text = std::string(absl::StripPrefix(*text, "\xEF\xBB\xBF"));  // The byte order mark of UTF-8.
  absl::StripAsciiWhitespace(&*text);
  if (!is_secret_text(*text)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "secret_file=\"{}\" does not consist of 64 hexadecimal digits; "
                      "`openssl rand -hex 32` generates a secret for a new cluster",
                      path.string());
  }
  std::memcpy(secret.data(), absl::HexStringToBytes(*text).data(), secret.size());
  return secret;
}

}  // namespace ramvol
