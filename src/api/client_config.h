// The client configuration file. docs/configuration.md describes its keys.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/seed_addresses.h"
#include "client/data_client.h"
#include "net/transport_options.h"

namespace ramvol {

inline constexpr const char* kConfigVariable = "RAMVOL_CONFIG";
inline constexpr const char* kTenantVariable = "RAMVOL_TENANT";

// Exactly one of secret_file and token is set.
struct ClientConfig {
  std::vector<Address> seeds;  // Any nodes of the cluster. May be empty with a token.
  // In a file, a relative path is relative to that file. load_client_config() resolves it.
  std::filesystem::path secret_file;
  std::string token;
  std::string local_node;  // The default for the node that holds one replica of a new volume.
  TlsPolicy tls_policy = TlsPolicy::kBetweenHosts;
  std::uint64_t read_cache_bytes = kDefaultReadCacheBytes;
  std::vector<Seed> named_seeds;  // If not empty, the entries of the file, which give `seeds`.
  std::string tenant_name;        // See RootClientOptions::tenant_name.
  // Shared by the copies of this object, and so by all clients of a program.
  std::shared_ptr<InterimCredential> interim_credential = std::make_shared<InterimCredential>();
};

// Reads `path` or, if it is empty, the file that RAMVOL_CONFIG names. Errors name the line.
// RAMVOL_TENANT selects the tenant.
Result<ClientConfig> load_client_config(const std::filesystem::path& path);

// Replaces `path` atomically. The file has mode 0600 if it holds a token.
Result<void> write_client_config(const std::filesystem::path& path, const ClientConfig& config);

}  // namespace ramvol
