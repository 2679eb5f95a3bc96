#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#ifdef RAMVOL_USES_MIMALLOC
#include <mimalloc.h>
#endif

#include "anchor/logging.h"
#include "base/error.h"
#include "base/thread_priority.h"
#include "daemon/daemon.h"
#include "daemon/unsupported_releases.h"
#include "net/event_loop.h"
#include "ramvold/address_space_holder.h"
#include "ramvold/anchor_client.h"
#include "ramvold/oom_score.h"
#include "ramvold/poisoned_pages.h"
#include "ramvold/populator_process.h"
#include "ramvold/slab_pool.h"

namespace ramvol {
namespace {

// Reports to the anchor and to the populator in every iteration of the event loop.
class ProgressPoller final : public Poller {
 public:
  ProgressPoller(Runtime& runtime, DataPlane& data_plane, PopulatorProcess& populator,
                 AnchorClient& anchor)
      : runtime_(runtime), data_plane_(data_plane), populator_(populator), anchor_(anchor) {}

  Time poll() override {
    populator_.set_unused_offset(data_plane_.get_unused_offset());
    return anchor_.report_progress(runtime_.get_time());
  }

 private:
  Runtime& runtime_;
  DataPlane& data_plane_;
  PopulatorProcess& populator_;
  AnchorClient& anchor_;
};

// The anchor must still be able to pass the segment to the next daemon. Call it before
// raise_soft_limits(), while this process has the anchor's limit.
std::size_t compute_max_descriptors_in_flight() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur / 2, TransportOptions().max_descriptors_in_flight);
}

// A thread encrypts and sends about 2 GB/s, and the event loop can hand out twice that.
std::size_t compute_io_thread_count() {
  constexpr int kMaxThreadCount = 3;
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0) {
    return kMaxThreadCount;  // The machine has more CPUs than a cpu_set_t holds.
  }
  return std::min(CPU_COUNT(&cpus) / 2, kMaxThreadCount);
}

void raise_soft_limits() {
  for (const auto resource : {RLIMIT_NOFILE, RLIMIT_MEMLOCK}) {
    rlimit limit{};
    getrlimit(resource, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(resource, &limit);
  }
}

// Once the process has a second thread, each growth of its descriptor table blocks the event loop
// for an RCU grace period, of 30 ms or more. The table never shrinks, and this one takes 130 KiB.
void grow_descriptor_table() {
  constexpr rlim_t kDescriptorCount = 16384;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const FileDescriptor last_descriptor(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kDescriptorCount) - 1));
}

// mimalloc already has the event loop's first 32 MiB, in small pages, so an idle daemon stays
// small. A root leader's heap grows into this arena, and so misses the TLB far less often.
void add_huge_page_arena() {
#ifdef RAMVOL_USES_MIMALLOC
  constexpr std::size_t kArenaBytes = kGiB;
  constexpr std::size_t kAlignment = 64 * kMiB;  // Of mimalloc's segments.
  std::size_t mapped_bytes = kArenaBytes + kAlignment;
  void* address =
      mmap(nullptr, mapped_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address != MAP_FAILED && madvise(address, mapped_bytes, MADV_HUGEPAGE) == 0) {
    mi_manage_os_memory(std::align(kAlignment, kArenaBytes, address, mapped_bytes), kArenaBytes,
                        /*is_committed=*/false, /*is_large=*/false, /*is_zero=*/true,
                        /*numa_node=*/-1);
  }
#endif
}

