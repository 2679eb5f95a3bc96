// The loads of bench/tenants.py and bench/idle_nodes.py, which a process for each request could not
// produce.
#include <CLI/CLI.hpp>
#include <cstdio>
#include <deque>

#include "api/client_stack.h"
#include "base/error.h"
#include "root_client/root_client.h"
#include "wire/clocked_volume_io.h"

namespace ramvol {
namespace {

using Attachment = std::shared_ptr<VolumeIo>;

template <typename T>
T get_value_or_exit(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "{}\n", format_error(result.error()));
    std::_Exit(1);
  }
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

// Runs `concurrency` operations at a time. Each gets its index, and calls its second argument when
// it has ended.
void run_operations(ClientStack& stack, std::size_t operation_count, std::size_t concurrency,
                    const std::function<void(std::size_t, std::function<void()>)>& start) {
  std::size_t started_count = 0;
  std::size_t finished_count = 0;
  while (finished_count < operation_count) {
    while (started_count < std::min(operation_count, finished_count + concurrency)) {
      start(started_count++, [&] { ++finished_count; });
    }
    stack.get_loop().request_poll();
    const std::size_t previous_count = finished_count;
    while (finished_count == previous_count) {
      stack.get_loop().run_once();
    }
  }
}

void create_tenants(ClientStack& stack, std::size_t tenant_count) {
  run_operations(stack, tenant_count, 64, [&](std::size_t index, const auto& finish) {
    stack.get_root_client().create_tenant(fmt::format("tenant{}", index), kGiB,
                                          [finish](const auto& tenant) {
                                            get_value_or_exit(tenant);
                                            finish();
                                          });
  });
}

// Only its writer can seal the clone of a cache.
void attach_and_seal(ClientStack& stack, const VolumeRoute& route,
                     const std::function<void()>& finish) {
  stack.get_data_client().attach(
      {.route = route, .is_writer = true}, [finish](const Result<Attachment>& result) {
        const Attachment writer = get_value_or_exit(result);
        dynamic_cast<ClockedVolumeIo&>(*writer).release_with_action(
            ReleaseAction::kSeal, [writer, finish](const Result<void>& seal) {
              get_value_or_exit(seal);
              finish();
            });
      });
}

// Publishes an empty version, which stores one page on each replica.
void publish_key(ClientStack& stack, RootClient& root, const std::string& key,
                 const std::function<void()>& finish) {
  const auto publish = [&root, key, finish](VolumeId volume_id) {
    root.publish_cache(key, volume_id, 24h, [finish](const Result<void>& publication) {
      get_value_or_exit(publication);
      finish();
    });
  };
  root.clone_cache({.keys = {key}, .default_size_bytes = kMiB, .ttl = 1min},
                   [&stack, publish](const Result<CacheClone>& clone) {
                     const VolumeRoute route = get_value_or_exit(clone).route;
                     attach_and_seal(stack, route, [=] { publish(route.volume_id); });
                   });
}

void publish_keys(ClientStack& stack, std::size_t tenant_count, std::size_t keys_per_tenant) {
  constexpr std::size_t kTenantsPerRound = 32;
  for (std::size_t first = 0; first < tenant_count; first += kTenantsPerRound) {
    std::deque<RootClient> roots;
    for (std::size_t index = first; index < std::min(tenant_count, first + kTenantsPerRound);
         ++index) {
      roots.emplace_back(stack.get_loop(),
                         RootClientOptions{.seed_addresses = stack.get_config().seeds,
                                           .tenant_name = fmt::format("tenant{}", index)});
    }
    run_operations(stack, roots.size() * keys_per_tenant, 320,
                   [&](std::size_t index, const auto& finish) {
                     publish_key(stack, roots[index % roots.size()],
                                 fmt::format("key{}", index / roots.size()), finish);
                   });
  }
}

// Returns once the volumes exist, or holds a write attachment on each until the process is killed.
void create_idle_volumes(ClientStack& stack, const std::string& name_prefix,
                         std::size_t volume_count, bool attaches) {
  std::vector<Attachment> writers;
  run_operations(stack, volume_count, 64, [&](std::size_t index, const auto& finish) {
    const CreateVolumeOptions options{.name = fmt::format("{}{}", name_prefix, index),
                                      .parameters = {kMiB},
                                      .accepts_existing = true};
    stack.get_root_client().create_volume(options, [&, finish](const Result<VolumeRoute>& route) {
      const AttachRequest request{.route = get_value_or_exit(route), .is_writer = true};
      if (!attaches) {
        return finish();
      }
      stack.get_data_client().attach(request, [&, finish](const Result<Attachment>& writer) {
        writers.push_back(get_value_or_exit(writer));
        finish();
      });
    });
  });
  fmt::print("volume_count={}\n", volume_count);
  if (attaches) {
    stack.get_loop().run();
  }
}

// These two run until the process is killed, and print a line for each thousand operations.
void flood_creations(ClientStack& stack, const std::string& name_prefix, std::size_t concurrency) {
  RootClient& root = stack.get_root_client();
  run_operations(stack, SIZE_MAX / 2, concurrency, [&](std::size_t index, const auto& finish) {
    if (index % 1000 == 999) {
      fmt::print("creation_count={}\n", index + 1);
    }
    const CreateVolumeOptions options{fmt::format("{}{}", name_prefix, index), {kMiB, 10s}};
    root.create_volume(options, [&root, finish](const Result<VolumeRoute>& route) {
      root.delete_volume_by_id(get_value_or_exit(route).volume_id,
                               [finish](const Result<void>& /*deletion*/) { finish(); });
    });
  });
}

void flood_writes(ClientStack& stack, const std::string& name_prefix, std::size_t concurrency) {
  constexpr std::size_t kWritesPerVolume = 8;
  const std::string payload(256 * kKiB, 'x');
  std::vector<Attachment> writers;
  while (writers.size() * kWritesPerVolume < concurrency) {
    const CreateVolumeOptions options{fmt::format("{}{}", name_prefix, writers.size()),
                                      {kMiB, 1s, VolumeKind::kBlock}};
    const VolumeRoute route = get_value_or_exit(stack.wait_for_result<VolumeRoute>(
        [&](const auto& callback) { stack.get_root_client().create_volume(options, callback); }));
    writers.push_back(
        get_value_or_exit(stack.wait_for_result<Attachment>([&](const auto& callback) {
          stack.get_data_client().attach({.route = route, .is_writer = true}, callback);
        })));
  }
  run_operations(stack, SIZE_MAX / 2, concurrency, [&](std::size_t index, const auto& finish) {
    if (index % 1000 == 999) {
      fmt::print("write_count={}\n", index + 1);
    }
    WriteBatch batch;
    batch.add_borrowed_write(0, 0, to_bytes(payload));
    writers[index % writers.size()]->write_async(std::move(batch), [finish](const auto& write) {
      get_value_or_exit(write);
      finish();
    });
  });
}

int run_driver(int argument_count, char** arguments) {
  CLI::App program("Creates tenants, volumes or floods. RAMVOL_CONFIG names the cluster.");
  std::string load;
  std::size_t count = 0;
  std::size_t keys_per_tenant = 0;
  std::string name_prefix = "flood";
  program.add_option("LOAD", load)
      ->required()
      ->check(CLI::IsMember({"fill", "create", "write", "idle", "attach"}));
  program.add_option("COUNT", count, "Of tenants, idle volumes or concurrent operations")
      ->required();
  program.add_option("--keys-per-tenant", keys_per_tenant);
  program.add_option("--name-prefix", name_prefix);
  CLI11_PARSE(program, argument_count, arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const auto stack =
      get_value_or_exit(ClientStack::create(get_value_or_exit(load_client_config({}))));
  if (load == "fill") {
    create_tenants(*stack, count);
    publish_keys(*stack, count, keys_per_tenant);
  } else if (load == "idle" || load == "attach") {
    create_idle_volumes(*stack, name_prefix, count, load == "attach");
  } else if (load == "create") {
    flood_creations(*stack, name_prefix, count);
  } else {
    flood_writes(*stack, name_prefix, count);
  }
  return 0;
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  return ramvol::run_driver(argument_count, arguments);
}
