#include "mount/reader/open_predictor.h"

namespace ramvol {
namespace {

constexpr Duration kPredictionTimeout = 100ms;

}  // namespace

bool OpenPredictor::predict_open(InodeId inode_id, Time now) {
  if (view_.is_open(inode_id)) {
    return false;
  }
  last_inode_id_ = inode_id;
  if (!std::exchange(was_opened_, false)) {
    return false;
  }
  session_.add_registration(inode_id, InodeRegistration::kIsOpen);
  predictions_.emplace_back(now + kPredictionTimeout, inode_id);
  return true;
}

Time OpenPredictor::poll(Time now) {
  for (; !predictions_.empty() && now >= predictions_.front().first; predictions_.pop_front()) {
    if (const InodeId inode_id = predictions_.front().second; !view_.is_open(inode_id)) {
      session_.remove_registration(inode_id, InodeRegistration::kIsOpen);
    }
  }
  return predictions_.empty() ? kNever : predictions_.front().first;
}

}  // namespace ramvol
