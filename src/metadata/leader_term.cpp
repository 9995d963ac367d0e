#include "metadata/leader_term.h"

#include "storage/json_fields.h"

namespace orbitwarp {

ORBITWARP_DEFINE_JSON_FIELDS(Lineage, incarnation, id)
ORBITWARP_DEFINE_JSON_FIELDS(LeaderTerm, lineage, revision)

}  // namespace orbitwarp
