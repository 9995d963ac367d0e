// Operations on lists of links in ascending order.
#pragma once

#include <span>

#include "base/bulk_serialization.h"
#include "model/plan/links/link_plan.h"
#include "orbitwarp/link_context.h"

namespace orbitwarp {

template <typename Archive>
void save(Archive& archive, const std::vector<NodePair>& links) {
  save_in_bulk(archive, links);
}

template <typename Archive>
void load(Archive& archive, std::vector<NodePair>& links) {
  load_in_bulk(archive, links);
}

/// Calls `visit_link(index, previous_index)` for each of `links`, with kNoLink for one that is not
/// in `previous_links`, and `visit_removed_link(pair)` for each that is only in `previous_links`.
template <typename LinkVisitor, typename RemovedLinkVisitor>
void match_links(std::span<const NodePair> previous_links, std::span<const NodePair> links,
                 const LinkVisitor& visit_link, const RemovedLinkVisitor& visit_removed_link) {
  const auto get_key = [](NodePair pair) { return std::uint64_t{pair.node_a} << 32 | pair.node_b; };
  LinkIndex previous = 0;
  for (LinkIndex index = 0; index < links.size(); ++index) {
    const std::uint64_t key = get_key(links[index]);
    while (previous < previous_links.size() && get_key(previous_links[previous]) < key) {
      visit_removed_link(previous_links[previous++]);
    }
    const bool is_kept =
        previous < previous_links.size() && get_key(previous_links[previous]) == key;
    visit_link(index, is_kept ? previous++ : kNoLink);
  }
  for (const NodePair pair : previous_links.subspan(previous)) visit_removed_link(pair);
}

}  // namespace orbitwarp
