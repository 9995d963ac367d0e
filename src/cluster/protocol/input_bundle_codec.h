// The object that holds a run's input files: a CBOR map from file names to byte strings.
#pragma once

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/storage/manifest.h"
#include "model/scenario/loader.h"

namespace orbitwarp {

inline Bytes encode_input_bundle(const InputBundle& bundle) {
  nlohmann::json files;
  for (const auto& [name, content] : bundle) {
    files[name] = nlohmann::json::binary({content.begin(), content.end()});
  }
  Bytes encoded;
  nlohmann::json::to_cbor(files, encoded);
  return encoded;
}

/// Throws InputError for a name that would leave the directory into which the files are written.
inline InputBundle decode_input_bundle(ByteView encoded) {
  InputBundle bundle;
  const nlohmann::json files = nlohmann::json::from_cbor(encoded);
  for (const auto& [name, content] : files.items()) {
    if (!is_plain_file_name(name)) throw InputError("input \"{}\" is not a plain file name", name);
    bundle[name] = view_range_bytes(content.get_binary());
  }
  return bundle;
}

}  // namespace orbitwarp
