// Threads, callbacks and lifetimes of the C++ API, on the cluster that RAMVOL_CONFIG names.
#include <gtest/gtest.h>
#include <ramvol/client.h>

#include <future>
#include <numeric>
#include <thread>

namespace ramvol {
namespace {

using namespace std::chrono_literals;

std::vector<std::byte> make_data(std::size_t size, std::size_t seed) {
  std::vector<std::byte> data(size);
  for (std::size_t index = 0; index < size; ++index) {
    data[index] = static_cast<std::byte>((index * 31 + seed) % 251);
  }
  return data;
}

WriteBatch make_batch(std::uint64_t offset, const std::vector<std::byte>& data) {
  WriteBatch batch;
  batch.add_write(/*stream_id=*/0, offset, data);
  return batch;
}

class LibraryTest : public ::testing::Test {
 protected:
  LibraryTest() {
    EXPECT_TRUE(
        client_->create_volume(name_, {.size_bytes = 64 << 20, .kind = VolumeKind::kBlock}));
    writer_ = client_->attach(name_, {.mode = AttachMode::kWrite}).value();
  }

  std::vector<std::byte> read_data(std::uint64_t offset, std::size_t size) {
    std::vector<std::byte> data(size);
    EXPECT_TRUE(Client::open().value()->attach(name_, {}).value()->read(offset, data));
    return data;
  }

  std::string name_ = ::testing::UnitTest::GetInstance()->current_test_info()->name();
  std::unique_ptr<Client> client_ = Client::open().value();
  std::shared_ptr<Attachment> writer_;
};

TEST_F(LibraryTest, DescribesVolume) {
  // The attach needed only two replicas, so the third may still be behind.
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  VolumeInfo info = client_->get_volume_info(name_).value();
  while (info.state == VolumeHealth::kDegraded && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
    info = client_->get_volume_info(name_).value();
  }
  EXPECT_EQ(info.state, VolumeHealth::kHealthy);
  EXPECT_EQ(info.replicas.size(), 3);
  EXPECT_EQ(info.writer_term, writer_->get_info().writer_term);
  EXPECT_TRUE(format_error(client_->attach("absent", {}).error()).starts_with("not_found: "));
}

TEST_F(LibraryTest, ThreadsShareOneAttachment) {
  constexpr std::size_t kRegionBytes = 1 << 20;
  std::vector<std::jthread> threads(8);
  for (std::size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([this, index] {
      for (std::size_t round = 0; round < 200; ++round) {
        const auto data = make_data(1 + round * round * 7, index + round);
        const std::uint64_t offset = index * kRegionBytes + round;
        writer_->write_async(make_batch(offset, make_data(data.size(), 0)),
                             [](const auto& result) { EXPECT_TRUE(result); });
        ASSERT_TRUE(writer_->write(offset, data));  // Applies after the asynchronous write.
        std::vector<std::byte> output(data.size());
        ASSERT_TRUE(writer_->read(offset, output));
        ASSERT_TRUE(output == data);
      }
    });
  }
}

TEST_F(LibraryTest, DestructionWaitsForWritesWhichCompleteInOrder) {
  constexpr std::size_t kWriteCount = 100;  // 200 MiB: more than a connection may queue.
  std::vector<std::size_t> completed;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    // The second kind is refused locally, and still completes in its turn.
    const std::size_t size = kMaxBatchBytes + (index % 10 == 5 ? 1 : 0);
    writer_->write_async(make_batch(0, make_data(size, index)),
                         [&, index, size](const auto& result) {
                           EXPECT_EQ(result.has_value(), size == kMaxBatchBytes);
                           completed.push_back(index);
                         });
  }
  client_.reset();
  writer_.reset();
  std::vector<std::size_t> expected(kWriteCount);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(completed, expected);
  EXPECT_TRUE(read_data(0, kMaxBatchBytes) == make_data(kMaxBatchBytes, kWriteCount - 1));
}

TEST_F(LibraryTest, CallbackCannotBlockButMayDropLastReference) {
  client_.reset();
  std::promise<ErrorCode> code;
  std::promise<void> is_submitted;
  Attachment& writer = *writer_;
  writer.write_async(make_batch(0, make_data(9, 1)),
                     [&, owner = std::move(writer_)](const auto&) mutable {
                       is_submitted.get_future().wait();
                       const ErrorCode error_code = owner->release().error().code;
                       owner.reset();
                       code.set_value(error_code);
                     });
  is_submitted.set_value();
  EXPECT_EQ(code.get_future().get(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_data(0, 9), make_data(9, 1));
}

TEST_F(LibraryTest, ReadsSeveralExtentsAtomically) {
  ASSERT_TRUE(writer_->write(0, make_data(8192, 0)));
  const ReadRequest request{.extents = {{0, 0, 1}, {0, 251, 1}, {0, 9000, 1}}};
  std::vector<std::byte> output(3, std::byte{9});
  EXPECT_EQ(writer_->read(request, std::span(output).first(2)).error().code,
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(writer_->read(request, output).value().data.data(), output.data());
  EXPECT_EQ(output, std::vector<std::byte>(3));
}

TEST_F(LibraryTest, RenewsBothIdleAndBusyAttachments) {
  const auto busy_client = Client::open().value();
  ASSERT_TRUE(busy_client->create_volume("busy", {.size_bytes = 4096, .kind = VolumeKind::kBlock}));
  const auto busy_writer = busy_client->attach("busy", {.mode = AttachMode::kWrite}).value();
  const auto data = make_data(1, 1);
  for (const auto end = std::chrono::steady_clock::now() + 11s;
       std::chrono::steady_clock::now() < end; std::this_thread::sleep_for(2ms)) {
    ASSERT_TRUE(busy_writer->write(0, data));
  }
  EXPECT_TRUE(writer_->write(0, data));
  EXPECT_TRUE(writer_->release());
}

}  // namespace
}  // namespace ramvol