Result<std::unique_ptr<EventLoop>> create_event_loop(DaemonStart& start, AddressSpaceHolder& holder,
                                                     std::size_t max_descriptors_in_flight) {
  const Result<TlsPolicy> tls_policy = parse_tls_policy(start.parameters.tls_policy);
  RAMVOL_RETURN_IF_ERROR(tls_policy);
  auto loop = EventLoop::create(
      {.credential = {.key = start.parameters.secret},
       .ring_reclaimer = &holder,
       .max_descriptors_in_flight = max_descriptors_in_flight,
       .tls_policy = *tls_policy,
       .offload = {.max_thread_count =
                       start.parameters.allows_threads ? compute_io_thread_count() : 0},
       .warning_handler = [](const std::string& message) { spdlog::warn("{}", message); }});
  RAMVOL_RETURN_IF_ERROR(loop);
  (*loop)->add_listener(std::move(start.tcp_listener), start.parameters.node.address);
  (*loop)->add_listener(std::move(start.unix_listener), start.parameters.node.address);
  return loop;
}

// Returns only if the daemon cannot start. There is no clean shutdown: every exit is a SIGKILL.
Result<void> run_daemon(AnchorClient& anchor) {
  prctl(PR_SET_NAME, "ramvold");  // Linux 6.1 names a process after the descriptor of fexecve().
  raise_thread_priority();        // The anchor may be older.
  configure_logging("daemon");
  const std::size_t max_descriptors_in_flight = compute_max_descriptors_in_flight();
  raise_soft_limits();
  grow_descriptor_table();
  raise_oom_score().or_else([](const Error& error) { spdlog::warn("{}", error.message); });
  RAMVOL_RETURN_IF_ERROR(check_hmac_support());
  Result<DaemonStart> start = anchor.wait_for_start();
  RAMVOL_RETURN_IF_ERROR(start);
  const NodeInfo& node = start->parameters.node;

  Result<PopulatorProcess> populator = PopulatorProcess::spawn(start->segment);
  RAMVOL_RETURN_IF_ERROR(populator);
  Result<AddressSpaceHolder> holder = AddressSpaceHolder::spawn();
  RAMVOL_RETURN_IF_ERROR(holder);
  add_huge_page_arena();
  const auto mapping = SegmentMapping::create(std::move(start->segment), PROT_READ | PROT_WRITE);
  RAMVOL_RETURN_IF_ERROR(mapping);
  RAMVOL_RETURN_IF_ERROR(check_stored_cluster((*mapping)->get_memory()));
  install_poisoned_page_handler(**mapping, getppid());
  const auto loop = create_event_loop(*start, *holder, max_descriptors_in_flight);
  RAMVOL_RETURN_IF_ERROR(loop);
  SlabPool slab_pool(start->parameters.allows_threads);
  const auto daemon = Daemon::open(
      **loop, (*mapping)->get_memory(),
      {.node = node,
       .node_cache = {{.max_bytes = start->parameters.node_cache_bytes},
                      std::bind_front(&SlabPool::allocate_slab, &slab_pool)},
       .request_upgrade = std::bind_front(&AnchorClient::request_upgrade, std::cref(anchor)),
       .is_anchor_late = std::bind_front(&AnchorClient::has_unread_messages, std::cref(anchor))});
  RAMVOL_RETURN_IF_ERROR(daemon);

  ProgressPoller poller(**loop, (*daemon)->get_data_plane(), *populator, anchor);
  (*loop)->add_poller(poller);
  anchor.report_ready();
  spdlog::info("serving name={} generation={} version={}", node.name, node.generation,
               RAMVOL_VERSION);
  (*loop)->run();
  return {};
}

Result<void> run_under_anchor() {
  Result<AnchorClient> anchor = AnchorClient::open_inherited_channel();
  RAMVOL_RETURN_IF_ERROR(anchor);
  return run_daemon(*anchor).or_else([&](const Error& error) { anchor->report_failure(error); });
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  const std::string_view argument = argument_count > 1 ? arguments[1] : "";
  if (argument == "--version") {
    fmt::print("ramvold {}\n", RAMVOL_VERSION);
    return 0;
  }
  if (argument == "--help" || argument == "-h") {
    fmt::print("Usage: ramvold [--version]\nThe daemon of a node. ramvol-anchor starts it.\n");
    return 0;
  }
  const ramvol::Result<void> result = ramvol::run_under_anchor();
  return result ? 0 : ramvol::log_fatal_error(result.error());
}
