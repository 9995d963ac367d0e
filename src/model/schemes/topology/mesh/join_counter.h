#pragma once

#include <cstddef>

namespace orbitwarp::mesh {

/// Lets the program check whether a stored run of model version 3 has the same links.
struct JoinCounter {
  /// In the latest epoch: the links that needed the release of a link of the spanning forest.
  std::size_t forest_join_count = 0;
};

}  // namespace orbitwarp::mesh
