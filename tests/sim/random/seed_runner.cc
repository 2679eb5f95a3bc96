#include "sim/random/seed_runner.h"

#include <absl/container/flat_hash_set.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>

#include "base/bytes.h"
#include "base/check.h"
#include "sim/random/random_run.h"
#include "sim/runtime/rare_branches.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kMaxJobCount = 256;
constexpr std::size_t kMaxBranchCount = 1024;
constexpr unsigned kSeedTimeoutSeconds = 300;  // Of real time. Ends an infinite loop.

// Shared by the parent and its workers. String literals have the same address in all of them.
struct SharedState {
  struct Branch {
    std::atomic<const char*> name;
    std::atomic<std::uint64_t> seed_count;
  };

  std::atomic<std::size_t> next_seed_index;
  std::atomic<std::uint64_t> pass_count;
  std::atomic<std::uint64_t> failure_count;
  std::atomic<std::uint64_t> operation_count;
  std::atomic<std::int64_t> simulated_milliseconds;
  std::atomic<std::uint64_t> fingerprint;
  std::array<std::uint64_t, kMaxJobCount> current_seeds;
  std::array<Branch, kMaxBranchCount> branches;
};

void count_branch(SharedState& state, const char* name) {
  for (SharedState::Branch& branch : state.branches) {
    const char* existing_name = nullptr;
    if (branch.name.compare_exchange_strong(existing_name, name) || existing_name == name) {
      ++branch.seed_count;
      return;
    }
  }
}

void report_failure(SharedState& state, std::uint64_t seed, std::string_view message) {
  ++state.failure_count;
  fmt::print("FAILED seed={}: {}\n", seed, message);
  std::fflush(stdout);
}

[[noreturn]] void run_worker(SharedState& state, std::size_t job_index,
                             std::span<const std::uint64_t> seeds, const RunnerOptions& options) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit no_core_dump{};
  setrlimit(RLIMIT_CORE, &no_core_dump);
  // Freed memory stays in the process, so that the next seed does not fault it in again.
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(kGiB));
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(32 * kMiB));
  absl::flat_hash_set<const char*> reached_branches;  // By the present seed.
  const RareBranchListener listener([&](const char* name) { reached_branches.insert(name); });
  for (std::size_t index = 0; state.failure_count < options.max_failure_count &&
                              (index = state.next_seed_index++) < seeds.size();) {
    const std::uint64_t seed = state.current_seeds[job_index] = seeds[index];
    alarm(kSeedTimeoutSeconds);
    try {
      const RunSummary summary = run_seed(seed, options.trace_level);
      ++state.pass_count;
      state.operation_count += summary.operation_count;
      state.simulated_milliseconds += summary.simulated_duration / 1ms;
      state.fingerprint += summary.fingerprint;
    } catch (const Violation& violation) {
      report_failure(state, seed, violation.what());
    }
    for (const char* name : std::exchange(reached_branches, {})) {
      count_branch(state, name);
    }
  }
  std::exit(EXIT_SUCCESS);
}

RunnerReport build_report(const SharedState& state) {
  RunnerReport report{state.pass_count, state.failure_count, state.operation_count,
                      std::chrono::milliseconds(state.simulated_milliseconds), state.fingerprint};
  for (const SharedState::Branch& branch : state.branches) {
    if (branch.name != nullptr) {
      report.branch_seed_counts[branch.name.load()] += branch.seed_count;
    }
  }
  return report;
}

}  // namespace

RunnerReport run_seeds(std::span<const std::uint64_t> seeds, const RunnerOptions& options) {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RAMVOL_CHECK(memory != MAP_FAILED);
  SharedState& state = *new (memory) SharedState{};
  std::map<pid_t, std::size_t> job_indexes;
  const auto start_worker = [&](std::size_t job_index) {
    const pid_t pid = fork();
    RAMVOL_CHECK(pid >= 0);
    if (pid == 0) {
      run_worker(state, job_index, seeds, options);
    }
    job_indexes[pid] = job_index;
  };
  for (std::size_t job_index = 0;
       job_index < std::min({options.job_count, seeds.size(), kMaxJobCount}); ++job_index) {
    start_worker(job_index);
  }
  while (!job_indexes.empty()) {
    int status = 0;
    const pid_t pid = wait(&status);
    RAMVOL_CHECK(pid > 0);
    const std::size_t job_index = job_indexes.extract(pid).mapped();
    if (status != 0) {
      report_failure(state, state.current_seeds[job_index],
                     WIFSIGNALED(status) ? fmt::format("signal={}", WTERMSIG(status))
                                         : fmt::format("exit_code={}", WEXITSTATUS(status)));
      if (state.next_seed_index < seeds.size()) {
        start_worker(job_index);
      }
    }
  }
  RunnerReport report = build_report(state);
  munmap(memory, sizeof(SharedState));
  return report;
}

}  // namespace ramvol::sim
