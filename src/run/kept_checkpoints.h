// Which checkpoints a run keeps. See docs/checkpoints.md.
#pragma once

#include "base/storage/manifest.h"

namespace orbitwarp {

/// Adds `candidate` to the kept checkpoints of `manifest`, whose last segment ends at it, if it is
/// due and fits their share of the disk. `previous_epoch` is that of the candidate before it.
void keep_checkpoint_if_due(Manifest& manifest, KeptCheckpoint candidate, Epoch previous_epoch);

}  // namespace orbitwarp
