#pragma once

namespace orbitwarp {

/// By default, growing private memory starts on small pages, because a thousand processes with a
/// few kilobytes each must not occupy a huge page each. After this call, the Arenas,
/// GrowingMappings and pools that the process creates start on huge pages. That costs it about
/// 10 MB, and spares a busy worker most TLB misses. See journal/many-workers.md.
void enable_early_huge_pages();
bool has_early_huge_pages();

}  // namespace orbitwarp
