#include "fuse/affinity_policy.h"

#include <gtest/gtest.h>

#include <functional>

namespace ramvol {
namespace {

class AffinityPolicyTest : public testing::Test {
 protected:
  struct Request {
    pid_t thread_id = 1;
    std::optional<int> cpu = 0;
    Duration cpu_time = 10us;
    bool can_sample = true;
  };

  static constexpr int kRequestCount = 10'000;

  // Returns the fraction of the requests that found the thread pinned.
  double send_requests(const std::function<Request(int index)>& make_request) {
    int pinned_count = 0;
    for (int index = 0; index < kRequestCount; ++index) {
      const Request request = make_request(index);
      pinned_count += policy.get_cpu() ? 1 : 0;
      if (policy.record_request(request.thread_id, request.can_sample)) {
        EXPECT_TRUE(request.can_sample);
        ++sample_count;
        departure_count += policy.record_sample({request.cpu, cpu_time}) ? 1 : 0;
      }
      cpu_time += request.cpu_time;
    }
    return static_cast<double>(pinned_count) / kRequestCount;
  }

  void pin_to_cpu(int cpu) {
    send_requests([&](int /*index*/) { return Request{.cpu = cpu}; });
    ASSERT_EQ(policy.get_cpu(), cpu);
  }

  AffinityPolicy policy;
  Duration cpu_time{};
  int sample_count = 0;
  int departure_count = 0;
};

TEST_F(AffinityPolicyTest, FollowsSuccessiveCallersWithFewSamples) {
  const auto make_request = [](int index) { return Request{1 + index / 500, index / 500}; };
  EXPECT_GT(send_requests(make_request), 0.99);
  EXPECT_EQ(policy.get_cpu(), make_request(kRequestCount - 1).cpu);
  EXPECT_LT(sample_count, kRequestCount / 20);
}

TEST_F(AffinityPolicyTest, ReportsADepartureOnlyForTheSameCaller) {
  pin_to_cpu(0);
  send_requests([](int /*index*/) { return Request{.thread_id = 2, .cpu = 1}; });
  EXPECT_EQ(departure_count, 0);
  send_requests([](int /*index*/) { return Request{.thread_id = 2, .cpu = 2}; });
  EXPECT_EQ(departure_count, 1);
}

TEST_F(AffinityPolicyTest, UnpinsForConcurrentCallers) {
  pin_to_cpu(0);
  EXPECT_LT(send_requests([](int index) { return Request{1 + index % 3, index % 3}; }), 0.01);
}

TEST_F(AffinityPolicyTest, BacksOffFromCallerThatLeavesThePinnedCpuAndRecovers) {
  const auto make_request = [&](int /*index*/) {
    return Request{.cpu = policy.get_cpu() == 0 ? 1 : 0};
  };
  EXPECT_LT(send_requests(make_request), 0.05);
  pin_to_cpu(2);
}

TEST_F(AffinityPolicyTest, UnpinsForLongRequests) {
  pin_to_cpu(0);
  EXPECT_LT(send_requests([](int /*index*/) { return Request{.cpu_time = 500us}; }), 0.05);
}

TEST_F(AffinityPolicyTest, UnpinsIfCallerCpuIsUnknown) {
  pin_to_cpu(0);
  EXPECT_LT(send_requests([](int /*index*/) { return Request{.can_sample = false}; }), 0.05);
  pin_to_cpu(0);
  EXPECT_LT(send_requests([](int /*index*/) { return Request{.cpu = std::nullopt}; }), 0.01);
}

}  // namespace
}  // namespace ramvol
