// Replaces the cluster secret in three steps. Each starts once every node has stored the previous
// one, so any two nodes always have a secret in common:
//
//   1. The nodes also accept the new secret.
//   2. They connect with it, and give the clients of the old one an interim token.
//   3. They refuse the old secret, and close its connections.
//
// The step is part of the access table, so a later root leader continues. Not thread-safe.
#pragma once

#include "controller/controller_context.h"

namespace ramvol {

class SecretRotator {
 public:
  explicit SecretRotator(ControllerContext& context);

  // Does nothing if that rotation is running or has ended.
  Result<void> start_rotation(const Claims& caller, const control::RotateSecretRequest& request);
  [[nodiscard]] control::Propagation get_progress() const;

  // Starts the next step if it is due. Call it in every poll.
  void advance_rotation();

 private:
  [[nodiscard]] const control::ClusterSecrets& get_secrets() const;
  void store_secrets(const control::ClusterSecrets& secrets);

  ControllerContext& context_;
  Time step_time_;  // When this leader started the current step, or took it over.
};

}  // namespace ramvol
