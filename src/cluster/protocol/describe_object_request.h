#pragma once

#include "cluster/protocol/node_requests.h"

namespace orbitwarp {

/// The response has the size and the checksum of the node's copy, which may be corrupt.
struct DescribeObjectRequest {
  static constexpr const char* kMethod = "describe_object";
  using Response = ObjectInfo;
  std::string run_id;
  std::string name;
  ORBITWARP_JSON_MEMBERS(DescribeObjectRequest, run_id, name)
};

}  // namespace orbitwarp
