#pragma once

namespace orbitwarp {

/// Increases whenever the same scenario and seed give another result. Cluster nodes of another
/// model version are refused. model/scenario/model_changes.h says which stored runs a change
/// affects.
inline constexpr int kModelVersion = 5;

}  // namespace orbitwarp
