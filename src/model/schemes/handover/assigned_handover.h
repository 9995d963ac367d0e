#pragma once

#include <span>

#include "orbitwarp/handover.h"

namespace orbitwarp {

/// A scheme that obtains the satellites of all its sites at the start of each epoch.
class AssignedHandover : public HandoverScheme {
 public:
  void begin_epoch(const HandoverContext& context) final { satellites_ = get_assignment(context); }
  bool supports_negative_times() const final { return false; }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) const final {
    const std::size_t antenna_count = satellites_.size() / context.get_site_count();
    const std::size_t site_index = selection.get_site() - context.get_first_site();
    for (const NodeId satellite : satellites_.subspan(site_index * antenna_count, antenna_count)) {
      if (satellite != kNoNode) selection.select_satellite(satellite);
    }
  }

 private:
  /// By site, then antenna: a satellite or kNoNode. Stays valid during the epoch.
  virtual std::span<const NodeId> get_assignment(const HandoverContext& context) = 0;

  std::span<const NodeId> satellites_;
};

}  // namespace orbitwarp
