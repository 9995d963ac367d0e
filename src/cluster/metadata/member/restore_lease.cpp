#include "cluster/metadata/member/restore_lease.h"

#include "base/hash.h"
#include "base/nonce.h"

namespace orbitwarp {

std::uint64_t RestoreLeaseContent::compute_hash() const { return hash_bytes(encode_json(*this)); }

LeaseRenewal RestoreLeaseHolder::begin_renewal() {
  const std::lock_guard lock(mutex_);
  token_time_ = Clock::now();
  return {token_.emplace(generate_nonce()), content_hash_};
}

void RestoreLeaseHolder::finish_renewal(std::uint64_t token,
                                        std::optional<RestoreLeaseContent> content) {
  const std::lock_guard lock(mutex_);
  if (token != token_) return;
  if (content) {
    content_hash_ = content->compute_hash();
    content_ = std::move(content);
  }
  start_time_ = token_time_;
}

void RestoreLeaseHolder::revoke_lease() {
  const std::lock_guard lock(mutex_);
  token_.reset();
  content_.reset();
  content_hash_.reset();
}

std::optional<RestoreLease> RestoreLeaseHolder::get_lease() const {
  const std::lock_guard lock(mutex_);
  if (!content_) return std::nullopt;
  return RestoreLease{(Clock::now() - start_time_) / std::chrono::milliseconds(1), *content_};
}

}  // namespace orbitwarp
