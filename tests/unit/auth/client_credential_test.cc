#include "auth/client_credential.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

// A node that has restarted with the previous secret refuses the current one.
TEST(ClientCredential, UsesAnInterimTokenOnlyInPlaceOfTheSecretThatItReplaces) {
  const Key old_secret = generate_key();
  const Key new_secret = generate_key();
  Key stored_secret = old_secret;
  const CredentialSources sources{[&] { return stored_secret; }};
  ClientCredential client({.key = old_secret}, sources);
  const Credential interim{.principal = Principal::make_volume_holder(VolumeId{1}),
                           .key = generate_key()};
  sources.interim->store_credential(old_secret, interim);

  EXPECT_EQ(client.handle_failed_handshake(old_secret), CloseReason::kBroken);
  EXPECT_EQ(client.get_credential().key, interim.key);
  stored_secret = new_secret;
  EXPECT_EQ(client.handle_failed_handshake(interim.key), CloseReason::kBroken);
  EXPECT_EQ(client.get_credential().key, new_secret);

  EXPECT_EQ(client.handle_failed_handshake(new_secret), CloseReason::kUnauthenticated);
  EXPECT_EQ(client.get_credential().key, new_secret);
}

}  // namespace
}  // namespace ramvol
