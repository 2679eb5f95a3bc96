#include "client/reader_channel.h"

#include "base/error.h"
#include "client/verdict_error.h"
#include "wire/reader_session.h"

namespace ramvol {

void ReaderChannel::submit_call(Call call, std::initializer_list<Bytes> trailer,
                                Callback<Reply> callback) {
  const VolumeRoute& route = attachment_channel_->get_route();
  if (!channel_) {
    channel_ = std::make_shared<Channel>(dispatcher_, route);
  }
  channel_->update_route(route.configuration);
  for (const Bytes part : trailer) {
    append_bytes(call.trailer, part);
  }
  call.callback = [self = shared_from_this(), callback = std::move(callback)](
                      const Call& /*call*/, const Result<Reply>& reply) {
    if (reply) {
      self->attachment_channel_->update_route(self->channel_->get_route().configuration);
      self->feature_level_ =
          std::max<std::uint32_t>(self->feature_level_, reply->response.feature_level);
    }
    callback(check_verdict(self->channel_->get_route(), reply)
                 .map_error(std::bind_front(&ReaderChannel::add_level_hint, self.get())));
  };
  channel_->submit_call(std::move(call));
}

// The holder of a volume's token does not ask the root, which would have refused it.
Error ReaderChannel::add_level_hint(Error error) const {
  if (feature_level_ < kReaderSessionFeatureLevel) {
    error.message += fmt::format(
        "; the volume's readers need feature_level={}, so upgrade an older cluster to 0.4.0 and "
        "run `ramvol cluster upgrade --finalize`",
        kReaderSessionFeatureLevel);
  }
  return error;
}

Duration ReaderChannel::get_spent_time() const {
  return channel_ && !channel_->is_idle()
             ? std::min(attachment_channel_->get_stall_time(), kReaderLeaseDuration)
             : Duration::zero();
}

tl::unexpected<Error> ReaderChannel::make_malformed_error(RequestType type) const {
  return make_error(ErrorCode::kSystem,
                    "volume \"{}\" sent a malformed response to request_type={}",
                    attachment_channel_->get_route().name, type);
}

}  // namespace ramvol
