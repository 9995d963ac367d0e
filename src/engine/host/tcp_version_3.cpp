#include "engine/host/tcp_version_3.h"

#include "base/errors.h"

namespace orbitwarp {

void convert_to_version_3(TcpOutput& output) {
  if (output.has_long_echo) {
    throw InputError(
        "cannot continue the run: it has model version 3, and version 4 changed TCP's round-trip "
        "times above 65.5 s, of which one occurred. Its saved output stays readable; start it "
        "again as a new run");
  }
  if (output.is_rtt_from_timestamp) output.rtt_ns = 0;
  if (output.repeats_sample_time) output.samples.clear();
  output.buffered_bytes = output.released_bytes = 0;
}

}  // namespace orbitwarp
