#include "cluster/metadata/member/restore_lease.h"

#include "base/nonce.h"

namespace orbitwarp {

std::uint64_t RestoreLeaseHolder::begin_renewal() {
  const std::lock_guard lock(mutex_);
  token_time_ = Clock::now();
  return token_.emplace(generate_nonce());
}

void RestoreLeaseHolder::finish_renewal(std::uint64_t token, RestoreLeaseContent content) {
  const std::lock_guard lock(mutex_);
  if (token != token_) return;
  content_ = std::move(content);
  start_time_ = token_time_;
}

void RestoreLeaseHolder::revoke_lease() {
  const std::lock_guard lock(mutex_);
  token_.reset();
  content_.reset();
}

std::optional<RestoreLease> RestoreLeaseHolder::get_lease() const {
  const std::lock_guard lock(mutex_);
  if (!content_) return std::nullopt;
  return RestoreLease{(Clock::now() - start_time_) / std::chrono::milliseconds(1), *content_};
}

}  // namespace orbitwarp
