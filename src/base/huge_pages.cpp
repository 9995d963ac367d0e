#include "base/huge_pages.h"

#include <atomic>

namespace orbitwarp {
namespace {

std::atomic<bool> are_huge_pages_early = false;

}  // namespace

void enable_early_huge_pages() { are_huge_pages_early = true; }

bool has_early_huge_pages() { return are_huge_pages_early; }

}  // namespace orbitwarp
