// WriteBatch::depends_on_previous beside the callback of the previous batch, on the cluster that
// RAMVOL_CONFIG names.
#include <gtest/gtest.h>
#include <ramvol/client.h>

#include <future>

namespace ramvol {
namespace {

class DependentBatch : public ::testing::Test {
 protected:
  DependentBatch() {
    const std::string name = ::testing::UnitTest::GetInstance()->current_test_info()->name();
    EXPECT_TRUE(client_->create_volume(name, {.size_bytes = data_.size()}));
    writer_ = client_->attach(name, {.mode = AttachMode::kWrite}).value();
    EXPECT_TRUE(writer_->write(/*offset=*/0, data_));
  }

  void submit_refused_batch(const std::function<void()>& callback) {
    writer_->write_async(create_batch(data_.size()), [=](const Result<WriteResult>& result) {
      EXPECT_TRUE(!result && result.error().code == ErrorCode::kNoSpace);
      callback();
    });
  }

  void submit_dependent_batch() {
    WriteBatch batch = create_batch(/*offset=*/0);
    batch.depends_on_previous = true;
    writer_->write_async(std::move(batch), [this](const Result<WriteResult>& result) {
      is_dependent_applied_.set_value(result.has_value());
    });
  }

  std::promise<bool> is_dependent_applied_;

 private:
  [[nodiscard]] WriteBatch create_batch(std::uint64_t offset) const {
    WriteBatch batch;
    batch.add_borrowed_write(/*stream_id=*/0, offset, std::span(data_).first(kPageSize));
    return batch;
  }

  std::vector<std::byte> data_ = std::vector<std::byte>(1 << 20);
  std::unique_ptr<Client> client_ = Client::open().value();
  std::shared_ptr<Attachment> writer_;
};

// The callback stands for one that is preempted before its first instruction.
TEST_F(DependentBatch, IsRefusedIfAnotherThreadSubmitsItBeforeTheCallbackHasReturned) {
  std::promise<void> callback_start;
  std::promise<void> submission;
  submit_refused_batch([&] {
    callback_start.set_value();
    submission.get_future().wait();
  });

  callback_start.get_future().wait();
  submit_dependent_batch();
  submission.set_value();

  EXPECT_FALSE(is_dependent_applied_.get_future().get());
}

TEST_F(DependentBatch, IsAppliedIfTheCallbackOfTheRefusalSubmitsIt) {
  submit_refused_batch([&] { submit_dependent_batch(); });

  EXPECT_TRUE(is_dependent_applied_.get_future().get());
}

}  // namespace
}  // namespace ramvol
