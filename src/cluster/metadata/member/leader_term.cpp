#include "cluster/metadata/member/leader_term.h"

#include "base/storage/json_fields.h"

namespace orbitwarp {

ORBITWARP_DEFINE_JSON_FIELDS(Lineage, incarnation, id)
ORBITWARP_DEFINE_JSON_FIELDS(LeaderTerm, lineage, revision)

}  // namespace orbitwarp
